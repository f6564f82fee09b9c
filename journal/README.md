# The journal

Each file records one design decision: the problem and how we knew, the options with their numbers, the choice, and our wrong guesses.
The project began from [a starting design](starting-design.md), with which many entries argue. What the fixes before 0.1.0 cost is gathered in [one page](what-the-fixes-cost.md).
Every review, reviewer and tester named here was a language model. "Independent" means that it had not written the code that it examined.
An entry describes the code as it was then, and may use [older names](../docs/glossary.md). Those under "Replaced" describe mechanisms that are gone.
What the manual leaves out is in [the workings](workings.md), [client policy in detail](client-policy-in-detail.md), [details behind the reference](details-behind-the-reference.md) and [attacks and their answers](attacks-and-their-answers.md). [Prior art](prior-art.md) says how other systems do it.

## Authority and keys

- [Ordering concurrent edits](ordering-concurrent-edits.md)
- [The new formats](the-new-formats.md): files, threads, direct messages, roles, and the request key that changes
- [Successions](successions.md): handing a community over, and replacing the owner's key
- [A decision that was signed and never published](delayed-decisions.md)
- [Member roles](member-roles.md), and mentioning everyone without a subscription. [The review of what building them changed](reviewing-member-roles.md)
- [Key distribution](key-distribution.md), and [dealing cohorts ahead](dealing-ahead.md)
- [Binding a key to its rotation](binding-a-key-to-its-rotation.md)
- [Five answers prove nothing](five-answers-prove-nothing.md), and [showing a rotation](showing-a-rotation.md)
- [Digging for buried bans](digging-for-buried-bans.md), and [one owner for the reasons to hold a send](readiness.md)
- [Who is out of a private channel](out-of-a-private-channel.md)
- [Messages under a rotation that turns out void](messages-under-a-void-rotation.md)
- [Moving the community without a quorum](moving-without-a-quorum.md)
- [Judging a message that was sent before a restriction](judging-older-messages.md)
- [Copying what former staff signed](copying-what-former-staff-signed.md)
- [What a link is trusted with](what-a-link-is-trusted-with.md), and [safe defaults for invites](safe-defaults-for-invites.md)
- [Roles without permissions, and losing a role](badges-and-lost-roles.md), and [what an undo leaves](what-an-undo-leaves.md)
- [One switch of format](one-switch-of-format.md), and [judging old epochs](judging-old-epochs.md)
- [Batching leaves](batching-leaves.md), [who admits a newcomer](who-admits-a-newcomer.md), and [locking out in one place](locking-out-in-one-place.md)
- [The fold in pages](the-fold-in-pages.md), [no pass over the past](no-pass-over-the-past.md), and [a start at 200,000 events](a-start-at-full-age.md)
- [Checkpoints](checkpoints.md), and [what a join of an old community costs](joining-an-old-community.md)
- [One gate for what leaves the disk](one-gate-for-what-leaves-the-disk.md)

## Transport

