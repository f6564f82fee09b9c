# Changed tests, and who checked them

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict, and someone who did not write the
change checks it. This page lists those changes, with the verdict of that independent check.

## Changes that came with fixes

| Change | Verdict | Reason |
| --- | --- | --- |
| The lab asks for a restarted member's follows before an unfollow that was put off (`lab-follows-after-a-crash`) | As strict | The same commands go out in the same order. The lab had reported deliveries as lost that it had never asked for |
| The simulator's lines use their idle time (`simulator-lines`) | As strict | A line stood still for a frame that had not reached it, which no real line does. A new test in `simulate/line.rs` shows that no line beats its rate |
| Members who share a fold take a batch parents first (`lab-cannot-share-folds`) | Accepted, at a cost | No check, limit or load changes, and real clients never do this. But those members no longer meet a child before its parent within one batch. That case now rests on the unshared members, the simulator and the black box. It also saves the lab processor time, so its figures before and after cannot be compared |
| `keys/opening.rs` expects no key for a joiner without history (`no-history`) | Stricter, once mended | It had dropped the only proof that such a joiner is ever given a key. That is back: after a rotation, exactly the new key |
| `staff.spec.ts` expects "This channel is gone" (`private-words-go-to-general`) | As strict | It adds an assertion and a click, and removes nothing |
| `reading.spec.ts` welcomes a newcomer only once he is in | As strict | Every assertion stays. The old order passed only through the leak of `no-history` |
| `late_writes.rs` tests too many envelope keys at the new limit (`many-epochs`) | As strict | The same assertion holds above the new limit, and the old case must now find its message |
| The lab's members load their disks with `restore`, and not `insert` | As strict | It is what the runtime now does |
| One person's errands in the lab share a look at the approval queue | As strict | No check or limit changes. A real admin does not ask for the whole queue 700 times at once |
| The lab's members ask again once their ban is lifted, and those joins are timed | Stricter | A run used to pass although nobody came back. Those members no longer count in `idle_bytes_per_client_s` |
| `keys/opening.rs` expects the next rotation to retire all of a demoted rotator's cohorts | Stricter | The old test asserted the leak. It also bounded that rotation's cost, and that bound is gone with the behaviour |
| The simulator's `retrievable` judges the history of removed authors | Stricter | It only adds cases, and a spoiled tape shows that it can fail |
| The pool's harness allows a request again after 4 or 8 s without an answer (`unanswered-once`) | Accepted | It is looser than "never", but that rule was the bug. It now bounds both the wait and the number of repeats |
| The relay's model of feeds leaves ephemeral envelopes out of priority 1 (`shut-out`) | As strict | It follows a new rule in docs/reference/feeds.md, and requires exactly that they are absent |
| `shut_out.rs` plays its ephemeral envelopes on both kinds of relay | Stricter | It only adds cases |
| `positions.rs` expects a backup of a running relay to offer its last commit again | As strict | It still demands the exact offset and records, and now also checks the gap and the whole list |
| `one_address.rs` opens 30 fruitless searches, and not 199 | Accepted | The test was new. Searches are now paced, so 30 take nine seconds. It keeps its assertion, and adds one on the pace |
| `junk.rs` keeps members from refilling where a test needs one late refill | As strict | Members now refill too, which took away the case that these tests are about. The assertions are the same |
| `backlog.rs` and `e2e::relays` leave marks out of their counts | As strict | Marks are new, and must not be copied. Everything that was counted still is |
| The tests of a change of relays moved to `hostile/moves.rs`, and follow its new steps | Stricter | They keep their assertions, a refusal no longer passes, and the old relays are off for the last read |
| `under_load.py` switches old relays off only once they are retired | As strict, once mended | That is when the documents allow it. But a change that never ended had always passed, with no deadline judged, as it did in 6 of 14 seeds. The new check `move_completes` fails it |
| `whole_pages.rs` demands a whole page under a rotation whose past is lost, and has no steward cite the void rotation | Stricter | A marked page no longer passes, and nothing helps the reader's own search |
| A new test of a mention on two relays keeps the steward away | As strict | A steward now copies the mention, which took away the case. It also asserts that nothing is shown early |
| `hidden_pasts.rs` buries a ban under a stranger's junk too, with and without a restart | Stricter | It has twice the cases, and the same assertion |
| `one_address.rs` reads its ephemeral envelope at priority 0 | As strict | Priority 1 no longer carries those. Both are above the searches, and both assertions stay |
| `dropped_events.rs` and `holding.rs` set their scenes so that the guarded code is reached | Stricter | The assertions are the same |
| `stock_tricks.rs` narrows a liar's odd events to its proofs | As strict | It shows an open bug. The wider lie is now paid for, so it had stopped showing the part that is left |
| The talkers of `moved_with_everything` and `said_during_a_move` finish their last call | As strict | One more message may be judged, and none is left out |
| The test of a late acknowledgement in `moves.rs` has a moderator send | As strict | It keeps its assertions, and gains a twin for staff actions |
| Several new tests of open bugs in `stock_tricks.rs`, `crafty_staff.rs` and `whole_copies.rs` became plain assertions | As strict | Each now demands what it showed to be broken, within the same limit. The liar of `free-answers` aims at the proof of a rotation, and the test requires that its lie was told |
| A new test in `witnesses.rs` restores a real copy of a relay, where it had wiped one and published its events again | **Weaker, so restored** | The old form passed before that fix and fails after it. It is back beside the new one, as the open bug `replayed-relay-vouches` |
| `eclipse.rs` gives the returner the ban before a burst of rotations | Stricter | No gap now leads her to the rotation. The old form still passes too |
| `story.spec.ts` expects to be told that a dropped relay could not be copied | As strict | The steps are the same. It had required a success that is now a broken promise, and it still requires 7 of 7 relays |

## Tests that had been made weaker, and are strict again

An independent review went through every test that had been changed after it failed, up to 8d005a7. These are the changes that it did not accept, and what replaced each.

| Earlier change | What was wrong | Now |
| --- | --- | --- |
| 2260fd7 ended scarce runs 60 s later | Only history needed the time, but agreement, sends and deliveries got it too | Such a run is judged twice: cut off at its first end, and whole |
| e9a6954, ed957b0 and bf53524 waited before the black box's final reading | `live` had no deadline of its own, so a stuck follower could get minutes | What was sent before the members settled must be shown within 12 s of that |
| bf53524 let a restored home call a saved message unconfirmed | It did not ask whether that was said after the restore | Only what is said after it is excused, and only if the copy held the message as unsaved |
| cbd0c56 banned an offline account in four slow surges | Nothing then tested `silence` under overload | The banned account is active again |
| deeb31b let a send be queued wherever a rotation is planted | The plots held even if nothing was passed on | `rotation_planted_on_owner` must send |
| b57e60a took a note for a warning in `void_ban` | The documents promise exit code 4 | It requires that code |

Two checks of the black box were wrong.

- **`same_state` gave up after three tries,** which took 10 s in seed 7033, where it claimed to allow 75. It now tries for 75 s. The old one could take 84.
- **`saved_then_refused` ignored the order.** In seed 7006 a message was refused, and then saved by a restored home. That breaks another promise, that `refused` is final, so it now fails as `refused_then_saved`.

