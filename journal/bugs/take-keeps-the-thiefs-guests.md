# Taking a community back left some of the thief's guests in

**Found by** a model that tested staff work from outside, on real processes.

**How it showed.** An honest steward had answered each of these, and the account read on after `owner take`.

| Story | What the thief did |
| --- | --- |
| `take-keeps-a-guest-by-an-invite-that-a-ban-closed` | Reopened an invite that a ban had closed |
| `take-keeps-whom-the-thief-let-past-a-lockdown` | Lifted a lockdown |
| `take-keeps-a-guest-who-was-once-a-member` | Made an invite for someone who had left |
| `take-keeps-a-role-that-the-thief-opened` | Opened a closed role for a moment |

We found three more of the kind: he put off an invite's expiry, raised its limit, or lifted the ban that had closed it.

**Cause.** The search for guests knew only of two flags, and judged them as they are now. It also wanted every admission that an account had ever had to be the thief's.

**Fix.** `log/thiefs_guests.rs` asks of every setting that can bar someone: had the thief changed it in the admission's past, and would the edits that still count have barred her? Only admissions since her last removal matter.
Roles are taken back, and the dry run lists their holders as `stripped`.

**Tests.** Those of `hostile::heirs` that begin `a_take_keeps`, and `a_take_bans_nobody`.

**Cost.** An approval or a gift by hand looks like a steward's answer, so it falls too. So does everyone who came while a limit was raised, if the invite ended above its old one.

**Five ways in which this fix first hit the innocent,** found by a model that tried to break it.

| Story | Cause | Mend |
| --- | --- | --- |
| `later-ban-bans-an-approved-member` | Any void grant to an account that was banned later passed for a pardon | He must have lifted the very bans that had closed the invite |
| `upgrade-bans-after-an-old-take`, `handover-strips-the-heir` | The owner's client searched at every start, so wider rules reached back to old takes | It leaves the admissions that she had cited before this run, or that preceded a hand-over |
| `second-take-bans-newcomers` | A second take undoes the heir's own edits, which then passed for the thief's | Hers and her appointees' are left out |
| `take-bans-one-approved-at-a-closed-invite` | An honest ban had closed the invite again after his reopening | Every closing ban must be one that he got past |
| `early-entry-bans-for-good` | A second take repeated the first one's taking of a role | It judges those afresh |

The tests are `a_later_ban_bans_no`, `a_later_run_bans_only`, `a_second_take_bans_nobody`, `a_take_bans_nobody_who_was_approved` and `a_take_with_the_right_entry`. A client that is killed between its first event after such an admission and its search misses that guest.