- [Positions and feeds](positions-and-feeds.md), which is the place to start
- [When every relay is slow](when-everyone-is-slow.md), [making a shortage end](making-a-shortage-end.md), and [idle members](idle-members.md)
- [No herds](no-herds.md): what a member costs at a rotation, in a wave and at a start
- [One clock for patience, and one budget for background work](one-clock-and-one-budget.md)
- [Repeats and frames on the wire](repeats-and-frames.md)
- [Write keys](write-keys.md), which keep outsiders' junk away from readers, and [junk that is fetched twice](junk-fetched-twice.md)
- [Polling stock relays](polling-stock-relays.md) with NIP-77, [what other people's relays really do](other-peoples-relays.md), and [proxies](proxies.md)
- [A member who changes sides](changing-sides.md) in a partition
- [Publishing under a rate limit](publishing-under-a-rate-limit.md), and [late and long reads](late-and-long-reads.md)
- [Catching up without a clock](catching-up.md), and [what a client drops](what-a-client-drops.md)
- [How often channel addresses move](channel-addresses.md)
- [Refilling a relay](refilling-a-relay.md), [refilling each one apart](refilling-each-relay-apart.md), and [checking new relays](checking-new-relays.md)
- [One verdict on whether an answer is whole](one-verdict.md), [making tallies](making-tallies.md), and [comparing an old scope](comparing-an-old-scope.md)
- [A verdict that is right both ways](a-verdict-right-both-ways.md), [what tallies did not replace](what-tallies-did-not-replace.md), and [notes of files](file-notes.md)
- [Giving back a lost past](giving-back-a-lost-past.md)
- [What a move owes](what-a-move-owes.md), and [unfinished moves](unfinished-moves.md)
- [Relays that push on a tick](relays-that-push-on-a-tick.md)
- [Signature cost](signature-cost.md), [naming sets of authors](naming-sets-of-authors.md), [what the control plane costs](what-the-control-plane-costs.md), and [the same by its profile](the-control-plane-by-its-profile.md)
- [An open app on the wire](an-open-app-on-the-wire.md): alerts and stored positions
- [One socket for all of a member's communities](shared-sockets.md)
- [Unread marks for a screen](marks-for-a-screen.md), [a return in few round trips](a-return-in-few-round-trips.md), and [degrading gently](degrading-gently.md)
- [Copying in bulk](copying-in-bulk.md), and [reading copies back](reading-copies-back.md)
- [Packing only what a relay lacks](packing-only-what-a-relay-lacks.md)

## The relay

- [Its side of feeds](the-relays-side-of-feeds.md), [fan-out](relay-fan-out.md), [queries from memory](relay-queries-from-memory.md), [the storage engine](relay-storage-engine.md), [envelopes in a log](envelopes-in-a-log.md), and [what a relay costs](what-a-relay-costs.md)
- [Sharing its disk](sharing-a-relays-disk.md): quotas, passes, retention and backups
- [A store proves that it is whole](a-store-proves-itself.md)
- [Notes outside the folder](notes-outside-the-folder.md), and [asking the owner](the-owner-is-asked.md) after most relays lost data
- [A relay on several machines](a-relay-on-several-machines.md)
- [Smaller postings](smaller-postings.md)
- [Finding the link's speed, however it is limited](finding-the-links-speed.md)

## The client, the command line and the app

- [Taking back a request to join or to leave](taking-a-request-back.md)
- [Images and files](files.md)
- [Threads, pins and links](threads.md)
- [Direct messages](direct-messages.md)
- [A third verdict](a-third-verdict.md): a post in doubt is marked
- [One queue](one-queue.md) for all of a member's work
- [Work that has waited](work-that-has-waited.md), and [what a disk loses and keeps](what-a-disk-loses-and-keeps.md)
- [Filters](filters.md), and [notifications to a closed app](notifications.md)
- [Listing a post after what its author had seen](order-follows-causes.md)
- [Waking the parts of the client, and their layers](waking-and-layers.md), and [what a delivery costs](what-a-delivery-costs.md)
- [Driving the client](driving-the-client.md), and [one owner for a home](one-owner-for-a-home.md)
- [An app that costs little when nothing concerns its member](an-app-at-rest.md)
- [When one community fails](one-community-fails.md)
- [What a returning member is shown](catching-up-on-chat.md), and [traces in private channels](private-traces.md)
- [Storing messages](storing-messages.md), and [what the disk cannot say about queued work](what-the-disk-cannot-say.md)
- [Encrypting the store](encrypting-the-store.md), and [erasing deleted text](erasing-deleted-text.md)
- [Judging at reading](judging-at-reading.md)
- [One reader of history](one-reader-of-history.md), [stored gaps](stored-gaps.md), [judging every read by one record](one-record-of-gaps.md), [incomplete answers](incomplete-answers.md), and [keys that a page lacks](keys-that-a-page-lacks.md)
- [Unread marks and mentions](unread-marks-and-mentions.md), [what counts as read](what-counts-as-read.md), and [who decides that](who-decides-what-is-read.md)
- [The client in a browser](the-client-in-a-browser.md), and [invites that open in one](invites-that-open-in-a-browser.md)
- [Several devices](several-devices.md)
- [The app](the-app.md), [one bad post](one-bad-post.md), and [a squatter on its port](a-squatter-on-the-apps-port.md)
- [Clicks on rows that move](clicks-on-rows-that-move.md)
- [Reports](reports.md)
- [Plain screens](plain-screens.md), and [the site's download](the-sites-download.md)

## Testing and measuring

- [Checking the promises](checking-the-promises.md), and [a lab without a coordinator](a-lab-without-a-coordinator.md)
- [Scenarios for overload](overload-scenarios.md), [why the peak is late](why-the-peak-is-late.md), [tracing its spikes](tracing-the-spikes.md), [the one at a demotion](the-spike-at-a-demotion.md), and [a move under load](a-move-under-load.md)
- [Building an old past](building-an-old-past.md) in the lab
- [Following the README as a new user](following-the-readme.md)
- [What the simulator missed](what-the-simulator-missed.md), and [testing from outside](testing-from-outside.md)
- Bugs found [by simulation](bugs-found-by-simulation.md), [by fault scenarios](bugs-found-by-faults.md) and [by fuzzing](fuzzing.md)
- Hostile reviews of [the protocol](hostile-review-of-the-protocol.md), [the client](hostile-review-of-the-client.md), and [the relay and runtime](hostile-review-of-the-relay-and-runtime.md)
- [Lying in feeds](lying-in-feeds.md), and [what the hostile tests found in the pool](hostile-tests-on-the-pool.md)
- [The baseline](baseline.md), [carrying Tidewater](carrying-tidewater.md), and [room to spare](room-to-spare.md), all measured on the first transport
- [First runs on several machines](first-runs-on-several-machines.md), and [real faults on many](real-faults-on-many-machines.md)
- [The peak on many machines](the-peak-on-many-machines.md)
- [Where the time goes at the peak](where-the-time-goes.md), [what the redesigns cost](what-the-redesigns-cost.md), and [overflow checks in releases](overflow-checks.md)
- [Numbers from the wire](numbers-from-the-wire.md): a lint against bare arithmetic, and a fuzzer that signs
- [Members who run the app](members-who-run-the-app.md), [the peak with them](the-peak-with-the-app.md), [getting the peak back](getting-the-peak-back.md), [the same on many machines](the-app-on-many-machines.md), and [playing Old Harbour whole](old-harbour.md)
- [The peak before and after the work on herds](the-peak-before-and-after.md), and [the lab's share of it](the-labs-share-of-the-peak.md)
- [Opening the site](opening-the-site.md)

## Bugs and attacks

- [Every bug, one to a file](bugs/README.md)
- [Eight bugs that were said to have no fix](bugs-said-to-have-no-fix.md), and [31 more](bugs-said-to-have-no-fix-again.md), of which 14 have one, and [those that the fixes left](bugs-said-to-have-no-fix-a-third-time.md)
- Attacks on [one owner and one queue](attacks-on-one-owner-and-one-queue.md), [the encrypted store](attacks-on-the-encrypted-store.md) and [tallies](attacks-on-tallies.md)
- Attacks on [the second fixes](attacks-on-the-second-fixes.md), and on [filters and notifications](attacks-on-filters-and-notifications.md)
- [A moderator's bad day](attacks-bad-day.md)
- [Attacks on attestations, loans and audits](attacks-on-attestations-and-audits.md)
- [A second attack on restores, disks, searches and names](attacks-on-devices-again.md)
- [Attacks on the later fixes](attacks-on-later-fixes.md)
- [Attacks on the fixes for removal, again](attacks-on-removal-again.md)
- [Attacks on the fixes for lost messages](attacks-on-the-fixes-for-lost-messages.md)
- [Attacks on the fixes for removal](attacks-on-the-fixes-for-removal.md)
- [Attacks on the fixes on a device](attacks-on-the-fixes-on-a-device.md)
- [Attacks on the last fixes](attacks-on-the-last-fixes.md)
- Attacks [on checkpoints](attacks-on-checkpoints.md), and [on lanes, copies and reports](attacks-on-lanes-copies-and-reports.md)
- [Attacks on marks, dozing and returns](attacks-on-marks-dozing-and-returns.md)
- [A review of the last changes](reviewing-the-last-changes.md)
- [Changed tests, and who checked them](changed-tests.md)
- [The changed checks of the black box](changed-checks-of-the-black-box.md)

## Past runs

- [Speed](runs/speed.md) on both transports, [the two in turns](runs/against-the-first-transport.md), and [our relay beside stock ones](runs/relay.md)
- Fault scenarios [on the first transport](runs/first-transport.md), and [at 0.1.0](runs/final-runs.md) with the black box and the simulator, and [since](runs/faults.md)
- [All checks after the bug fixes](runs/after-the-bug-fixes.md), and [after the second fixes](runs/after-the-second-fixes.md)
- [Overload scenarios](runs/overload.md)
- [Three seeds of the simulator, traced](runs/three-seeds-traced.md)
- [The check of the promises under load](runs/under-load.md), [with reports and filters](runs/reports-under-load.md), and [with checkpoints](runs/the-outside-check.md)

## Code that did not land

Each series names the commit that it applies to with `git am`.

- [Pages that name only recent addresses](trials/pages-at-recent-addresses.md), which believed the staff's dates
- [Pulling chat by its dates](trials/pulling-by-dates.mbox) in a burst, and [excusing the primary for removed authors](trials/removed-authors-and-the-primary.mbox). Neither helped
- [Holding chat while the log is stale](trials/holding-chat-while-stale.patch), so that [it overtakes no ban](bugs/chat-overtakes-a-ban.md)
- [Skimming large events](trials/skimming-large-events.mbox) on a thin line, with other changes that have since landed. It cut 30 s to 21, and cost every other join 25 requests
- [A script that digests a run of the peak](trials/peak-digest.py.txt), by second, kind of thread and module
- [Fewer announcers in lively chat](trials/fewer-announcers-in-lively-chat.patch), which [made some messages very late](repeats-and-frames.md#what-failed)

## Replaced

[Positions and feeds](positions-and-feeds.md) replaced the mechanisms in these.

- [How readers listen](how-readers-listen.md)
- [Recovering from overload](recovering-from-overload.md)
- [When a relay comes back](when-a-relay-comes-back.md)
- [Trouble at our own end](trouble-at-our-own-end.md)

[One owner for a home](one-owner-for-a-home.md) replaced [several processes on one](several-processes-on-one-home.md), and [a third verdict](a-third-verdict.md) replaced [slow mode on two devices](slow-mode-on-two-devices.md).
