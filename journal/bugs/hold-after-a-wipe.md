# A relay that had lied held all sends after a wipe

**Who found it.** The check under load, in [seed 12105](../runs/under-load.md).

**How it showed.** In the record that we have, all eight relays are wiped at 28 s, and three lie until 70 s. The owner can sign only from 92 s, when she hands over. Her heir can from 110 s, and the members can send from 121 s. We had blamed a starved machine.

**Cause.** After most relays are wiped, the owner needs an answer from every one, so liars can hold her for as long as they lie. But the pool also [does without](replaying-relay-is-asked-for-ever.md) a relay that has sent a control event under the wrong filter,
for 36 to 60 s at first and up to ten minutes, if enough others are connected. It counted emptied relays among those. One relay told that lie from 50 to 67 s, which fits both waits. The record has no requests, so the cause is shown by the test and not by the seed.

**Fix.** Emptied relays do not count toward doing without a liar.

**Test.** `hostile::lost_stores::a_relay_that_has_lied_once`, which failed before.

**Cost.** Until emptied relays are refilled, a liar's control feeds may be read, within its budget for junk.