One thing is newly allowed. A restored home may give up, as unconfirmed, a member's message that its copy holds as unsaved. It cannot know whether that message was refused
after the copy was made, so it cannot both send it and keep `refused` final. [The promises](../docs/security/promises.md#where-a-promise-cannot-hold) always said that a restored disk loses its unsent messages.

The review also named blind spots.

- The lab's `no_rollback` looked only within one life of a client. It now looks across every restart that kept the disk, at what the client holds before it has read a relay.
- Nothing played `scenarios/overload`. `make overload` does.

## The check of those changes

Another independent review read each of the changes in the section above.

| Change | Verdict | Reason |
| --- | --- | --- |
| What a device says of a message is judged in order | Stricter, but for one case | Every record that failed as `saved_then_refused` still fails, under one name or the other, and the excuse now needs a copy made while the message was unsaved. The one looser case is the restored home described above |
| Followers get 12 s from settling | Stricter | The deadline is the earlier of the old one and the new one |
| Members get 75 s to settle | Accepted | The longest wait falls from 84 s to 78 s. Agreement may now come and go more than three times, which no promise forbids, and it must still last 3 s |
| `void_ban` requires exit code 4 | Stricter | A note no longer passes, and the other conditions stay |
| `rotation_planted_on_owner` must send | Stricter | The other plots keep what they required |
| The slow surges ban an active account | Stricter | Only the banned account changes |
| A joiner without history is given a key | Stricter | It only adds an assertion |
| Scarce runs are judged at their first end too | Stricter | A run must pass both judgements, and the second is the old one |
| `no_rollback` looks across restarts | Stricter | Every pair that was compared still is |
| The last reads of the notes are judged whatever they say of themselves | Stricter | It only adds cases |

## A last review of the changes that had no verdict

An independent review read the remaining changes since 8d005a7. It judged from the diffs, and ran only what the table says that it ran.

| Change | Verdict | Reason |
| --- | --- | --- |
| `story.spec.ts`, and the talkers of `moved_with_everything` and `said_during_a_move` | As strict | The verdicts above stand. An error in a talker now also fails its run |
| Tests of open bugs in `whole_moves.rs` became plain assertions | Stricter | The scenes and lags are the same, each lag must hold, and a refusal to retire no longer passes |
| The test of a member's refill under junk in `whole_copies.rs` became a plain assertion | Stricter | The same 300 envelopes are now played on both kinds of relay, signed and not. Only the control without junk is gone, and what is still open has its own test |
| Other tests of open bugs in `crafty_staff.rs`, `stock_tricks.rs` and `whole_pages.rs` became plain assertions | As strict | Their arguments are the same. In `whole_pages.rs` a marked page no longer passes |
| `Moot::drop_frames_of_closed_links` | Accepted | Only the new test of `steady-stream` calls it, and that still shows its bug. It is a little kinder than a real line, which would still carry what was already on its way |
| `backdated_ban_escapes_undo` shares its steps with a new story | Stricter | An older, honest ban must now stay too |
| The stories of withheld rotations and of an attacked relay take arguments | As strict | The old cases are the same |
| `suite.py` plays stories, and expects open ones to fail | Stricter | Every plot that had to hold still must. An open story that holds, or cannot be played, fails the suite |
| The new check `move_completes` | Stricter, with a gap | It only adds failures. But it judges nothing in a seed whose liars lie to the end. There a change of relays that never ends still passes, and no later deadline is judged |
| The check under load excuses a hostile moderator's term, a lockdown and a small quorum | Accepted | Seeds below 2000 play none of these unless asked to, so they lose nothing. The lockdown's excuse is wide: a message that was called saved near one need not be kept |
| The check under load excuses incomplete reads once a moderator rotates without keys | **Weaker** | It was added after a calm run failed. The threat model excuses only pages from the time when that epoch was current, but the check excuses every read of the run, even those made before the rotation. In the saved record `calm-with-extras`, `prompt_read` falls from 22 cases to none and `recovery` from 46 to 15. With all 147 reads marked as incomplete, that record still passes every check |

The review also attacked the fix for `namesake-outside-the-list` with real commands. On a device that had read the impostor's post, `ban`, `kick`, `timeout` and `unban` all refused the name,
and `name#key` worked. Two cases get past it, and are in [the index of bugs](bugs/README.md) as `approve-admits-a-namesake` and `namesake-on-an-unread-post`.

## Changes that came with the second set of fixes

An independent review read every change to an existing test, checker or scenario after d93cab1, and that commit too. It judged from the diffs, unless a row says what it ran.
Tests of open bugs that only lost their mark, with the same scene and limit, are not listed.

| Change | Verdict | Reason |
| --- | --- | --- |
| `story.spec.ts` lets a move outlast its dialog | **Weaker, so mended** | The old test was wrong, since a move may take longer than the dialog waits. But the new one waited for "Relays changed." to be hidden, and every toast goes by itself. An app that was made to report success falsely passed it. It now requires one of the two warnings, and was seen to fail on that app and pass on the real one |
| The browser tests wait until a paused relay has stopped, and for a demotion to be signed | As strict | Both waits only make sure of the scene. No assertion goes |
| The browser tests wait for a tab to leave the port, and a script is served by the browser's own routing | As strict | The same script must not run. The reloaded tab is now asserted, by force too, and what is left has its own test |
| The store's test expects a mark on a post whose author's later edit is in doubt | As strict | The old value was the bug `ban-hides-an-earlier-edit`. The text must still not change, and nothing may be announced |
| `queued_work.rs` has a junior, not the owner, give the pardon that does not stop a queued ban | As strict | The old scene asserted the bug `queued-removal-undoes-newer-decision`. The assertions stay, and the owner's case has its own test |
| `whole_pages.rs` asserts a page from relays that are 3 s slow, and shows the open bug at 10 s | Stricter | The old case must now hold. The bug is narrower, and is still listed |
| `witnesses.rs` does the same for `slow-holders`, at 3 s and 12 s | Stricter | The same |
| Three tests of keyless rotations have a member attest to them | As strict | Without that they asserted the bug `made-up-rotation-marks-pages`. They are about which time the doubt covers, and every assertion stays |
| `moves.rs` expects a member's bare receipt to leave a channel owed | Stricter | The old assertion was the bug `false-receipt`. The move must still end once an honest member runs |
| `whole_pages.rs` expects a message under a buried void rotation to be read | Stricter | A marked page no longer passes, and the limit on bytes stays |
| `Move::begin` gives `Fill`, and the simulator's relay keeps its store over a restart | As strict | Both follow what the real command and the real relay now do |
| The liars in `patience.rs` keep their posts, and have 800 rounds, not 200 | As strict | Only the attacker is stronger. The state that it must bring about, and the limit of 10 s, are the same |
| `e2e::relays` rolls a relay back on its own store | As strict | The test is about a relay that is down, and the assertions stay. A relay that is loaded into a new store now counts as wiped, which `hostile::witnesses` tests |
| `late_writes.rs` requires an incomplete page only with 2,004 members on a slow line | As strict | The old scene must now be read whole |
| `e2e::invites` expects a newcomer by a banned member's invite to be approved first | As strict | The old case asserted the bug `invite-outlives-ban`. The link must still work, and the other three cases stay |
| The black box's shared invite has no limit on uses | Accepted, at a cost | An invite with a limit now needs approval after a ban, which is the fix. The new link behaves as the old one did, so the same joins are judged. No run under load uses the default invite now |
| The checker forgets an unsaved event that only liars acknowledged, and that no client ever had | Accepted | It is looser in that one case, where no client could hold the event. One that was saved, that a reliable relay took or that any client had is judged as before |
| `control_floods.rs` allows no late seed, where it allowed five | Stricter | The seeds and the limit are the same |
| Two browser tests expect new words when a tab has lost touch with the app | As strict | Only the expected text changes |
| `attestations.rs` expects a false attestation to count until its member is purged | Accepted, at a cost | It is looser: a plain ban no longer ends the mark. But the old rule silently dropped a removed author's saved messages, which is worse, and that now has a test |
| The busy relays of `late_reading.rs` refuse fetches of chat at every priority | As strict | They only refuse more. The assertions and waits stay |
| The pool's test of a gap in a siege is also played with a relay that claims to have skipped | Stricter | The old case and its 20 s stay |
| The lab's `retrievable` judges removed authors on real processes | Stricter | It only adds cases |

These changed the check under load. Someone who did not write them read the diffs, and each has cases in its self-test.

| Change | Verdict | Reason |
| --- | --- | --- |
| `keyless_since` excuses only the reads that end after a rotation without keys | Stricter, but still weaker than the promise | It excused every later read of the run. It is now gone: no read is excused once the signer has been banned for 10 s |
| `move_completes` is judged among liars, and so are the deadlines after it | Stricter | A lying old relay may keep itself from being retired, and no more. Such seeds were not judged at all |
| No refill is asked of a former relay | Accepted | It removes a false alarm. A relay that is still listed is judged as before |
| A command's queued message may be refused by a later lockdown | Accepted | It removes the false alarm of seed 4044. `outbox` must report it, and a command must have run during the lockdown |
| A disk that takes over a second to sync makes a seed too busy | As strict for the seeds that count | It excuses only deadlines. The story `disk/slow_disk_delays_calls` covers slow disks |
| The extras `replays`, `flooding-staff` and `mentions` | Stricter | They only add faults and checks, and seeds below 6000 keep their plans |

## The limit on addresses

An independent review read this change, and did not run it.

| Change | Verdict | Reason |
| --- | --- | --- |
| The relay's test takes 18 addresses with a write key and refuses 19, where it took 17 and refused 18 | As strict | The limit itself rose by one, so that an edit can reach all 16 mentions. Both sides of it are still tested |

## Changes that came with the third set of fixes

An independent review read every change to an existing test, checker or scenario from 178b0d5 on, and one earlier change that had no verdict. It judged from the diffs, unless a row says what it ran.
Tests of open bugs that only lost their mark, with the same scene and limit, are not listed.

| Change | Verdict | Reason |
| --- | --- | --- |
| `former_staff.rs` marks its test as an open bug (178b0d5) | Accepted | A fix was undone because it hid void bans, and the bug went back on the list. The four cases and the limit are the same. The mark holds if any one case is slow, so meanwhile it guards none of the others |
| The checker's archive skips withdrawals, attestations and loans | As strict | They were new kinds of payload, so nothing that was judged is left out. Withdrawals hold only names, and the rotation in an attestation was published by its signer too. A loan holds text keys, sealed to the owner. Those open no message, which is all that `secrecy` asks about |
| Relays of `e2e`, the black box and `runtime/tests/home.rs` get addresses that no other relay can take | As strict | No assertion changes. The relay that must be out of reach still is |
| The burying plots make their junk faster, and with no limit on tries | Stricter | They now always get all 5,000 envelopes |
| The plots of floods leave one copy of each real mark out of what a member downloads | Accepted | Marks are read with or without a flood. They leave the calm rate too, which had raised the allowance. Junk, repeats and the limit are as before |
| `app/follow-after-forget` waits for the channels, and the story of the slow disk prints more | As strict | No assertion changes |
| `witnesses.rs` asserts that a banned moderator cannot vouch for a new store | Stricter | An admin is tried too, and the send must go out under the new key in the end |
| `attestations.rs` lets a banned rotator's own attestation mark pages until she is purged | Accepted, at a cost | It is looser. But a reader gets the same bytes when she has really spoken, and then the old rule dropped her message in silence. The old demand stays, as the open bug `false-attestation-marks-pages` |
| `unattested.rs` purges the rotator, and has the sender's trace deleted | As strict | Both keep the epoch one that nobody vouches for, which is the case that the assertions are about |
| Other tests of open bugs in `attestations.rs` and `unattested.rs` became plain assertions | Stricter | They require one exact answer, and some now play both kinds of relay and a move |
| Tests that give a staff command under a fault name its target by key | Accepted, at a cost | The account, the faults and the assertions are the same. But they had to change because a bare name is now refused there, and [that cost](bugs/namesake-on-an-unread-post.md) is real |
| "A restored tab…" accepts the browser's own error page | As strict | The other user's page must still not be shown, and any other error fails |
| `former_staff.rs` asserts its four cases again | Stricter | It is the test as it was before 178b0d5 |
| The control of `false_marks::nor_while_she_sits` has the moderator sign a truly dated mark | Accepted | Any event of hers costs a round trip, so the old control measured that too. The two scenes now differ only in the date, and the false one must still cost nothing more |
| Three tests in `late_writes.rs` spread their junk over every write key | As strict | The junk and the assertions are the same. The old scene must now be read whole, and what is left of the bug has its own test |
| The store's test of posts that move reads a real page, where it sent the job that fixed their dates | As strict | That job is gone, and the assertions are the same |
| The pool's tests of a listing also vary the size of its parts | Stricter | The assertions are the same |
| In `stock_tricks.rs`, a test of a member's message under a stranger's junk took the place of one of a demotion just after a start | **Weaker, so restored** | The new one has no start and no staff action. The old one was run, still passes, and is back beside it |
| The slow holder of `whole_pages.rs` has 40 s to send its page, and not 30 | Accepted | A second case needs the time. The old case keeps its assertion, and was run and passes with 30 s too |
| A page of the app has time for two late fetches, and not four | Accepted | That test and its limit were new, and 36 s broke `no_hang`. Before them a page had time for one. What is left is in `late-pages-after-lies` |
| Two new tests in `late_reading.rs` set their scenes so that they fail without their fixes | Stricter | The assertions are the same |
| Tests in `round_trips.rs` and `whole_moves.rs` share their set-up with new ones | As strict | The old cases and assertions are the same |
| `lockout` judges a sender who reached five of the old relays during a move | Stricter | It only adds cases |
| Tests of open bugs in `traces.rs` and `whole_moves.rs` became plain assertions | Stricter | The scenes are the same, one gains an assertion, and what is left of the other bug has its own test |
| The new story `promises/pages-take-turns-at-a-late-relay` is played only by hand | **Weaker for `make test`** | The story is unchanged and never failed, but it came within a second of its limit on a busy machine. `make test` still checks that the client says when it waits for a late relay, but no longer that the caller then waits longer |

## The check under load, during a move

An independent review read these two changes, and ran the self-test, whose 80 verdicts were right. It played no seed.

| Change | Verdict | Reason |
| --- | --- | --- |
| The proxy searches fewer processes, passes on unchanged records as they came, and runs the nodes under `nice` | As strict | No fault, limit or check changes. A record that a lie drops or adds still makes the proxy write the message anew. `nice` can only make the nodes later |
| Deadlines and reads are judged during a move, with at most three faults among the old and the new relays | Stricter, but for one case | A move used to excuse every deadline. Outside a move the count is the same. But `lockout` under a small quorum had judged a sender who reached five old relays, and now excused one if new relays were at fault too. It judges those again |
| A member's messages near his own timeout are left out of the usual checks | Accepted | Only seeds from 7020 time out a member with the real app. Three new checks require that such a message is read unless a restriction covers it, is not published under one, and is saved or reported. It has no deadline |
| The self-test has a third record, and a list of cases for each | As strict | No case is gone, and a check without one is still an error |

The later commit a575e37 was judged from its diff, by a reviewer who did not write it. It is stricter: a whole read must now also have what was said just after a restriction ended.
A second reviewer agrees. Every message that the old rule asked for, the new one asks for too, and the self-test's case for it is noticed. The record that it replaced had two reads taken out, and the new one is whole.

## Changes that came with the fourth set of fixes

An independent review went through every change to an existing test, checker or scenario from 120caf3 on, and judged from the diffs. No scenario, seed, story, browser test or limit of the lab changed, and `scripts/bench` only gained a smaller audience.

| Change | Verdict | Reason |
| --- | --- | --- |
| Tests in `witnesses.rs`, `late_reading.rs`, `traces.rs`, `whole_moves.rs`, `stock_tricks.rs` and `one_address.rs` share their set-up | As strict | The steps, waits and assertions of the old cases are the same |
| The tests of five open bugs became plain assertions: `so_is_one_who_was_away`, `nor_do_they_put_off`, `so_has_an_admin_on_a_slow_line`, `a_member_who_is_away_during_a_move` and `an_old_gap_is_listed` | Stricter | The scenes and limits are the same, and two have more cases |
| `pages_that_take_turns` must end within 19 s on our relays, where it had 36 s | Stricter | Its other assertions stay. A new case on stock relays is expected to fail |
| The harness of `hostile` can make a connection take time | As strict | Only new tests ask for it |
| The checker's archive skips members' withdrawals | As strict | It is a new kind of payload that holds only names, like the withdrawals that it skipped before |
| The new test of withdrawals under junk restores relays, where it wiped them | Accepted | With a wipe it did not reach the search that it is about. The assertion is the same, and a wipe without junk has its own test |
| New tests of streams of rotations, and one of four cases of the new `a_burst_that_never_ends`, are marked as open bugs | Accepted, at a cost | They had passed only through a fix that was undone, because it allowed a stale key. Their scenes and limits are the same. `so_have_both` now fails if either of its two cases does, so it guards neither |
| The new test of a move on a slow line has 1 Mbit/s and two events a second | **Weaker, so restored** | By its author's account it first had half of each, and was made easier after it failed, before it was merged. The harder case is back beside it, with twice the time for half the rate. It was run and passes, but the cause of that failure is unknown |
| The check under load counts former relays at fault when it asks for a whole page, and asks for what only a former relay holds | Accepted | Its author wrote none of the product, and another reviewer read it. It newly excuses only a page beside three or more faulty relays, which must call itself incomplete. No deadline changed, and three cases were added to the self-test |
| The ban wave in `peak.rs` can cut the member off, and withholds a ban only while she has a primary | Accepted | The old cases have the same wave and limit. Having no primary used to panic and is now passed over, which the new case needs |
| The new test of a void channel in a move also has many such channels | Stricter | Its two old cases and their assertion stay |

## Changes that came with stored gaps, other people's relays and the new formats

A reviewer who wrote none of these changes read every removed or altered line of an existing test, checker or scenario from 0cd9c06 on, and judged from the diffs. No scenario's limit or seed changed.

| Change | Verdict | Reason |
| --- | --- | --- |
| Open bugs that became plain assertions, in `traces`, `witnesses`, `whole_pages` and `whole_moves` | Stricter | The scenes and limits are the same |
| Tests of `slow-holders`, a replay on wiped stock relays, `older-program-unmarked`, `made-up-ban-closes-an-invite` and a rolled-back snapshot assert the limit | Accepted | Each limit is in the threat model with a checked argument. They no longer show a wish, only what happens |
| `held_messages`, `junk`, `invites` and `holes.spec.ts` expect a gap to be filled | Stricter | They still require the gap to be reported first |
| The open test of `page-leaves-two-slow-relays` is gone | As strict | `filled_gaps` has the same relays, and requires both the warning and the later message |
| Reads after a rescue must exit with 4 | Stricter | They had to exit with 0, which hid a real gap. Any other warning still fails |
| The slow line's open bug is tried at five moments | Stricter | One moment had begun to pass by chance |
| `saved_at_three` judges every saved message | Stricter | It skipped those near a restriction |
| The self-test's calm record may break `put_out_reads_nothing` | Accepted | It was recorded by a program with that fault, and must break exactly that |
| The check under load lets the owner go on with a move until 90 s after the faults | Accepted | That is the documented time. It was changed after seed 9102 failed, where a set-up of 74 s had eaten 30 s of it. Seeds with a short set-up are judged as before |
| The replay in the check under load, and `costs`, tell chat by its author as well as its write key | As strict | Staff's marks gained a write key. The same events are replayed and compared |
| A private channel is first named with an empty text, in 16 set-ups and the simulator | Accepted | A name now needs the channel's key. No test read it. The simulator no longer tries names there, which `dealt_keys` and the command line's tests do |
| Two tests of a stopped private channel stop the last steward too | As strict | With one online the channel now goes on, which has its own test |
| Two tests in `unattested` drop the key piece | Accepted | Their premise is that the owner cannot get that key |
| The relay's test of junk in a list has 33,000 envelopes, not 300 among 2,000 addresses | As strict | It still exceeds what one page may look at |
| The relay's test of a full quota uses notes, with the rule for one address off | As strict | Keyless envelopes no longer expire. `shares` tests the other rule |
| `send --lines` is matched by the first eight digits of each id | As strict, nearly | Its JSON is now one value at the end, which a killed sender never prints |
| The bounds on bytes in `costs` were lowered, and its bound on a join's requests raised from 210 to 230 | Accepted | The test is new, and records costs. The 24 requests are the price of a join that takes 1.1 s beside liars, not 3.9 |
| The simulated relays offer sets of authors, and the harness expands them for tests | As strict | Hooks and assertions see the requests as before |
| Members of the lab get shared work by a call after they open | As strict | The same members share the same things |
| Idle members hold early events back, so that more of their folds stay shared | The product's change, with a gain in the lab besides | Judge its speed by the members who share nothing |
| The check under load reads dealt rotations, and passes over the stand-in for a sealed name | As strict | It crashed on the first, and took the second for another channel |
| The pool's test world names each delivery's author, and can stop a reader | As strict | No limit or assertion changed |
| The lab's histories renew the request key after each demotion | Harder | A steward now does so. Times from before and after are of slightly different histories |

The model that made the changes below did not judge them. Another did, from the diffs.

| Change | Verdict | Reason |
| --- | --- | --- |
| `untrue.spec`, "a fast clock": the channel is flagged by a mention, after a wait for the switch of channels | As strict | That only prepares the scene. What may be marked as read is asserted as before |
| `untrue.spec`, "the link of an earlier run" asserts the limit | Accepted | The limit is in the threat model with a checked argument |
| `story.spec` unlocks by the API | As strict | A wrong passphrase must still be refused, and the page must now have no field for one |
| `caddy.spec` serves files that were compressed beforehand | As strict | Only the server's settings changed |
| `app/removal-called-failed`: the admin outside the channel calls it by the name that `moot channels` shows her | Stricter, says a second reader | She cannot read its sealed name. She is still outside, and the story now also needs the member to be removed |
| `disk/name_returns_from_a_private_channel`: the admin who renames the private channel is in it | As strict, says a second reader | A name needs the channel's key. The outsider and the verdict are the same, and the story now asserts that the member saw it as #general |
| `unattested`: relays also keep the key piece from the owner when they would push it | As strict | The premise is that she cannot get that key, and a new relay pushed her own copy back to her. No assertion changed |
| `late_writes`: what the page had shown is cleared before its gap is filled | Weaker, and not taken | It no longer looked at the page's messages at all |

## Changes that came with direct messages, roles and the recovery key

A model that wrote none of these changes read the altered lines of existing tests, checkers and the lab from 6f06e1b5 to 0fad5281, and judged from the diffs. No existing scenario changed in that time.
The first row is older, and had had no verdict.

| Weaker | Why | Now |
| --- | --- | --- |
| 3e94d240 cut `shortage` from 13,000 members to 9,000, and from 1,000 messages a second to 750, after it failed | The limits stayed, but the workload was the test. That it fills 11.3 of twelve cores is largely the product's own cost | The first form is back as `shortage-without-room`, and is a known issue. It has not been played again |
| `costs::thirty_direct_conversations` took the cheapest of three minutes, and allowed a reconnection 138 requests for 130 | One of its failures was real: each relay was asked for successions again | That request is gone. Every minute without a comparison of the relays is judged. **It is still looser by 3:** the bound is 133, since 8 requests that chance had kept out of the window now fall in it. The author of the looser form checked this one |
| `returning::a_returner_who_is_too_busy` left lists at the lowest priority unanswered in the busy run | The usual run, which sets the limit, still paid for its own | Both runs go without them |
| `layers.rs` lost `only_its_owner_changes_what_is_lent` to the type `Lent` | Any part could call `LogState::enter`, or put a default in a field's place | The test is back for those two |
| `relay_privacy` let a clock probe through | The probe was not searched for telltales, so one signed by an identity would have passed | It is searched |
| `idle.rs` gives members 6.2 s and not 3.2 to drop a demoted moderator from their filters | The policy was changed on purpose | **Accepted.** No promise rests on it, and `spikes.rs` requires a second once the demoted floods |

| Change | Verdict | Reason |
| --- | --- | --- |
| `late_writes` lets a cut-off page have its message already | As strict | The page must still be incomplete, and the fill must pass the message on exactly once |
| `resuming` stops every member, and `unattested` also withholds a pushed key | As strict | Each closes another way for the message or key to arrive. The assertions are the same |
| `backlog` has 15 devices spread over 1.5 s, for 5 over 1 s | As strict | A jitter of up to 1.5 s now always fails, and three times as many must be prompt |
| `facts.left_out` takes a grant for a readmission, after seeds 11007 and 11009 failed | As strict | The check had contradicted the fold's rules. The grant must count and follow the removal, and the account must be a member in that epoch's past |
| The judge and `wire.Fold` learn successions | As strict | With none, the founder's term is the old special case. Ranks now include the owner |
| The check under load plays files' refills, direct messages, roles and changes of owner | Stricter | Seeds below 11000 keep their plans. A theft excuses deadlines only in a seed that plays one |
| Members who share in the lab check packs in batches | As strict | They run more of the product's path, and share a pack only if its signatures are those that were checked. The unshared are as before |
| `direct.rs` expects a closed conversation, and not none, while requests are off | As strict | Nothing of it is shown. Forgetting it had lost later posts |
| Two of the relay's tests of filters' cost became unit tests | As strict | The inputs and ratios are the same, and the baseline is smaller |
| `shares.rs` fills with larger small events, and with envelopes that have no proof | As strict | Duplicates had counted as stored. The extra fill is bounded, and one wait became an assertion |
| `a_burst_of_large_rotations` became a plain assertion, three bounds in `costs.rs` fell, and the fold's random histories are also played in batches | Stricter | The first passes on this random stream, and its bug stays open |
| The web tests run on both back ends | As strict | On `moot app` every assertion stays. The fake of notifications now forgets closed ones in `reading.spec.ts` too |
| Fronts pass `DEFER` on, and `overtaking.rs`, `wrong_clocks.rs` and `storage.spec.ts` share their set-up | As strict | The old cases keep their steps |
| The benchmarks `store_cost` and `fold` work in batches | No verdict | They have no limits. Their figures cannot be compared with earlier ones |
| [More weight for the lab's threads of readers](trials/weighting-the-labs-threads.mbox) | Not merged | It changes no check, but any gain would be the lab's, and would need the same weights on both sides of a comparison |

The lab's judge does not know what member roles add to the first rule. Only the reference in `protocol/tests/fold` does.

## Changes that came with the last fixes

A model that wrote no product code judged these from the diffs: the three that had had no verdict, and the altered lines of existing tests from 0b33b0e7 to bdc7afd7. No existing scenario changed in that time.

| Weaker | Why | Now |
| --- | --- | --- |
| `direct.spec.ts` reloaded before it inspected an ended conversation | That went round a page that was 878 px too wide, and no longer showed that the live page keeps its posts after a ban | The tooltip that caused it is fixed, and the reload is gone |
| `large-burst-holds-sends` became an expected failure again, after it failed | An assertion became its opposite. It had held on one random stream, with no fix | **It stays so,** as in 0.1.0, and the bug is a known issue |

| Change | Verdict | Reason |
| --- | --- | --- |
| `history/late_message_in_a_private_channel` takes the epoch whose write key was used, and not the last | As strict | The junk must still have the real key, and exactly one key must fit. The verdict is the same |
| `only_its_owner_changes_what_is_lent` reads its fields from `Fold` and `Keys` | As strict | They moved there, and it looks for the same two kinds of change |
| Three browser tests poll a bot's state, `Bot.say` waits for its channel, and tests keep their ports | As strict | The values are the same, and none of those lines had a deadline. A bot is a second connection |
| Tests of the store no longer require a paged post to keep its later date | As strict | That was the bug. `store::tests::moves` requires the promise behind them: each post is on one page, across processes and both ways. The limits on live and marked copies stay |
| `a_conversation_outlasts_a_move_that_both_members_slept_through` expects a partial read until both are back | Stricter | It needs the same two messages at the same point, and then a whole read. Before, an empty read could pass for whole |
| The tally's test calls `count` and `charge` apart | As strict for the tally | The threshold is the same, and a repeat is still refused. That a repeat is not charged now rests on the caller, which this test does not reach |
| `added-relays-mark-whole-pages` became a plain assertion | Stricter | |
| `move-after-a-wipe` became one too, and then an expected failure again | As it was | Its fix let a stale key be used, and was taken back |
| The lab's judge owes nothing to an account that only a void grant let in, after seed 424761 failed | As strict for members | Such an account was never one. `was_removed` excuses only its sends, deliveries and adoption |
| The lab's `Archive::holds` takes a cluster's processes | As strict | A single process is judged as before. A cluster holds only what all its processes do |
| `World::admit` waits for its steward's outbox to empty before it kills the steward | As strict | It is set-up, and no assertion changed. Those tests no longer kill a steward in the middle of an admission by chance. The check under load does |
| In the check under load, a member with two devices no longer mentions his own account | As strict, says a second reader | No client reports such a mention. Each post still names two others |
| `succession_spreads` counts from when each app can first get the succession | Not checked by anyone else | This reader wrote it. Every earlier case keeps its deadline. Five seeds that had no cases now have 82 |

## Changes that came with the fixes for restored relays, moves and resent posts

A model that wrote none of these changes read the altered lines of existing tests, harnesses and checkers from 0fc936e to 522ac842. It judged from the diffs and the product's code, and ran no test. No existing scenario changed in that time.

| Weaker | Why | Now |
| --- | --- | --- |
| `listing_cost::a_feed_that_keeps_up` compares a feed's order with a list's, and not with the order of sending, after it failed once | The old test was wrong, since an envelope that waits for the store is overtaken. But that this caused the failure was reasoned and not reproduced, and a reversed batch would pass | The order of sending may be broken once, and once more for every 500 envelopes |
| `a_damaged_file_never_grows_or_panics` allows a refusal, and cuts files within 600 bytes for 300 | Refusing is the fix, but the test would pass if every damaged file were refused. The seed gives other inputs, and headers are hit less often | Both cuts are played as often as the one was, and half a JPEG must be cleaned |
| `files.spec.ts` inspects the page before any message waits for its files | The row of a waiting message lost its checks of text, width and accessibility | That row is read, and inspected at both widths |
| `e2e/export.rs` sends its direct message to a key, and not to a name, after it failed | The failure was real: a name alone is refused beside over 1,000 posts, where it used to work | It tries the name first, as the expected failure `first-dm-is-refused`. That bug has since been fixed |
| `whole_moves::so_is_one_that_no_steward_saw` checks that the owner lacks an event after 2 s, and not 15, after it failed | The move still starts after 15 s, when she has the event. A move that is the first to meet it is not played | `so_is_one_that_the_move_is_the_first_to_meet` plays it |
| `edit-mention-has-no-event` became an expected failure | Its fix was taken back. The story is the same | **It stays so,** and the bug is open |
| The relays that `deleted_by_former_staff` rebuilds pass for stock ones | Its new device used to read by feeds on most seeds, and does on none. Eight relays that announce new stores would rightly hold its send | **Accepted.** Only a stock relay obeys such a deletion, and the verdict is the same |

| Change | Verdict | Reason |
| --- | --- | --- |
| The black box, the lab and the end-to-end tests put an old disk back with `scripts/roll-back` | As strict | A relay notices a plain copy, which would have made the fault easier. Tried on a real relay: the store keeps its name after the script, and takes another after a copy |
| The lab names its copy of the history, and `stored/play.py` touches the journals that it unpacks | As strict | Both stand for folders that have served all along. `positions.rs` and the store's tests cover copies |
| `a_store_that_was_made_by_an_import_has_no_date` is replaced by its opposite | Stricter | It asserted the bug. Five restored, imported, mirrored or copied folders must each get a new name and date |
| A member can no longer send after a wipe of five or eight of eight relays, in `witnesses.rs`, or of all, in `e2e/relays.rs` | As strict, at a cost | Those cases asserted the leak. `lost_stores.rs` requires the wait, and the send after the refill. Nobody can send until that refill |
| `dates_of_stores_cost_a_first_start_nothing` allows a round trip when five relays are wiped and none is down | Accepted | That start must ask for vouchers, and the test requires it to. The other five cases keep their limits |
| `a_backup_of_a_busy_relay` and `a_ban_that_raced_a_demotion` wait for the owner's voucher | As strict, at a cost | Every assertion stays, and the first also requires exit code 4 before it. A community whose only relay is restored waits for its owner |
| `assert_the_owner_waits_for_the_first_relays` orders its copy whether or not the list is saved | As strict | The last assertion always needed the copy. It had also needed the list to be saved behind the partition, which was the bug |
| `whole_pages::lose` deletes an event in place, and wipes no relay | As strict | The page must be doubted for the lost event, and not for the wipe. `unattested.rs` still wipes, and has cases in which that gives no doubt |
| `attestations.rs` also withholds a pushed key | As strict | It closes another way for the key to arrive. The assertions are the same |
| `a_commit_that_is_torn_anywhere` puts back the manifest from before that commit | As strict | The holes and the assertion are the same. It had required an acknowledged commit to be dropped in silence |
| The upgrade's fixture has an `index` table, and `events` may keep its placeholder | Stricter | Real stores have that table. No event may stay, and a second format is played |
| The relay's test client passes over pings | As strict | Any other frame, or a timeout, ends it as before |
| `direct_sends_complete` excuses a post that its own deletion cancelled | As strict | The post must have been deleted, and the client must have said so. If it is called cancelled, no copy may have left. It had not been run when this was judged |
| `succession_spreads` does not count an app that already had the succession | As strict | Such a case could not fail |
| `large-burst-holds-sends` is tried at six timings | Stricter about a fix | It is still an expected failure. The first timing is the old one, and all six must hold before the bug counts as fixed |
| The fold's reference ends a pending resignation at a later grant of as high a rank | As strict | The rule changed in the protocol, and the two must still agree exactly |
| A simulated second device keeps its identity when it restarts | As strict | It had come back as a stranger |
| The simulator's disks obey `Write::Discard`, and `layers.rs` lists `review` and `uploading` in the top layer | As strict | Both follow the product. No other module moved |
| `another_run_finds_the_gaps` is told which seconds were received, and has no live channel | As strict | The gaps are the same. The store does not decide what is live, and `reconnecting.rs` tests the part that does |
| A ruled-out edit leaves the first text, and not a marked new one | Stricter | The old test asserted `blocked-member-edits` |
| `servers set` must fail while a private channel's file is uncopied | Stricter | The file must be fetched meanwhile, and the command must succeed after the copy |
| `of_two_moves_at_once_only_one_signs_a_list` counts edits of the list, and not all events | As strict | A merge may confirm the list. A second list still fails it |
| The metadata fixtures have tracks, pixels and more secrets | As strict | The old video and TIFF had no tables that led to their frames, and such files are refused. The assertions are the same |
| `files.spec.ts` requires a later text to wait behind an upload, and both to outlast a kill | Stricter | It had asserted that the text overtakes. Retry stays in `site/files.spec.ts` |
| `markup.spec.ts` no longer has emphasis inside a Latin word | As strict | That was `asterisks-vanish`. A Chinese sentence shows that no space is added around emphasis |
| `unseen.spec.ts` jumps to the newest post before it expects a read channel | Stricter | It had relied on `glance-marks-all-read`, and asserts the opposite |
| The tests of pairing, of a large record, of the archive's upgrade and of the cluster's leader follow new interfaces and tables | As strict | Every assertion stays, and the first two gain some |
| Tests that asserted an open bug in `invites.rs`, `restrictions.rs`, `unattested.rs`, `witnesses.rs` and `wrong_clocks.rs`, and `offline_snapshot_signs_cancelled_ban`, became expected failures | As strict | Each states the right result, and fails once it holds. Their steps and controls are the same |
| `a_full_replay_on_wiped_stock_relays` looks at its second post alone | As strict | That must be under the new key and no other, and the key must have changed |
| `an_old_decision_on_one_relay` gains a control, and `other_devices_old_retraction` an open case | Stricter | The old cases keep their steps and results |
| The cluster's tests make a topic with `--if-not-exists` | As strict | It is set-up. A request that timed out may have made the topic |

## Changes that came with one record of gaps, and the fixes for thefts, undos and second devices

An independent review read every change to an existing test, checker or scenario after 9124ba18. It judged from the diffs, and ran nothing.
Tests of open bugs that only lost their mark, and helpers that only gained an argument, are not listed.

| Change | Verdict | Reason |
| --- | --- | --- |
| `scripts/faults` passes a scenario that breaks only what `scripts/open-scenarios.txt` lists for it | **Weaker, so mended** | These are expected failures of overload scenarios, which CI does not play. At first such a run also passed if it missed a limit, and a fixed bug was listed. Unlike `known_bug`, it does not fail when one holds, since some break only in some runs |
| `listing_comes` judged a relay that goes in a move only until the last envelope that any such relay took or refused | **Weaker, so restored** | This review had accepted it, wrongly. It hid [a real bug](bugs/relay-never-gets-a-listing.md), which its author then found and fixed. The check is as it was |
| `restrictions_hold` excuses the device that has itself signed the end of the lockdown | Narrower, accepted | For that device it is over, though no relay has the event yet. Every other is judged as before. The excuse has no self-test |
| `prompt_catch_up` counts a stored post only if the disk held it when the returner stopped | Stricter | It had counted whatever she stored by the end of the run. A new self-test shows that |
| Seeds from 13000 also search, export and read pins, and `old_pages` shares its rule with those | Stricter | It adds load and checks, and takes none away. Those seeds do not play quite what they did |
| `scripts/roll-back` touches `manifest`, and the store's fixture writes it again | As strict | The relay had come to notice these rollbacks, which would have spared the clients. It cannot notice a real snapshot |
| `a_newcomer_without_history_misses_no_post` sends in the tick of the admission, and its open case is a test of its own | Stricter, once mended | It has five cases for one. The old open case is refused, which a new test requires. It had dropped the assertion that she reads later posts after a steward was away for 60 s, and that is back |
| `a_welcome_waits_for_a_key` has a greeter approve, and waits 20 s more | As strict | An admin's admission comes with its rotation, which took away the case. The wait outlasts the new hold, so that the hold cannot pass the test |
| `one_entry_is_undone_alone` requires the same fingerprint, and not an empty plan | As strict | Signing nothing was `two-undos-leave-a-ban`. The undo is carried out, and the ban must stay |
| `padded_grants_lose_no_message` forges its rotation | Stricter | An honest client refuses to make it. There are three paddings, and at the largest the message must be held and then read |
| `an_old_decision_on_one_relay` is a plain assertion, and has lost its control | Stricter | It plays both kinds of relay, and requires that the old event arrived and the new one is signed again only once. What is open has its own test |
| `a_post_whose_acknowledgements_were_all_lost` lets the sender make a second date | As strict, with `e2e::late_copies` | The expected failure demanded one particular fix. Its control stays, and `a_resent_post` asserts the order that users see |
| `a_thief_purges_the_staff` requires exit code 4, before and after `retire --anyway` | Stricter | It had required 0 from a read that lacked a post on the thief's relay |
| `thiefs_relays_are_not_copied` copies nothing by hand, and gives the take 60 s | Stricter | The take does the copying. A new device must read the post with that relay off |
| `deleting_one_post_takes_anothers_file` calls `place` after `attach` | As strict | `attach` only packs. The assertions are the same |
| The model in `session/history/tests.rs` keeps gaps, and `new_lists.rs`, `filled_gaps.rs` and `threads.rs` read them | As strict | They follow the new interface, with the same assertions. When following closes a gap is the runtime's to say, so the model's outage is an unfollow. `reconnecting.rs` and `e2e::read_at_random` test that part |
| The archive's upgrade tests drop the new tables and column | As strict | Both streams must come out unfetched |
| The test of a conversion counts from what the relay had used before | Stricter | It had asserted `conversion-doubles-the-shares` |
| `a_copy_from_before_the_upgrade` dates its copy as rsync would, and may read it first | Stricter | The copy is harder to tell, and there are four cases for two |
| The metadata fixtures name their tracks, and the Fuji sample has its padded model name | As strict | More secrets must go. The old sample was plain text, which no real one is, and texts are passed as they are |
| `a_mention_from_before_a_lockdown` also posts in the lockdown's own second, and `a_queued_file_outlasts_a_restart` has three more answers | Stricter | They only add cases |
| `undoing_a_ban_lists` expects a longer line | As strict | It is still compared whole |
| `files.spec.ts` requires a later text to be saved before a post whose file was refused | As strict | It had asserted `refused-file-holds-texts`. Both must still be saved |
| `unseen.spec.ts` lets 60 s pass before First unread is pressed | Stricter | The assertions are the same |
| `stock_tricks::nor_does_a_larger_heap` is unchanged | **Passes by its timing** | One more random draw in the owner's client made it fail. That is the open bug `junk-is-fetched-again`, which has an expected failure of its own |
| `costs::thirty_direct_conversations` is unchanged | **Passes by its seed** | With more random draws in the client it counted 132 against a limit of 130, as [a fix](bugs/old-device-misses-conversations.md) found |
| `a_missing_folder_sends_nothing` requires a refusal after `forget`, and the send after `use` | Stricter | It had asserted `forget-redirects` |
| The test of an earlier run's link in `untrue.spec.ts` is an expected failure | As strict | It had asserted `open-tab-gives-the-passphrase`, unmarked |
| `markup.spec.ts` has three more texts | Stricter | It only adds cases |
| The new `e2e::read_at_random` gives each seed four kinds of read until its end | Accepted | Reads that fetch everything had mended what the others missed. The judge is the same, but the seeds play other steps |
| The new `and_an_ordinary_members` leaves a stranger's junk out of its count, and `an_undo_takes_the_opened_role` has a holder resign | Stricter | Each keeps its assertion and gains a case |
| The new tests of `renamed-on-one-device` became one expected failure | Accepted | Their fix was undone, and the bug is listed again |
| The new `e2e::read_at_random` does not judge an earlier program's answers before the upgrade | Accepted | That program is there for what it leaves on the disk. This one's answers are all judged |
| The new `what_was_read_while_the_relays_ran_on_temporary_folders` buries its post deeper | Stricter | It had passed without its fix |
| `a_change_of_relays_hands_no_pass` also has a former relay, and `files.spec.ts` requires an empty picker | Stricter | They only add assertions |
| `slow_moves::nor_from_a_line_that_is_half_as_fast` keeps its limit | **Passes narrowly** | It took 847 s against 840, and 814 after [a change to the client](bugs/slow-line-drags-out-a-move.md) whose gain may be chance |
| The story `disk/restored_refused_by_void_ban` is unchanged | **Fails now and then** | In 3 of 181 runs, through [`void-ban-keeps-catching-up`](bugs/void-ban-keeps-catching-up.md), which has since been fixed |
| `offline-forget-unlists-for-good` also asks the phone for rounds while it waits for the theme | Accepted | By reading, it is as strict about its bug: a wrong unlisting would come with the theme, and the last assertion is the same. It no longer checks that a changed setting starts a round at once, which other tests in `homes.spec.ts` rely on. It avoided [`devices-overwrite-each-other`](bugs/devices-overwrite-each-other.md), and the change was undone with that fix |

## Changes that came with the fixes for stalls

An independent review read every change to an existing test, checker or scenario after 68ba752d. It judged from the diffs, and ran nothing.
Tests of open bugs that only lost their mark, and those that only follow a changed signature, are not listed.

| Change | Verdict | Reason |
| --- | --- | --- |
| `delivery` owes a reader no message that was saved on the other side of a partition, if she left before the heal (76175207) | **Weaker, so mended** | No client could deliver a message whose sender crossed with it on its way, so the old rule was wrong. At first the new one also excused a sender who had held the message for any length of time on the reader's side. Now she must have crossed within the checker's grace time |
| The checker lists the latest misses first | As strict | No count changes |
| `scripts/open-scenarios.txt` no longer lets `rift` break `adoption` | Stricter | The load is the same, but the file now asks for eight cores, not four |
| That file lets `shortage-without-room` break `silence` in place of `adoption`, and lists five more limits for it, `stampede` and `surge` | **Weaker, and mended for `silence`** | These are expected failures of scenarios that CI does not play. But `silence` is about bans, and its excuse hid [a real fault](bugs/chat-overtakes-a-ban.md). It is gone |
| The stories in `stored` preload `original.c`, which hides the change time of a relay's `version` | Accepted, at a cost | An unpacked folder is a copy, and the relay now notices. The assertions are the same, but the upgrade is shown only with that date faked. A real folder that was once copied [is renamed by it](bugs/copy-restored-in-place-keeps-its-name.md), which the old form would have caught |
| `of_the_second_format` dates its store now, not at second 1, and `nor_does_such_a_copy_that_lost_its_dates` waits 1.1 s before copying | As strict | With the old date every folder would pass for a copy. The original must still keep its name. A copy from the store's first second is not covered |
| `a_copy_by_hard_links` uses `cp -al` on a stopped, a running and a crashed store | Stricter | It had linked one file. The crashed case is an expected failure |
| `a_former_store_is_not_trusted_again` requires exit code 3 | Stricter | Any failure would have done. A folder that was left alone is a new expected failure |
| `a_cluster_that_may_have_been_rolled_back` requires a new name as soon as the empty process serves | Stricter | It also cuts that process's first start short. The one that joins afterwards is now empty, where it lacked only its manifest |
| The cluster's `rewritten_notes_do_not_fill_the_common_share` checks every process after each version | Stricter | It also requires that endless rewrites are charged |
| `a_leave_does_not_overtake_a_message_of_another_process` expects exit code 3, not 1 | Stricter | The leave is now queued beside the other process, and she must still be a member |
| `a_bare_motion_jpeg` gives its photo XMP that names a container | Accepted | The old sample's XMP listed nothing, so it was the very video that must now be refused. A photo with an unlisted twin of its own size is refused too |
| `nor_is_one_whose_frames_have_xmp` and `a_glob_posts_no_folders_name` | Stricter | One gains a case. The other requires the error, and that nothing is posted |
| `a_raid_of_any_size_buries_no_applicant` has a second applicant, who retracts | Stricter | The floods and the wait are the same, and exactly the right applicant must be listed |
| `a_restored_relay_gets_the_ban_and_its_key` is an expected failure again, and the new `a_steward_who_runs_through_a_restore` is gone | Accepted | [Their fix was undone](bugs/lost-key-waits-for-a-steward.md), and the bug is listed again |
| `changing_sides.rs` and `moved_addresses.rs` share their set-up | As strict | The old plots, times and assertions are the same |
| The story `app/command-eats-a-mention` waits 20 s, not 3 | As strict | The short wait only sped up an expected failure. Its control always had 20 s |
| `renamed_on_one_device` asserts its old expected failure, and has a new one | Stricter | It gains a third device and a change back |
| `offline-forget-unlists-for-good` asks only the laptop for rounds again | Stricter | That is its first form |
| `events_pass_through_import`, `an_import_reaches_every_process`, `one_address_leaves_a_quarter` and `markup.spec.ts` | Stricter | They only add cases |
| Under load, `prompt_read` and `recovery` excuse a read that reports a loss, once six relays were wiped in one outage | **Weaker, so mended** | Such a loss can be real, so some excuse is right. At first a command's read could have any other warning too, such as a timeout, and no self-test covered it. See below |
| `no_answer_is_sure_until_relays_that_were_all_wiped` lets a silent channel read as lost | **Weaker, so mended** | It had required exit code 0, and then tolerated [`silent-channel-is-called-lost`](bugs/silent-channel-is-called-lost.md) with no mark. See below |
| `what_was_read_while_the_relays_ran_on_temporary_folders` and `a_backup_of_a_busy_relay` require exit code 4 | Stricter | They had accepted exit code 0 without a saved post. The posts are compared as before |
| A stock front in `blackbox/front.py` no longer calls its software `folkmoot` | As strict | No stock relay does. The client uses that name only to tell whether a relay may hold files |

## Changes that came with the last fixes

An independent review read every change to an existing test, checker or scenario after 7b095218. It judged from the diffs, and ran nothing.
Tests of open bugs that only lost their mark, and those that only gained cases or share their set-up, are not listed.

| Change | Verdict | Reason |
| --- | --- | --- |
| Under load, a reported loss is excused only if all the relays of one list lost their disks in one outage, and it is the read's only doubt | Stricter, but for two cases | Seven relays, or a timeout beside the loss, now fail, and self-tests show both. Restored disks and the list after a move count too, since reads must report those losses |
| `delivery` excuses a sender who crosses a partition only if no reliable relay had acknowledged her message | Stricter | It went by the third OK. The doctored test delays the later OKs by 1 s, so its old case crosses 1 s later, and a new case crosses after the first |
| Under load, `silence` counts a readmission from its signing, on its signer's device | Narrower, accepted | That device holds the readmission before a slow proxy lets it out. Others are judged as before, and self-tests show both limits |
| Under load, `no_hang` leaves the machine's busy seconds out of a command's 75 s | **Weaker on a starved machine** | It was changed after three seeds failed. The other deadlines are not judged then either, and such a seed does not count. Only those seconds are left out, and a seed without any is judged as before |
| `the_owners_newest_appointments_count_until` requires that older and equally new appointments do not count, where it had required that of newer ones | As strict | The old assertion was [the bug](bugs/restored-relay-ignores-appointments.md). Removed staff can still replay nothing, and a new test requires that newer ones count |
| `no_answer_is_sure_until_relays_that_were_all_wiped` requires exit code 0 of a channel that is made after the wipe, and the silent one has an expected failure of its own | Stricter | The false alarm is now marked. The wipe comes 1.1 s later, since stores are dated by the second, so that it shows every time |
| `old_close_new_answer` plays the old device's post, and no longer looks for a closing in the short form | Stricter | It had demanded one particular fix. It now asserts what the member sees, and the case with requests off is still expected to fail |
| `an_old_post_has_the_reactions_that_lie_under` and `a_member_gives_restored_relays_the_bans` are plain assertions | Stricter | The first must hold at its first read. The second also plays one, eight and stock relays, and 16 bans. What is left of each has its own expected failure |
| Under load, `shares_hold` counts a banned raider as a raider on a relay that was rolled back to before his key was replaced | Narrower, accepted | It was added after seed 14021 failed. That relay cannot know of the replacement, and a replaced key is documented to count for 15 s. The raider's limit still applies, and self-tests show both sides |
| Under load, `message_kept` owes a last read only the copies that were stored before it was asked | Narrower, accepted | It was changed after seed 14032 failed. Every relay had been wiped, and a member stored the post again 50 s after the read. Self-tests show both sides |
| `scripts/open-scenarios.txt` lists three latency limits of `tidewater`, and the new `rift-busy` | Accepted | They are the expected failures of `peak-is-late` and `chat-is-late-in-a-rift`. No promise of `tidewater` is excused, and `rift` has no excuse. But those limits can now be missed by any amount |
| The new `nor_does_one_whose_sending_never_reached_the_disk` stops its sender once she is not busy | Stricter | It had given her 20 s, and so missed that short commands never sent the post |

## Changes after 22b7cd8f

A model that wrote none of these changes judged them from the diffs, and ran the tests that it mended. It also read the tests that a leave's new rotation could have changed.
Most tests that only lost their mark or gained cases are not listed. No checker, scenario or limit changed.

| Change | Verdict | Reason |
| --- | --- | --- |
| A leave now changes the key at once, under `someone_who_has_left_fetches_no_later_posts` | **Weaker, so mended** | She could no longer open the later posts, whatever her client fetched. Both keys now change just before her leave, and the test requires that none changes after it |
| The same under `someone_who_left_cannot_talk_on`, `a_leavers_ordinary_messages`, and two tests of `late_reading` | **Weaker, so mended** | They no longer met a leaver whose key is still in use, as in a large community. Each now plays both cases |
| `someone_who_has_left_reads_no_later_public_posts` is a plain assertion | Stricter | What is left of `leaver-reads-on` is expected to fail in `hostile::leavers` |
| The pause of 13 s in `hostile::overtaking` is a plain assertion, with 16 and 20 s | Stricter | The expected failure is now that pause followed by answers that take 3 s |
| `a_post_is_called_lost_if_the_two_relays` is a plain assertion, and its mark moves to a third relay that came back unrefilled | Stricter | It also requires that the gap covers the lost post and not the kept one, after a wipe too |
| `former_relays_are_read_while` requires the post and exit code 4 | Stricter | It had accepted any exit code |
| The relays of `hostile` tell their outages | As strict | Ours do, and those without feeds tell none. The seeded simulator's relays tell none either, so it does not test the new rule |
| The proxy of `e2e::slow_line` goes on listening when its relay is down | As strict | The old test stops no relay |
| `an_old_post_that_its_sender_offers_again` dates its envelope as the post | As strict | A sender offers the envelope as it was. It is still expected to fail |
| `a_process_does_not_load_a_decision` is removed with the fix that it tested | **Weaker, so mended** | The new fix has stricter tests in `hostile::old_decisions`, but they play the runtime's part. `a_process_starts_with_the_work` now requires that the store hands over the other process's work |
| `posts_that_are_saved_before` is expected to fail | Accepted | Its fix was [undone](bugs/slow-mode-overtakes-two-posts.md), since it caused a worse bug, which a new test guards against. The story and the condition are the same, and the bug has its row |
| `a_command_beside_the_app_publishes_no_hand_over` is a plain assertion | Stricter | Its second process is set up as the runtime now does it |
| `backup_misses_a_pending_join` waits for both communities, and `damaged_copy_of_a_conversations_file` is a plain assertion | Stricter | The first also requires that a new device can post there. The second damages the copy again, so `servers copy` must still mend it |
| `move_onto_a_damaged_store` requires the refusal, and that a sound store passes | Stricter | Its second half no longer shows that a relay tells of damage unasked, since the owner now always asks |

## Changes after b10d2e8d

A model that wrote none of these changes judged them from the diffs, and ran nothing. The first is from 550aefd1.

| Change | Verdict | Reason |
| --- | --- | --- |
| `mentions.spec.ts` chooses Ana by name | As strict | It chose the option that was not Anabel, and failed once while the list for `@A` still showed Ada too. No assertion changed |
| `simulate::followers_are_shown_what_only_liars_had_saved` is replaced by `hostile::silent_losses::a_follower_is_shown_what_only_liars_had_saved` | As strict | It played one seed, which any change to the client could turn. The new one plays that seed's cause on both kinds of relay, with a control, and is still expected to fail |
| `an_old_post_that_its_sender_offers_again` has a real sender with a post at risk, and is a plain assertion | Accepted, at a cost | It published the envelope by hand, which no fix in the sender can stop. Readers still take such an envelope for a refill, as from a sender on 0fc936e, and no test shows that now. The README says so |
| `a_loss_outlasts_the_relay` signs the one more list that a removal now does, and is a plain assertion | Stricter | It gains a refilled control. It plays the runtime's part, which its namesake in `e2e::moved_history` tests. What is left is expected to fail as `newest-backup-is-down` |
| `a_conversations_large_file` is a plain assertion, and repeats its command until that no longer warns | **Weaker in its bound** | The expected failure asked for that within three commands. It now has eight, since a busy machine slows the line. `servers copy` no longer helps it, and so is no longer tried on that line |
| `a_former_members_first_page_is_whole` is a plain assertion | Stricter | The same two conditions, and also after five rotations |
| `a_command_beside_the_app_sends_nothing_past_a_removal` is a plain assertion | Stricter | The story and the condition are the same |
| `nor_one_that_another_device_has_deleted` is a plain assertion | Stricter | The same |
| `fast_pick_blocks_its_drop` is a plain assertion | Stricter | The same |
| Two processes of one home in `hostile` see each other's staff work once a second | As strict | The runtime does so, which `queued_work::posts_wait_for_a_rotation` tests. No check or limit changes |
| `a_false_receipt_retires_no_server` gives its lie an empty list of stores | As strict | Such a receipt always counts, so the lie is as strong. It is still expected to fail |
| `members_pick_roles_that_let_them_post` tries to cancel a pick | Stricter | It adds an assertion, and removes nothing |
| The disk stories' shim can stall a thread, and the app stories' stage counts unread mentions | As strict | The stall is off unless a story asks for it, and only a new story reads the count |

## Changes that came with the redesigns

A model that wrote none of these changes read every change to an existing test, checker or story after a0c9632e. It played the cases marked *seen* on real processes of both versions, and judged the rest by reading.
Tests that only lost their mark, gained cases or followed a new signature are not listed. No scenario, no limit of the lab and no seed changed.

| Change | Verdict | Reason |
| --- | --- | --- |
| `relays_that_come_back_empty_are_refilled` waits for a tally after each wipe | **Weaker** | Its timing was changed after it failed, and that hides [a false loss](#what-the-weaker-tests-hide). To let choices come back resealed, and leave out the markers of requests, follows the design |
| `what_only_two_restored_relays_had_saved_reads_as_lost` expects exit code 4 and "gone" when the third relay was up | **Weaker** | That half was the control, in which nothing is lost. It now requires the false loss |
| `a_folder_that_was_moved_to_another_disk` and `two_restored_relays` in `lost_posts` require a loss, where they required none | **Weaker** | The same. They do bound it, and show that an acceptance ends it. The old assertion is kept only for a moved folder before the switch of format |
| `late_writes` leaves `Lost` and `Replaced` out of the gaps that must end | **Weaker** | It was changed after it failed. Its subject, the page's own gap, must still end. But every envelope is given back, so this is the false loss again, and a `Lost` of any length passes |
| `what_was_read_while_the_relays_ran_on_temporary_folders` expects exit code 4 until the owner accepts | Stricter | Here posts really went with the temporary folder, and the old test took a whole answer without them |
| `a_private_channel_that_nobody_could_refill` allows other gaps beside the loss, and `wiped_conversation_passes_for_whole` wants no warning on a device that stayed online | As strict | A loss is still required in exactly the same cases |
| `an_old_post_that_its_sender_offers_again` counts one post fewer at risk | Accepted | The loss must still be told. Nothing asserts that the post was delivered, and not just dropped from the count |
| `moved_addresses` removes repeats before it compares what was shown | **Weaker in its bound** | It was changed after it failed, from one copy to any number, of which at most one is live. The store shows an id once, so no member sees a repeat. The cause that is given explains two copies, so require at most two |
| The simulator's members resume a post that is held as "may have been sent before" | **Weaker** | It was changed after compound seeds 14, 88 and 171 failed `sends_complete`. It hides [a post that now waits](#what-the-weaker-tests-hide), and any number of such holds pass |
| `hostile::moot::shown` leaves out marked posts, and the black box leaves out those marked `removalPending` or `unsynced` | **Weaker where a post must not be shown** | It is stricter where one must be. But a post that is stored and listed with a mark now passes every "is not shown", and `silence` too. Such assertions should include marked posts |
| `overtaking` expects a post that meets a waiting ban to be marked, where it was held | **Weaker** | No test asks what becomes of it once the ban counts. [It stays](#what-the-weaker-tests-hide). That a made-up ban now folds a member's posts is the design's cost |
| `hostile::order` compares the order on a screen, and no longer that of dates | **Weaker** | The old assertions are not kept for a community that has not switched, where [they no longer hold](#what-the-weaker-tests-hide) |
| `old_device_misses_conversations` is deleted, and so is the expected failure of `old_close_new_answer` | **Weaker** | The fix went with its test, also before the switch of format, when such devices still run |
| `newcomers` no longer has a greeter sign the admission, and expects posts to wait when the signer may rotate | **Weaker beside an earlier release** | It is stricter for this one. The old control, in which a steward is 8 s late and the newcomer misses nothing, is gone with the 15 s wait |
| `commands_share_a_home` suspends its steward with SIGTSTP, not SIGSTOP | **Weaker** | A frozen steward used to stop no command, and now fails every one after 10 s. `one_owner` requires that it is named, and `suspended-process` says so. Only a guest that can take the home over would restore it |
| `a_relay_that_refuses_old_dates` allows up to 21 new envelopes after the switch, where it allowed one | Accepted, at a cost | The old bound is kept before the switch. A lying relay now gets a reset signed for each wipe. That is capped at 12 a day, which the test's ten wipes do not reach |
| The expected failure of `full-disk-resends-a-saved-post` is replaced by a test of a disk that takes no writes | **Weaker** | The new test is sound, but the rolled-back disk is still an open bug and has lost its test. Put that line back |
| Eleven tests in `wishes` resume held work before their last assertion | Accepted, at a cost | They also require the hold. With true clocks that work used to be done unasked, and now waits for the member |
| Work that is already done ends and is not set aside, and a copied or moved home holds its work | As strict | The same outcomes are required. A moved home's work must now be done exactly once, after a resume |
| `the_later_edit_wins_between_two_fast_clocks` is replaced by `wishes::offline_edit_loses_to_a_fast_clock` | As strict | No store could have passed the old one. The later edit wins once it is resumed |
| The tests of two processes on one disk, in `old_decisions`, `wishes`, `queued_work` and the store, give the work to one client or are deleted | As strict | There is one client now. `e2e::one_owner` plays the order of posts and a queued ban with real processes, and no post may slip past a removal any more |
| `old_program_takes_the_outbox` is deleted | Accepted | Earlier releases cannot open an upgraded home (*seen* with a0c9632e). No test shows that |
| The tests of resending in `slow_mode` and of turns in the store are deleted, and `late_copies` expects a mark | Accepted, at a cost | Their successors require one envelope for each post, none hidden, and two of a burst of 20 unmarked. Readers need no longer agree on which |
| `slow_mode_agrees` wants every saved post | Stricter on losses | But no check under load looks at the marks, so a reader that marks all or none passes |
| Three cases in `restrictions` expect honest posts to be shown plainly, and a backdated request in `direct` is listed as unverified | Accepted | The first also require no mark. The request's text is still withheld |
| `a_crowd_of_requests`, `a_gap_in_the_mentions` and `a_channel_that_was_silent` assert what happens, where they had an expected failure | Accepted | Each requires that the reader is told. The request, the mentions and the whole read come no sooner than before |
| `a_first_follow_that_no_relay_answers` plays the next follow | Stricter, but for one case | It requires a gap, and no old post as news. Under a true clock it no longer requires that there is a mark |
| Twelve leaves take four rotations, not three, and a page that reaches the present takes one more fetch | Accepted | Both counts are exact, and are the price of a fix |
| `refills` and `relays` leave announcements out of their counts | As strict | Announcements are new, and the counts are the same |
| The tests of damaged pages, edited text, passphrases, hidden posts' files and a leaver's channels | Stricter | They want the post back, the text gone or the exact answer, where an error or any warning passed |
| `watched-channel-stays-unread` is replaced, and `threads.spec.ts` counts two mentions | As strict | The old test asserted a fault. Watching a live channel must still clear it, and a reply now mentions the thread's author |
| `void-ban-reported` tries more leads, the stored stories' shim fakes two more files' inodes, and the lab vouches for relays that it fills | As strict | They set the scene, and no assertion changed |
| The new `queue_at_random` excuses a cancelled edit that a backup brought back, and the new `a_channel_is_not_queued_twice` waits until its channel is saved | Accepted | The first needs both the cancelling and a reported refusal. The second asserts the same |
| The new `a_loss_outlasts_a_relay_that_is_dropped_as_soon_as_it_is_restored` sleeps for 2 s | **Avoids an open bug** | By its author's count, without the pause `relays set` exits with 1 in 7 of 12 runs, and then takes `--anyway`. That has no row and no expected failure |

### What the weaker tests hide

In each case a0c9632e did better. The first table is as of that review, and the second as of 12bd8629.

| Regression | Steps | a0c9632e | Now | What would restore it |
| --- | --- | --- | --- | --- |
| A false loss (*seen*), listed as `whole-history-is-called-lost` | Post. Then move the only relay's folder with `cp -a`, or restore two of three relays from backups while the third stays up, or wipe three in turn 12 s apart beside a steward. Read on a new device | Exit code 0, with every post | Every post, "are gone" and exit code 4. After the move, 50 s of a steward did not end it | `verdict::judge` calls all untallied time lost. It would have to believe a backup's date, a relay that stayed up and a finished refill again, and a moved folder needs a sign of its own. Until then, keep the three old assertions as expected failures |
| A banned member's post stays | A ban arrives before its past, its target posts, and the past arrives | Held, and never stored, unless the search for the past had failed | Stored with `removalPending`, for good. Pages, searches and `moot read` have it, and a new device hides it | When `Reader::judge` finds a marked post silenced, it tells the store nothing, and `Archive::keep` can only lift a mark. Pass the verdict on, and require in `overtaking` that the post goes |
| A post waits for its author | A client crashes before it has stored a post's sealing, and it would now reach members who have joined since | Sent, if no copy was found | Held until `moot outbox --resume`, so an unattended bot never sends it | Send it when a whole look finds no copy (`NEW_READERS` in `queue/judge.rs`). Or list it, write the excuse into `sends_complete`, and bound the simulator's resumes |
| An answer precedes its question, listed as `order-without-date` | Clocks are 2 to 5 s apart, in a community that has not switched or in the API's pages | In order | Out of order | Keep the sender's wait until the switch, and play the old assertions on `Moot::before_the_switch` |
| A device on 0fc936e misses conversations | Begin one on an upgraded device, before the switch | Listed on both | The old device's `dms` is empty, with exit code 0 | Send the short opening until the switch, or list it |
| A newcomer misses posts | A greeter on an earlier release admits her without history, and someone posts before the rotation | Senders waited 15 s | She never gets the post | Keep the wait until the switch, or list it |

| Regression | Restored? | Test |
| --- | --- | --- |
| A false loss after a folder is moved | Yes, on one machine. On another it takes `moot relay moved` | `notes::tests::a_whole_folder_keeps_its_name`, `e2e::operating::a_folder_from_another_machine` |
| A false loss after three wipes 12 s apart | Yes | `false_losses::relays_that_are_wiped_in_turn`. `relays_that_come_back_empty_are_refilled` still waits for a tally, and `late_writes` still excuses any `Lost` |
| A false loss after two of three are restored | No, and [it cannot be](bugs-said-to-have-no-fix-a-third-time.md#other-arguments). The old assertion required a guess | |
| A banned member's post stays | Yes. If the program restarts while the ban waits, the post is judged by its date, as history is | `overtaking` requires the last verdict, and `store::tests::marked` that the post goes |
| A post waits for its author | Yes | `waited_work::a_post_and_a_deletion_go_after_a_crash`. The simulator resumes nothing |
| An answer precedes its question | Before the switch, yes. After it, not in the API's pages | `order::before_the_switch_the_dates_alone` |
| A device on 0fc936e misses conversations | No. It is an upgrade step | None |
| A newcomer misses posts | No. It is an upgrade step | None. The new test of a greeter before the switch runs this release, and passed before too |

The rolled-back disk has its test again, and [the two browser waits](#three-browser-tests-that-wait-longer) are out. The other weaker tests are as they were:
the repeats in `moved_addresses`, the marked posts that `shown` leaves out, SIGTSTP in `commands_share_a_home`, and the pause of 2 s.

### The rows that left the README

Of the 46 rows that went, 41 have a test that asserts the whole fix. These do not:

| Row | Test |
| --- | --- |
| `old-close-new-answer` | None, and it is not fixed. It can happen until the community switches its format |
| `dated-list-stalls-older-programs` | None. The code that dated a list is gone |
| `chat-overtakes-a-ban`, `ban-without-a-past-holds-nothing` | They assert only that the post is not shown unmarked. It is stored, and stays after the ban counts |
| `gaps-in-reactions-and-mentions` | The mentions are as late as before. The test asserts a status field, which the web app does not show |

`newcomer-misses-posts-before-her-rotation` is tested only with staff on this release, and `command-eats-a-mention` is fixed only for a bot that calls `news`.

Eleven rows that stay have lost their expected failure, and only the first says that no test shows it: `full-disk-resends-a-saved-post`, `long-loss-outlasts-a-restore`, `leaver-reads-on`,
`restored-public-channel-passes-for-whole`, `majority-restored-while-the-third-was-down`, `slow-clock-post-missed`, `order-without-date`, `renamed-on-one-device`, `raid-buries-an-applicant`,
`dm-under-mentions` and `unanswered-request-after-a-wipe`. The last one's test wipes three of eight relays, and would need five to show what is left.

### Promises that were narrowed

| Where | Change |
| --- | --- |
| `blackbox/PROMISES.md`, 89 | All readers of a slow channel were shown the same posts. Now none is hidden, and readers may differ on the marks |
| The threat model, "Doubt folds a post" | An altered client can post at any rate in slow mode, and its excess is only folded. A moderator's made-up ban folds her target's posts and holds back the target's edits until she is demoted |
| The threat model, "A whole read has every saved message" | The promise is newly stated, and two of its limits are new: a false tally can leave a message out, and staff can make reads incomplete with a message that never was |
| The threat model, on what relays see | Markers let a relay link one member's requests to join, to leave and for roles |
| Unchanged, but no longer true as written | `sends_complete` in `docs/security/promises.md` has no excuse for a held post. In `blackbox/PROMISES.md`, 25 does not hold beside a frozen process, 28 ("the later one wins") needs a resume for a held edit, and 41 says that slow mode is enforced |

### Three browser tests that wait longer

Each of these failed once on a busy machine, and was changed afterwards. No assertion changed. A model that did not write the changes judged them by reading.
The two weaker ones break the rule against retiming a test: fix both races, and take the waits out again.

| Change | Verdict | Reason |
| --- | --- | --- |
| `interrupted.spec` waits for the second post before it points at the first | As strict | The post moved the row from under the pointer |
| `threads.spec` waits for the thread's first post before replying | **Weaker** | It steps round `quick-reply-mentions-nobody`, which no test shows now |
| `devices.spec` waits until a relay has the list before restoring | **Weaker** | It steps round `quick-restore-says-not-a-member`, which no test shows now. Its wait is a `restore` on the first device, which also forces another round there |

## Changes after 6cceb3f4

A model that wrote none of these changes read every change to an existing test, harness, checker or story up to 12bd8629, and ran nothing.
Tests that only gained cases or followed a new signature are not listed. No existing scenario, limit or seed changed, and one test was deleted.

| Change | Verdict | Reason |
| --- | --- | --- |
| In `hostile` the owner confirms when she is asked | Follows a changed promise, and **weaker in its bound** | It does so once any one relay has ever lost data. So a needless question after a minority's wipe now passes in every older test. `going_on::nor_is_one_whose_relays_were_only_off` alone guards against that, on eight relays. It should take a majority |
| Under load she confirms after `all-wiped` | Follows a changed promise | A question before that calamity still fails. Any after it passes |
| Eleven tests in `e2e` give `relays go-on` after most relays lose data | Follows a changed promise | No assertion changed. Two were changed after they failed, and the hold is right in both: she was away while most relays were emptied. But `a_loss_outlasts_a_relay_that_is_dropped_as_soon_as_it_is_restored` now has her vouch first, so it no longer plays a drop that comes before that |
| `a_backup_of_a_busy_relay` and `a_channel_whose_name` give it in place of a steward and a wait | Stricter | The member's next command must succeed |
| `a_private_channel_that_was_spread_between_two_replacements` is a plain assertion, and waits for a tally between them | **Weaker** | The expected failure turned because its story changed. Two replacements within 30 s still read as lost, as the README says, and no test shows that now. Keep that case as an expected failure in `hostile`, where time is exact |
| `a_former_members_keys_open_no_later_trace` is replaced, and requires that posts add no trace | Follows a changed promise, and **loses an expected failure** | It posts twice, with restarts, and with the owner away too. What is left of `private-traces` has no test. Nor is it asserted there that a silent member leaves the same traces |
| Three more tests in `traces` delete standing traces, or flood their address | As strict | The standing trace would otherwise mark the page in both branches. The one that required no trace under the old key now requires no new one |
| `an_older_programs_message_marks_no_page_if_its_rotator_is_purged_or_older_too` is deleted | Accepted | It held only expected failures, for a program without attestations in a community that was founded with them. 8d005a7 has none and refuses the checksum of 0cd9c06, which has both. So it takes a link that no release writes |
| In an older community an acceptance ends the doubt about a made-up rotation, where a purge did | Follows a changed promise | It requires the mark after the purge, and none after the acceptance, also for a later forgery. The price is a switch of format and one more command |
| `new_message_after_a_move_is_never_listed` expects the post to be held, and asks for it | Follows a changed promise | The old assertion stands after that. The price is that a new device holds even a known peer's post until an earlier device returns |
| `a_move_carries_the_blocks` requires that the blocked sender is not listed, where it hoped for `Blocked` | As strict | It also requires that no post is received |
| `queue_at_random` counts held work that has vanished as cancelled | Accepted, but wider than its reason | It was changed after the new seed 215 failed, and the model was wrong: an edit does cancel the held ones before it. The line takes any kind of work, though, and should take only edits and reactions. The device must still report the refusal |
| `queue_at_random` has a sixth episode, and allows a post to be held only in a copied home or after a leave | Stricter | The first five draw the same numbers |
| `read_at_random` gives its made-up old archive each post's first text | As strict | It was changed after seed 2 failed. The old copying made a blank post that 0.1.0 could not have written, and a new test plays that order. The judge's condition is the same |
| The simulator resumes no held post, and gives `Restore` for `Unban` | Stricter | The second signs the same event as before |
| Expected failures are plain assertions in `lost_stores`, `silent_losses`, `successions`, `unattested`, `e2e::direct`, `moved_files`, `moved_history`, `operating`, `runtime/tests/files.rs` and the story `mention-of-an-unreadable-post` | Stricter | The stories are the same or longer. `a_false_receipt` and `keyless_steward` now post files with notes, so no test shows what is left for earlier files |
| `the_latest_reset_counts` undoes by entry | Follows a changed promise | It also requires that an undo of the signer leaves the reset |
| `overtaking` requires the post's last verdict | Stricter | |
| `at_rest::assert_encrypted` allows SQLite's header in `state.db` | As strict | That file must have no schema, and the other words must still be in no file |
| `scripts/roll-back` deletes the relay's notes, and harnesses give each relay its own | As strict | The tests of silent rollbacks still play one. The browser tests' relays have no home, and so no notes |
| The simulated relay's copies tell their past | As strict | Ours does |
| The lab's members start with their keys | A changed workload | They had a log and no keys. A start costs less, so times from before and after 5c8ecef8 do not compare |
| Under load, seeds from 14000 on add notifications | A changed workload | That includes 14021 and 14032, which [had failed](#changes-that-came-with-the-last-fixes-1). No test in CI plays them |
| The black box passes over file notes | **Weaker for the new envelope** | It tells them by their shape, and then does not open them. So no check of messages asks whether a note is under a key that the banned hold |
| `prompt_mention` and `mention_kept` take only posts in one channel, and hand-made publishers pass over notices | As strict | No other post had mentions before |
| `threads.spec` and `devices.spec` lose their waits | Stricter | Each race now has tests of its own |
| `actOn` points again for up to 60 s, and `holders` scans again | As strict | The click is still made once. A scan that met a deleted file used to skip it |
| `inspect` runs axe in the page, a photo crosses as a string, and the bot listens before its worker starts | As strict | The same rules and bytes. The app has no frames from other origins |
| `site.ts` ignores Firefox's "CORS request did not succeed" | As strict | Firefox says that of a relay that is down, and has other words for a missing header |
| Two tests name their `unlogged` files as the relay does, and `nips` expects `push` | As strict | Other names are now strays |

### The rows that left the README in fe2262d3

Each was compared with its test, and the doubtful ones with the code. All have a test of their fix, or are [assumptions that hold](bugs-said-to-have-no-fix-a-third-time.md), except these.
Many of the new tests were never run without their fixes.

| Row | What is left |
| --- | --- |
| `emptied-relays-answer-is-final` | Nothing was fixed, and [its argument fails](bugs-said-to-have-no-fix-a-third-time.md#those-that-fail) in two of its three cases |
| `move-drops-private-files`, `keyless-steward-refills-no-files` | Fixed only for files that are posted from now on |
| `stale-owner-vouches`, `damaged-log-drops-queued-posts` | Narrowed, to 30 s and to half a second |
| `offline-reactions-go-by-dates` | It still does if the relays do not answer its search in 60 s (`working.rs`). No test plays a conversation |
| `full-disk-resends-a-saved-post` | The search passes over a key that has not come within 10 s, and the post then counts as checked (`queue/reading.rs`) |
| `old-greeter-newcomer-misses-posts`, `old-device-misses-conversations`, `old-close-new-answer` | Not fixed, and no test. The changelog has their upgrade steps |
| `search-lacks-the-newest-post` | Fixed, with no test. `Community::unsearched` does not count the last seconds, so only a search that fetches gains |
| `erased-text-outlasts-a-kill` | No test shows that the log is emptied sooner |
| `join-is-run-again` | No test for `use`, `recover`, `relays retire` or `relays rescue` |
| `gaps-in-reactions-and-mentions` | The mentions are as late as before. The app says so, which its test shows with a rewritten push |

### What became of the weaker ones

Nobody but their author has read these yet.

| Test | Now |
| --- | --- |
| The simulated owner's confirmation | It takes a majority's loss |
| Two quick replacements | An expected failure: `false_losses::two_relays_that_are_replaced_in_turn_have_lost_nothing` |
| `private-traces` | An expected failure: `traces::nor_do_they_beside_a_relay_that_expires_chat` |
| File notes in the black box | `no_stale_key` judges those of posts |

Two promises changed with their tests. The relay's `notes::tests` no longer require that a copied or moved folder keeps its name without `relay moved`, and require that an old one never does.
`false_losses` required a whole read after the only tallier's purge, and now requires a loss until the owner accepts it.

## Changes after 8b068410

These verdicts, up to afcb34e7, were found by a model that did not write the changes. It read them and ran nothing. They include the table above.

### Weaker

| Change | What gets past it | The smallest fix |
| --- | --- | --- |
| Restarts in `hostile` drop positions and marks unless `RESUME=1` | The tests play what they did, but users now start the other way. Only `stored_positions`, `open_app` and `checkpoints::meanwhile` resume. The one wide run with positions came before staff resumed | Run these with `RESUME=1` too: `buried_bans`, `junk`, `request_floods`, `eclipse`, `stale_keys`, `hidden_pasts`, `witnesses`, `going_on`, `restored_relays`, `lost_stores`, `emptied_pages`, `unattested`, `backdating`, `orphans`, `uncited`, `wrong_clocks`, `old_decisions`, `successions`, `whole_moves`, `wholeness`, `queue_at_random` and `unread` |
| [Junk behind a stored position](an-open-app-on-the-wire.md#junk-behind-a-stored-position) was fixed with no test | `stranger_floods` reaches it only on a slow machine | Stop its returner once she has a position, or flood the rotations in `stored_positions` |
| `is_behind_a_failed_removal`, added after a seed failed | The reason that it matches is that of every hold. A ban that was queued and then saved counts as failed, and for the rest of the run. So after one such ban, any held post of that device escapes `sends_complete` and `prompt_send`. It has no self-test | Delete it. Resume a post whose reason in the queue begins "a kick or ban that you gave", as the simulator does |
| A returner's first send is timed apart | That is intended. But no scenario limits `first_send_p99_ms`, so 20 that limit latency, Tidewater among them, have lost those messages. They must still be delivered | Limit it in each scenario with `then_send` |
| `start_unread` in Tidewater, `steady` and seven more | An easier workload, chosen after the run without it had run out of memory. The marks are made up, so no member who is online at the start pays for finding hers. It is a fair picture of a peak's second minute, and members used to keep no marks at all. `all-read` plays the other start with 3,000 connected, not 10,000 | Say so beside each figure in `docs/performance.md`, with the failure. Only the lab's own pages mention it |
| The relay's `notes::tests` | A narrower promise, as stated above. The cases of a kill and of `chmod` went too, and are not mentioned | Put them back, or list them as renaming the store |
| `long_logs::a_whole_join` went from 1.1 to 1.25 times the line's time after it failed | A new test of speed, on a virtual clock. It measured 1.145, or 87% of the line, and now allows 80% | 1.2 |

### The checker, on a checkpoint

**Nothing is excused for a device that never began from one,** but for messages of a misled sender, as the promises say. Every exception needs a reliance, and one without a warrant breaks `authority`.
Exception 1 goes by the scenario's list of liars, never by the client's word. These gaps remain.

| Gap | The smallest fix |
| --- | --- |
| With an honest voucher, a spoiled checkpoint excuses any hold, of any length, from `convergence`. It excuses `adoption` and `sends_complete` even if she was not held, and the promises do not name the last. An honest moderator who races the base is enough to spoil it | Excuse only a device that was held, and only for as long as the whole log takes. Name `sends_complete` in exception 3 |
| With an honest voucher, timeouts, removed posts, pins, calls and refusals from before the base are not compared, even if in force. Nor are private epochs. Exception 2 says "the whole fold" | Say so there, or leave out only those that have lapsed |
| Nothing requires that she ever verifies. One who never does is excused to the end, and names nobody | In `simulate`, whose logs are short, require that each running newcomer has verified by the end |
| A voucher counts as warranted though he has long been demoted, so taking a removed liar's word is excused in full | In `was_warranted`, treat a firmly saved demotion like a later warrant |
| At afcb34e7 no doctored tape tests any of this, and `checker.md` does not describe it | One tape for each exception, with and without a reliance |

### The rest

| Change | Verdict | Reason |
| --- | --- | --- |
| The simulator's `send_in_spite_of_a_failed_removal` | Accepted | It lifts one named hold, and the post must still be saved. It would also lift that hold if no ban had failed, which only `waited_work` tests |
| The lab's homes come with a saved fold and marks of progress. Those last online in one epoch share one choice of earlier keys, and those who share nothing copy one store | Accepted, at a cost | Real homes have all that, but no two have the same keys. `lab.md` still describes a chance for each member. Figures cannot be compared with earlier ones |
| Unshared members run the app, and cover each step. The warm-up is longer | Stricter | The warm-up is not measured |
| The checker's sets of events, heights, `ends_sendable`, folds read later, and every due event for the newest | As strict | The same answers. The sets are tested against plain ones |
| The squatter in `untrue.spec` ignores the icon and fonts | As strict | Any page or script still fails it, and so does its text on screen |
| One more sync in `a_quiet_feed_is_written_at_once` | As strict | A sync of that priority does not hurry the feed, so one that waits for its tick still fails, unless the tick falls in that round trip |
| The tests of checkpoints on real processes first ban 40,000 and 68,000 strangers | As strict | A short log may rightly arrive before its checkpoint |
| A purged member's tallies | Another promise, and a safer one | A loss is required until the owner accepts it, and a second test forbids a needless one |
| The owner confirms only after a majority's loss. File notes are judged. `repeat-is-in-no-tally` must pass. A stored message may take 850 bytes, not 1,250. Three expected failures are added | Stricter | |
| `holes.spec` has 600 posts. The pairing test expects an empty grant. `lookups` has more indexes | Stricter | Each asserts more |
| New words in the browser tests and `undoing`. New records in the fronts, recorders and `nips` | As strict | Copies are judged and lied about as events are |

### What became of these

Nobody but their author has read these changes yet.

| Item | Now |
| --- | --- |
| `is_behind_a_failed_removal` | Deleted. An app under load resumes what is held for that one reason, and no hold is excused. The self-test and seed 13000 pass, but nothing is known to have played the resume |
| `start_unread` and the shared earlier keys | Stated in `lab.md` and `docs/performance.md`. The workload is **still easier** |
| The checker on a checkpoint | The promises and `checker.md` now state the first four gaps. **None of the four is closed** |
| The relay's `notes::tests` | **Still weaker.** Since 0da7a9be they no longer require that a folder keeps its name after a kill (no `stopped` file, and hard links made to its files), or after `chmod -R` and a new file beside it |
| `long_logs::a_whole_join` | **Still 1.25.** The 1.145 was measured before later changes to a join, and was not measured again |
| Restarts with `RESUME=1`, a test of junk behind a position, and a limit on `first_send_p99_ms` | Not done with these |

Three tests were changed against races.

| Change | Verdict | Reason |
| --- | --- | --- |
| `lanes.rs` waits for its gauge | As strict | The same count |
| `storage.spec` damages the saved fold only if there is one, and has three times as long | **Slightly weaker** | A round damages nothing if the browser closed while the file was being remade |
| `checkpoints.spec` waits 180 s for the checkpoint, and runs axe last, on a copy of the newcomer's screen | As strict | The rotation may take 120 s, and she verifies unasked after 60 s |
| It lets up to five newcomers come, until one begins from the checkpoint | **Weaker** | In one run she was not shown as unverified. Probably the log came first, which is allowed, but that was not traced |
| It presses "Try again" if the app offers that after verifying | **Weaker: it steps round a fault** | In 6 of 11 runs the earlier post did not come by itself. The app said that messages may be missing, and the button brought the post in all three runs that tried it. `GapNote` fetches once when verifying ends, probably before the earlier keys are there. These runs were on a build without 3b1a8b20. Fix that, and take the press out |

The four gaps of the checker were closed later, each with a doctored tape, and nobody else has read that.

| Change | Verdict | Reason |
| --- | --- | --- |
| A spoiled checkpoint excuses only a device that is held, for 15 s and the log's time at 100 KB/s. Two doctored tests now hold her | Stricter | |
| Timeouts, pins, refusals and removed stretches that are in force are compared | Stricter | Private epochs and edits about one earlier message are in no checkpoint, by design |
| She must verify within 130 s and the paced log's time. `simulate --checkpoints` runs 80 s longer, and is judged at both ends | Stricter | |
| A saved demotion or removal of a voucher counts as a later warrant does | Stricter | |
| `checkpoints.spec` presses no "Try again", and adds a link and a mention | Stricter | |
| It and `e2e::checkpoints` let another newcomer come if one's client says that it has the whole log | **Weaker** than one newcomer | The product allows that, and the simulator's tests require a checkpoint where no race is |

These changed after that check, and nobody else has read them.

| Change | Verdict | Reason |
| --- | --- | --- |
| `a_start_costs_no_more_with_age` allows 2.5 times the cost for ten times the age, and allowed 2 | **Weaker, after it failed** | It measured 2.15 times the pages, after new indexes and a richer past. [The cause was found](a-return-in-few-round-trips.md#the-cost-of-a-start), and the limit is 2 again |
| `hostile::ageing` has a slack of 400 to 5,000 visits and 600 to 4,000 bytes, and had 400 and 100 | **Weaker for staff,** and wider in what it plays | It now has former staff, starts, a return and half an hour at rest |
| `direct.spec` expects "Report" in a menu | As strict | It is a new item |
| `junk_among_the_rotations_of_an_absence…` is new | | It was not run without its fix. `banned_floods_refilled` failed four times of four without it |

These changed when [a return was shortened](a-return-in-few-round-trips.md). Each failed first.

| Change | Verdict | Reason |
| --- | --- | --- |
| `the_key_is_fetched_while_the_packs_are_on_their_way` and `a_private_channel_is_marked_only_if…` also withhold the pieces on her path | As strict | A start now asks for those, so she never had to ask for the piece that they watch |
| `a_refill_copies_no_junk` counts only what Ann wrote until her last post | As strict about junk and posts | Her steward leaves the mark of a comparison at a random time, which now falls within the test |
| `a_page_is_incomplete_if_there_are_too_many_envelope_keys…` expects the message once more if a tally named it, and then waits 600 s and not 400 | As strict in the count, and **weaker in time** for that case | The page then leaves a second gap, whose fetch comes first and puts off the full one by 170 s |
| The pool's test world lets lists of rotations and control events overlap other requests of their priority | **Weaker, by design** | They borrow idle places. Fetches and all other lists are still one at a time, and the total is bounded as before |
| `whichever_request_is_dropped…` has a ban of 5 KB, and expects the sync third | As strict | A small one now comes in the list, which goes before the sync |
| `a_gap_closes_after_a_siege_though_a_fetch…` besieges for 2.5 s first, and did for 2 | As strict | It could not set its scene, since no fetch fell in a turn. Of ten lengths from 1.5 to 3 s, four set it, and the gap closed in all four |

## With the fixes for leaks and losses

| Test | Change | Why |
| --- | --- | --- |
| `going_on::an_owner_who_watched_the_loss_is_not_asked` | Now `…_is_asked_once`: she must be asked, and her word must be enough | [She is always asked](the-owner-is-asked.md#she-is-always-asked) |
| `e2e::gaps::what_was_read_while_the_relays_ran_on_temporary_folders_is_read_again` | The owner gives `relays go-on` a second time | The same |
| `store::tests::lone_work_has_left_the_log_when_it_is_answered_…` | Replaced by `logged_work::work_is_safe_from_a_damaged_log_by_the_time_that_it_is_answered` | It asked for an empty log in one of 200 tries. The new one destroys the log at the moment of the answer, once, and asks for all the work |

## The check of 8d443864 to da75568c

By someone who wrote none of it, and by reading alone. [The attacks](attacks-on-marks-dozing-and-returns.md) were played on real processes.

| Change | Verdict | Reason |
| --- | --- | --- |
| `logged_work::*` in place of `lone_work_has_left_the_log…` | Stricter about work, and **weaker about a new folder** | The old test began with a new folder. These empty its log first, and so miss that [a new community is only in the log](attacks-on-marks-dozing-and-returns.md#found) |
| `checkpoints.spec` lets newcomers come without a limit, and drops a failure if she has since verified | **Weaker** | An assertion that fails slowly is tried again on another newcomer. Only the test's time bounds that. Losing the press on "Try again" is stricter |
| `e2e::checkpoints` takes up to 20 newcomers each time | **Weaker** | A client that seldom used a checkpoint would pass. The count of members is still exact |
| The black box excuses an `unchecked` post from before every relay was wiped | **Weaker,** narrowly | Such a page is still called partial, so no wrong answer is excused |
| Its `firm`, `report_is_private` and `decision_kept` allow for a thief and his appointees | **Weaker,** narrowly | The first applies only to events made without the succession. The others end once the reader has listed it, and never excuse the final read |
| It asks to follow again if the app denies having the community | As strict | The refusal is recorded for a check |
| `a_gap_closes_after_a_siege…` besieges for 2.5 s | The same assertions, but **its timing was changed after it failed** | Only four of ten lengths set its scene, so it will break again. It should besiege until a fetch falls in a turn |
| `whichever_request_is_dropped…` has a ban of 5 KB | As strict for the fetch, and **narrower** | It no longer drops the list that brings a small ban whole, which is now the usual case |
| The pool's world lets urgent lists overlap | **Weaker, by design** | The bound on the total is the old one |
| `a_page_is_incomplete_if_there_are_too_many_envelope_keys…` | Slightly weaker | The count is exact, but is worked out from the client's own gaps |
| `a_refill_copies_no_junk` | As strict about junk and posts | Later envelopes of Ann's are no longer counted |
| `going_on::…_is_asked_once`, and the second `go-on` in `e2e::gaps` | Another promise, and a safer one | She must be asked. `so_is_one_who_was_cut_off…` was an expected failure, and must now pass in four set-ups |
| `only_a_spoiled_checkpoint_excuses_a_late_adoption` expects fewer breaches, and expected none | Accepted | The checker now excuses less, and two cases that it must not excuse are exact |
| `a_burst_a_little_beyond_the_lines…` must pass, on two kinds of line | Stricter | But the model relay's turns changed in the same commit, so the pass rests on the model being true |
| Bans and a rotation may add one round trip, and might add two and four. A start may cost twice as much with age, not 2.5 times. Format 1 is played too. Filters get more odd text. `start_unread` is gone | Stricter | |
| Two tests also withhold the pieces on her path. `idle`, `moves`, `vouching`, `file_notes`, the reports' helpers, the pagers and every `WatchUnread` | As strict | They assert the same |
| The protocol's vectors are in a JSON file | As strict | Each group is still computed and compared, and all 67 long hex values of the old pages are in it |

One more changed after the last review, and nobody else has read it.

| Change | Verdict | Reason |
| --- | --- | --- |
| `checkpoints.spec` asks that a linked earlier post is on screen, and asked that it has the focus | **Weaker, after it failed** | [The fault](bugs/newcomers-first-post-is-not-pushed.md#what-else-that-run-showed) is listed as `early-link-takes-no-focus` |

## Changes after 7224acf9

The second reader was a model that wrote none of them.

| Change | Verdict | Reason |
| --- | --- | --- |
| The lab reuses a thread's last freed blocks | Sound, and as strict | Sizes are rounded up to 16 bytes, so `client_memory_max_mb` can only rise |
| The recorder does not check the signature of what a member sends | Sound, and as strict | Readers check it, so a wrong one breaks `delivery` |
| The recorder guesses no key for an announcement or a bulk copy | Sound, and as strict | It still opens copies under keys that it knows. A message that went first as a copy would break `saved_at_three` |
| `orphans::a_steward_rotates_past_a_ban_only_among_liars` | Stricter | Its expected failure is now asserted, with a further ban due meanwhile. In a new one, the relays tell of no outage |
| `precomputed_cohorts::dealt_keys_outlive_a_ban_only_in_a_wave` is now `a_small_deal_outlives_no_ban_that_its_steward_has` | Stricter | Its expected failure is now asserted. `large_dealt_keys_outlive_a_wave` is the new one |
| The unit test of `signing/pen.rs` does not assert `withheld_until` | Sound, and as strict | The method is gone |
| A page that calls itself whole must hold all that was stored 10 s before | Stricter | `doctored::pages` breaks it on purpose |
| `tidewater` limits a return to 3 s and a first send to 4 s, and `returners` a first send to 3 s. Each line of `scripts/open-scenarios.txt` has a ceiling | Stricter | No other limit or load changed |
| The recorder did not count chat that came on control feeds | **Weaker, and so reverted** | It loosened the limit on downloads. |
| The lab's relays run at real-time priority, and threads of many members have four shares | Accepted as [the lab's gain alone](the-labs-share-of-the-peak.md), to be reported apart | Unshared returners have the same share as unshared readers |
| `slow_readers_do_not_slow_the_relay_while_one_is_quick_or_they_are_few` has its late readers at seven addresses | **Narrower, on purpose** | The old rule was [the bug](bugs/relay-misjudges-its-line.md). `losses_on_readers_own_links_slow_the_relay_only_for_a_short_trial` bounds the wider case |
| `deleting_many` waits until the archive has the posts and deletions. Its bound of 8,000 bytes a deletion grows by 500 for each second that the batch takes | A new test, **changed after it failed in CI** | The race was in the test, which read the archive too early. The product looks for edits once a second |

These have only their authors' word.

| Change | By its author |
| --- | --- |
| The pool's world has `Relay::queue`, and sorts its packets by time. The simulated relay has `takes_any_date`, and the disk stories' shim a fault for reads | All but the sorting are off by default |

### New tests that were not seen to fail without their fix

These are the ones that their pages admit to. Not every other page says that its test was seen to fail.

- `a_panic_of_the_client_fails_all_who_wait_and_it_opens_again` uses the new error, so it was not run on the old code.
- "locking puts all words back in the box" was not seen to fail for sends.
- "a community that keeps crashing the client is left closed, and the others go on" calls what the panic hook calls, so the hook itself is untested.
- `a_list_of_relays_stays_in_the_log_while_the_relays_that_stored_it_are_silent` at first passed without its fix. It now holds back the relays' echo too.

By their authors' word, these were not seen to fail either: the tests of the relay's flags and of its link's model, `three_slow_relays…`, those of an ended lane and of forged copies, of the bound and the order of calls to the driver, `deleting_many`,
`e2e::slow_line`, the switch's black-box step, the passphrase's spec, the check in `layers.rs`, `nor_does_it_go_out_on_one_new_connection`, and the command's tests of a raid, a lost key and a first relay.

These fixes have no test: [the endless page of replies](bugs/reads-give-up-while-data-flows.md), [a wiped relay's answer](bugs/dozer-marks-every-post.md), [asking earlier relays after verifying](bugs/checkpoint-hides-a-move.md), [filling a gap after a drop](bugs/one-drop-freezes-the-marks.md), [two bounds on a refill](bugs/resumed-audit-opens-every-span.md),
[the recorder's time](bugs/recorder-stalls-a-steward.md), and [the question before a mass ban](bugs/raid-ban-takes-role-holders.md).
