# In a ban wave, members searched for bans that were on their way

**How it showed.** `make bench ONLY=audience-5000` had late adoptions in every run. Counting requests by their cause, and a profile, showed three kinds of wasted work.

**Causes, and their fixes.**

- Every start downloaded all the removals since the last pack again, in eight searches. Most of the 5,000 members were still starting when the first rotation came. [That has its own fix](uncited-at-start.md).
- An idle member gives its primary 3 s to send what another relay has announced, and it did so even when a rotation was waiting for that event. Meanwhile it searched for the same events,
  with a list on all eight relays and a fetch for each level of the past. Now a waiting rotation has all that is announced fetched at once. A search waits for such fetches,
  for at most a second if a rotation is waiting, and otherwise for one more of the primary's batches.
- The check for forged envelopes verified the envelope of every large control event and of one small one in eight, though the fold verifies the event inside. That was a sixth of an idle member's processor time.
  The envelope is now checked only if its event is not both new and rightly signed. The verdicts are the same as before.

**What it did.** The 4,500 idle members of that run began 10,000 searches by id where they had begun 31,000, and asked for 79,000 lists where they had asked for 242,000.
That is one run of each. **It did not make the peak keep its promises**, and [the runs](../runs/speed.md#the-present-transport) vary too much to show any gain in them.

**What is left.** Most gaps that remain are of members whose primary is honest. A ban reaches them from another relay, some 4 s after it was signed and after bans that cite it.
We suspected that a relay's thread falls seconds behind in reading when the machine is full, which would also explain the p99 of chat. [A later trace](../why-the-peak-is-late.md) found that it does not.

**Test.** `hostile::peak::an_idle_member_searches_for_none`. The saving of signatures changes no behaviour, so it has no test. The tests of forged envelopes pass as they are.

**Cost.** A liar who announces events that do not exist can put a search off by a second while a rotation waits, and by 3 s for an idle member otherwise.
When a rotation comes before the primary's batch, the events of that batch may be downloaded twice.
