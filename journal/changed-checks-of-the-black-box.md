# The changed checks of the black box

A model that wrote neither the product nor these checks read [their changes](runs/the-outside-check.md#the-checks-own-faults) from 8d443864 to 78efef38, and two other commits that changed tests.
It asked of each whether the old test was wrong by the documents, and whether the new one is as strict. Nothing was built or played, and the failing seeds' records were not read.

**The result.** Each old test did ask for something that it should not. But four replacements excuse more than their reason covers, and one hides a loss that is listed nowhere. All four have [since been tightened](#the-four-tightened). The table below describes them as they were.

## The black box

| Check | Was it wrong? | Is the new one as strict? |
| --- | --- | --- |
| `prompt_read`, `recovery` | Yes. The local API calls a post `unchecked` if it may lack an edit, and a wipe of all can have lost one | **No.** The bound is not the end of that wipe. It is 5 s after the last return of any relay that lost data, even after the read, so one later wipe excuses every post before it. It should be the end of the outage that `all_were_wiped` found. The read must still report a loss |
| `report_is_private` | Yes. O3 binds only a client that has the succession, and until then the appointee is staff | Yes. The excuse ends when his device lists the succession, which `succession_spreads` bounds. Both sides have a self-test |
| `decision_kept` | Yes. To such a reader the admin is banned | Yes, with the same bound, and last reads are never excused. It has no self-test |
| `report_in_queue` | Yes. A report about staff is sealed only to their seniors, and the appointee has the admin's rank | **No.** The reporter's excuse begins when the thief signs the grant, not when she has it, and lasts to the last read. A report that she sealed to the request key in between is due, and is not judged. It should ask that her log listed the grant |
| `Facts.firm`, for `silence` | Yes. A client without the succession honours the appointee's ban of a moderator, so what that moderator signed is in doubt there | **No.** `firm` knows no reader and no time. Those events also leave `convergence`, `action_kept` and `current_answer`, even once everyone has the succession. The thief's own victims had that gap already. `authority` still judges their verdicts, but nothing would notice their loss. Only `silence` needed the excuse |
| `pager` | Yes. The API asked for it at 8d443864, and the web app gives it | Yes. No assertion changed. That it explains seed 16006 is still a guess |
| `reports_cost_others_nothing` | For the admin, yes, if comparing a stock relay must fetch entries whole. P7 itself makes no such exception | **No.** The reason is about a steward, but the three bystanders are no longer judged beside a stock relay either. Seed 16033 broke the narrowed check, and is not traced |
| `unverified_says_so` | Yes. Nothing promises that the event comes before the first whole answer | As far as it can be. It cannot see an answer that is whole up to 5 s too early |

One change is not in that page's table. A `moot read` that exits with 4 and names `moot verify` is now run again after that command, and only the second is judged. The exception is documented.
But the check takes the warning's word that the device is on a checkpoint, and drops the first read's posts unjudged.

**The loss.** A report about a thief's appointee can be sealed to the thief alone. It is called saved, and after the succession the queue is whole without it, for good. That follows [the rules](../docs/reference/reports.md#who-can-read-what), so the check may excuse it.
But it takes no altered client, and [the fix for thefts](bugs/theft-loses-reports.md) does not name it. The reporter's device could file it again, or tell her, once that grant is void.

## The four, tightened

| Check | What it excuses now | Shown by |
| --- | --- | --- |
| `prompt_read`, `recovery` | An unchecked post that was written by 5 s after the end of a wipe of all, which began before the read | A self-test with one later wipe |
| `report_in_queue` | A reporter whose device had listed the thief's grant, up to 1 s after she filed, and not yet the succession | A self-test of each side |
| `Facts.firm`, `silence` | `firm` is as it was before 37d1eafe. `silence` alone waits, for a removal that an appointee put in doubt, until the device lists the succession | Seed 16000 holds, and has 9 violations without the wait. It has no self-test |
| `reports_cost_others_nothing` | Beside a stock relay, only the admin | A self-test of each side |

The three new self-tests that must be noticed all slip past the looser checks. No seed was played. Of 34 kept records, 30 were judged again, and four end too early for it.
Those with a theft were judged by every check, and the others by these five. One verdict changed:

**Seed 16024 now breaks `reports_cost_others_nothing`**, four times. Two bystanders were sent whole reports, one at a time, and 36 of the 39 sendings came from the three stock relays.
That run was starved and ran out of time. The cause is not traced, so P7 is in doubt beside a stock relay. Seed 16033 still breaks the check as before.

## 525ea42c: the lab's checker on checkpoints

**It is stricter throughout.**

- The new excuse for a spoiled checkpoint implies the old one, and adds a hold and a bound. A hold of any kind will do.
- Every edit that was compared still is, and timeouts, pins and refusals in force now are too. The checks of verifying and of demoted vouchers are new.
- Runs last 80 s longer, but are also judged at their old end, so no deadline moved. Under `--checkpoints --scarce`, which no test uses, a seed now draws other moments for its junk.
- One assertion went from no breach to fewer breaches. It measures how much the checker excuses, so that follows from the bound.

## 1b667d39: the owner is always asked

| Test | Verdict |
| --- | --- |
| `so_is_one_who_was_cut_off_for_only_a_moment` | Stricter. An expected failure became an assertion, on four sets of relays, that nobody sends at all |
| `an_owner_who_watched_the_loss_is_not_asked` | It was right by the hosting guide, but that sentence contradicted the promise about old keys, since her device cannot tell this run from the one above. The replacement has the same cases, the same total time and the same last assertion, and adds that she is asked. As strict |
| `e2e::gaps::what_was_read_while_…` | One more `relays go-on`, for the same reason. Its assertions are unchanged |

This withdraws documented behaviour: a steward no longer gets over a quick loss of most relays unattended. The outside checker's seed 9421 relied on it, and cannot be played. The changelog should say so.
