# Bugs

Each file tells how one bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
[TODO.md](../TODO.md) says what is left of those that are marked as open.

## Changing relays

- [A made-up rotation kept the former relays from being retired](bug-made-up-rotation-holds-a-move.md)
- [The messages of those who had left were missing after a move](bug-departed-authors.md)
- [A move dropped private channels](bug-move-loses-private-channels.md)
- [Messages that were saved during a move were left behind](bug-said-during-a-move.md)
- [A long move filled only the first new relay](bug-long-move-starves.md)
- [A move succeeded without the history of slow or restarting relays](bug-move-drops-unread-relays.md)
- [A move that was asked for while the old relays were down dropped them](bug-move-with-relays-down.md)
- [A move copied the chat before it knew all the rotations](bug-move-outruns-the-log.md)
- [A refill left out the chat under a rotation whose past was lost](bug-copy-skips-unplaced-rotations.md)
- [A copy left out the keys of someone whose appointment was void](bug-copy-skips-void-appointees.md)
- [A follower passed what only the former relays held](bug-follower-passes-former-relays.md)
- [A copy left out the chat of all but 32 void epochs](bug-copy-skips-many-void-epochs.md)
- [One member's false receipt lost a private channel](bug-false-receipt.md)
- [After relays are added to a short list, a read can lack a message and call itself whole](bug-added-relays-hide-a-message.md)
- [A follower stopped waiting for the relays that had saved a message under an earlier list](bug-follower-leaves-the-first-relays.md)
- [After relays are added to a short list, a whole page can say that it is incomplete (open)](bug-added-relays-mark-whole-pages.md) (open)
- [A move left behind what was said in a private channel under a deleted rotation](bug-move-skips-private-traces.md)
- [A move left behind a channel whose making was void](bug-move-drops-void-channels.md) (open)
- [A move dropped a private channel that had no members](bug-move-drops-empty-channels.md)
- [A move leaves a deleted private channel behind](bug-move-drops-deleted-channels.md)
- [During a move to more relays, a read does not miss the few former ones](bug-few-former-relays-hide-a-message.md)
- [A change of relays that was set aside held up the next for ever](bug-set-aside-move-holds-the-next.md)

## Refilling a relay

- [A relay that came back from a backup never got its chat back](bug-old-relay-never-catches-up.md)
- [A half-filled relay looked whole for good](bug-refill-dies-with-its-steward.md)
- [A refill left out the channels that the steward was not in](bug-refill-skips-private-channels.md)
- [One liar made a refill go through history a second at a time](bug-liar-slows-a-refill.md)
- [Liars that never ended their answers kept a wiped relay from being refilled](bug-drip-holds-a-refill.md)
- [A member took hours to refill a restored relay](bug-member-refill-crawls.md)
- [A stranger made a wiped relay look whole](bug-replayed-marks.md)
- [Junk kept a member from refilling a restored relay](bug-junk-stops-a-members-refill.md)

## Reading and following

- [What was said under a void rotation was missing from a read](bug-void-rotation-forgotten.md)
- [Sixteen accomplices hid a deleted rotation](bug-accomplices-bury-a-rotation.md)
- [A read missed a rotation by someone whose appointment was void](bug-void-grant-hides-a-rotation.md)
- [A short command kept mentions from being reported](bug-short-command-swallows-mentions.md)
- [A follower who restarted never saw what was waiting for its key](bug-restart-while-locked.md)
- [Slow mode hid honest posts that arrived together](bug-slow-mode-hides-late-posts.md)
- [A page gave up on relays that it had not yet asked](bug-page-gives-up-before-asking.md)
- [A page left out one or two slow relays](bug-page-leaves-two-slow-relays.md) (open)
- [A stranger's false write proofs were held against honest stock relays](bug-false-write-proofs-shut-out.md)
- [One liar can make a page run out of time (open)](bug-liar-drips-a-page.md) (open)
- [Relays that damaged their answers made history very slow](bug-made-up-junk-slows-history.md)
- [Junk in one second hid all older history on stock relays](bug-heap-in-one-second.md)
- [Junk hid a message that few honest relays held](bug-minority-history.md)
- [Former staff could hide messages behind more void rotations](bug-ninth-void.md)
- [Sitting staff could hide a rotation by deleting it](bug-sitting-staff-delete-a-rotation.md)
- [A follower is told of no gap under a deleted rotation](bug-follower-misses-a-deleted-rotation.md) (open)
- [A made-up rotation marked pages as incomplete for good](bug-made-up-rotation-marks-pages.md)
- [Kicking an author made their messages look made up](bug-removed-authors-attestation.md)
- [A move of a large community lost messages that nobody had attested to](bug-large-move-drops-unattested.md)
- [Refills left the attestations behind](bug-refill-drops-attestations.md)
- [A message with no attestation that counts was left out with no mark](bug-unattested-message-unmarked.md)
- [An older program's message can be left out with no mark (open)](bug-older-program-unmarked.md) (open)
- [A false attestation marks pages until its member is purged (open)](bug-false-attestation-marks-pages.md) (open)
- [Former staff can mark pages with junk (partly fixed)](bug-former-staff-junk-marks-pages.md) (open)
- [A rotation whose past was lost left a hole in history](bug-rotation-without-its-past.md)
- [Under junk, late messages were not found above 900 keys (mostly fixed)](bug-many-epochs.md) (open)
- [A follower with a fast clock missed what was sent while it was away](bug-fast-clock-skips-on-resume.md)
- [Under junk, page after page waited for a key that did not come](bug-pages-wait-again-for-a-key.md)
- [After a power cut, a bot could skip posts](bug-bot-skips-after-a-power-cut.md)
- [Pages that waited for a key stopped all history from loading](bug-keyless-pages.md)
- [Pages stayed partial long after relays had stopped sending junk](bug-junk-once-spoils-history.md)
- [Backdated reactions got round a timeout](bug-backdated-reactions.md)
- [A post that overtook its author's ban stayed on the page](bug-post-after-ban-stays.md)

## The relay's disk

- [A relay lost what it had confirmed after one failed sync](bug-failed-sync.md)
- [One damaged byte made a relay delete every later event](bug-damaged-journal-is-cut-off.md)
- [A relay never started again after a power cut](bug-torn-commit.md)
- [A relay said OK to an event that a reader was never sent](bug-refused-event-returns.md)
- [A relay on a failing disk never answered again](bug-writer-hangs.md)
- [A relay that was killed during its first start never started again](bug-first-start.md)
- [An upgraded relay hid its old data](bug-upgrade.md)

## Sends under a stale key

- [Demoting a steward withdrew her word for refilled relays](bug-voucher-of-former-staff.md)
- [A wiped relay counted as a witness once its old events were replayed](bug-replayed-relay-vouches.md) (open)
- [Wiped relays vouched for an old key](bug-empty-relays-vote.md)
- [An outage in the middle of a refill holds every send](bug-outage-during-a-refill.md) (open)
- [A rotation that stock relays did not push was not noticed](bug-stock-sync.md)
- [A saved ban that nothing cited was never learned](bug-uncited-ban.md)
- [A member who started missed a ban that lay under later events](bug-uncited-at-start.md)
- [A false claim to have packed the log hid a buried ban](bug-uncited-under-a-false-pack.md)
- [A banned moderator's false mark of a pack went on hiding bans](bug-false-marks.md)
- [Sitting staff could slow every start with false dates](bug-false-dates-slow-every-start.md)
- [A stranger's copy of a rotation kept it from being passed on](bug-strangers-copy.md)
- [A moderator hid her own rotation, so that nobody could send or ban her](bug-irremovable.md)
- [The relays that hold a rotation are slower than those that hide it](bug-slow-holders.md) (open)
- [One member had a ban that nobody else got](bug-shown-to-one.md)

## Hostile and former staff

- [A ban was lost at the next restart](bug-undone-at-restart.md)
- [A ban that followed a raced demotion never reached the owner](bug-raced-demotion.md)
- [Returners could not place a ban, and sent under the old key](bug-hidden-past.md)
- [A banned moderator's branch hid her ban from returners](bug-returner.md)
- [A moderator put off her own ban without end](bug-drip-feed.md)
- [Someone who was invited without history read it](bug-no-history.md)
- [A removed member read on in a private channel](bug-private-channel-reopened.md)
- [A former member of a private channel held its messages](bug-channel-hold.md)
- [Former staff kept live chat from being shown](bug-muted.md)
- [A banned moderator's void rotations kept clients busy](bug-void-rotations.md)
- [Stewards signed junk that every newcomer had to download](bug-laundering.md)
- [A liar's forged events were downloaded without limit](bug-forgeries.md)
- [A rotation with no parent held everyone's messages](bug-withheld-parent.md) (open)
- [Staff read and sent late while pardoned members waited](bug-stalled-stewards.md)
- [A thousand pardoned members could not come back by their invite](bug-thousand-pardons.md)
- [Pardoned members waited as long as puppets do](bug-slow-pardon.md)
- [A moderator hid an equal's ban from returners](bug-crowded-out.md)
- [Someone who was banned came back by the same invite](bug-invite-outlives-ban.md)
- [Someone who was banned came back by an account that had joined and left](bug-spare-account-outlives-ban.md)
- [A moderator hid the past of a ban and then resigned](bug-hider-resigns.md)
- [A rotation on top of a long chain held every send](bug-long-chain.md)
- [A flood of the log kept its author's ban from some members](bug-flood-outruns-ban.md)
- [Four large envelopes came again with every sync](bug-heavy-syncs.md)
- [Four large envelopes kept the owner's line full](bug-heap-keeps-the-owners-line-full.md)
- [Forty equals hid a buried ban from a member who started](bug-many-equals-hide-a-ban.md)
- [A sync missed a rotation among two hundred](bug-long-burst-of-rotations.md)
- [A burst of large rotations holds sends on a slow line (open)](bug-large-burst-holds-sends.md) (open)
- [An equal's junk hid a rotation from a sync](bug-buried-at-sync.md)
- [A steady stream from a moderator put off her ban on a slow line](bug-steady-stream.md)
- [Slow stock relays held a staff command](bug-slow-stock-relays-hold-staff.md)
- [A made-up ban makes an invite need approval](bug-made-up-ban-closes-an-invite.md) (open)
- [A moderator's steady stream delayed members on slow lines](bug-stream-delays-members.md) (open)
- [Members stopped hearing staff who had been busy](bug-busy-staff-go-unheard.md)
- [A steward could demote an honest junior for one accident](bug-honest-moderator-demoted.md)
- [Every start downloaded all of a moderator's odd events](bug-odd-heap.md)
- [A member handed round an envelope that no relay would store](bug-unstorable-envelope.md)
- [A sync missed one rotation among a dozen of the same second](bug-many-rotations.md)
- [One liar filled its answers with large events for free](bug-free-answers.md)
- [A member's flood made readers hang up on every stock relay](bug-flood-cuts-off.md)
- [One liar held the first message after every start for 30 s](bug-dragged-look.md)
- [A private channel's rotation held its members' messages in every channel](bug-private-orphan.md)

## Requests that never end

- [A relay that dropped one request was never used again](bug-unanswered-once.md)
- [What others published on an honest relay was held against that relay](bug-shut-out.md)
- [One message that the relays refuse holds up every later one](bug-refused-message-holds-the-outbox.md)
- [One liar's endless answer kept a returner from sending](bug-endless-answers.md)
- [A stranger's burst made a client hang up on honest relays](bug-closed-subscription-burst.md)

## Stalling a relay

- [One address could stall a relay](bug-relay-stalls.md)
- [One address stalled a relay with feeds that its envelopes were checked against](bug-feed-matching-stall.md)
- [Many addresses together can exhaust a relay (open)](bug-many-addresses-exhaust-a-relay.md) (open)
- [A client downloaded a message that never ended](bug-endless-fragments.md)
- [One liar kept a mirror from ending](bug-mirror-never-ends.md)

## Losses and leaks

- [A full disk hid messages](bug-full-disk-hides-messages.md)
- [A power cut could lose mentions](bug-power-cut-loses-mentions.md)
- [Words for a private channel went to everyone](bug-private-words-go-to-general.md)
- [Undo let the thief in](bug-undo-lets-the-thief-in.md)
- [A backdated action escaped undo](bug-backdating-escapes-undo.md) (open)
- [A queued removal was left unfinished](bug-queued-removal-is-left-unfinished.md)
- [An open tab gave the passphrase to whoever took the port](bug-open-tab-gives-the-passphrase.md) (open)
- [A tab said that the app had stopped, while it was running](bug-tab-says-the-app-has-stopped.md)
- [The key was left in the clear](bug-key-left-in-the-clear.md)

## Wrong answers

- [The app's queued commands were not checked again](bug-app-queued-command-is-not-checked.md)
- [A wrong clock spoiled staff commands](bug-wrong-clock-in-staff-commands.md)
- [A command hit a namesake](bug-command-hits-a-namesake.md)
- [A void ban was reported as done](bug-void-ban-reported.md)
- [What was shown rolled back after a kill](bug-shown-state-rolls-back.md)
- [A stalled disk left raiders out of a ban](bug-stalled-disk-misleads-staff.md)
- [A full disk hides work that could not be cancelled](bug-full-disk-hides-uncancelled-work.md)
- [A full disk hides a message that could not be cancelled](bug-full-disk-hides-uncancelled-message.md)
- [After a queued join, a message went to the previous community](bug-queued-join-sends-elsewhere.md)
- [Deleted text was still shown](bug-deleted-text-still-shown.md)
- [The last of 16 mentioned members is not told of a deletion](bug-last-mention-misses-a-deletion.md)
- [Junk on one relay kept a search from checking its results](bug-one-relay-spoils-searches.md)
- [A restored home did work that had been withdrawn](bug-restored-home-runs-withdrawn-work.md) (open)
- [Moves and refills lose cancellations](bug-withdrawals-are-not-copied.md)
- [Queued work waited for a majority that the community had not asked for](bug-queued-work-waits-for-a-majority.md)
- [One flipped bit voided a moderator](bug-flipped-bit-voids-a-moderator.md)
- [A fast clock froze an edit](bug-edit-is-frozen-by-a-fast-clock.md)
- [One damaged community stopped all the others](bug-one-damaged-community-stops-all.md)
- [A suspended process hung the rest](bug-suspended-process-hangs-the-rest.md)
- [Smaller faults of the app and the command line](bug-smaller-app-faults.md)

## Found by attacking those fixes

- [A command hit the namesake of an account that had just gone](bug-namesake-outside-the-list.md)
- [Approving a name admitted its namesake](bug-approve-admits-a-namesake.md)
- [A name on a post that this device had not read](bug-namesake-on-an-unread-post.md)
- [A name on a post that had been hidden](bug-namesake-on-a-hidden-post.md)
- [A name changed hands, and private words went to everyone](bug-channel-name-changes-hands.md)
- [A rogue admin spoils a channel's name for good](bug-undone-rename-spoils-a-name.md)
- [Offline, a slow clock made undo lift honest bans](bug-offline-clock-misleads-undo.md)
- [A queued removal undid a newer decision](bug-queued-removal-undoes-newer-decision.md)
- [A queued grant gave a role that had been deleted](bug-queued-grant-of-a-deleted-role.md)
- [A restore of only the changed files was not noticed](bug-partial-restore-is-not-noticed.md)
- [A ban that was refused still revoked the invite](bug-refused-ban-revokes-the-invite.md)
- [A reader missed an edit from before its author's ban](bug-ban-hides-an-earlier-edit.md)
- [An emptied database sent a message to another community](bug-emptied-database-sends-elsewhere.md)
- [The app left out a damaged community without a word](bug-app-hides-a-damaged-community.md)
- [A dialog acted on another community](bug-dialog-changes-community.md)
- [Open search results kept deleted text](bug-open-search-keeps-deleted-text.md)
- [The raid page chose whom to ban by an unchecked clock](bug-raid-page-trusts-the-clock.md)
- [An undo was called done while offline](bug-offline-undo-is-called-done.md)
- [Forgetting a community dropped a queued leave](bug-forget-drops-a-queued-leave.md)
- [A key from another community was reported as removed](bug-foreign-key-is-reported-removed.md)
- [A message that waited for slow mode blamed the relays](bug-slow-mode-blames-the-relays.md)
- [Cancelling by the start of an id said that the work had been carried out](bug-short-id-is-called-carried-out.md)
- [A member who was not in a channel was reported as taken out of it](bug-outsider-is-reported-taken-out.md)
- [The demo suggested a ban that was refused](bug-demo-suggests-a-refused-ban.md)

## The peak

- [In a ban wave, sends waited for a moment without any gap](bug-overlapping-gaps-hold-sends.md)
- [A member who reconnects in a ban wave adopts late](bug-reconnection-in-a-wave-adopts-late.md) (open)
- [In a ban wave, members searched for bans that were on their way](bug-announced-past-is-searched-for.md)
- [Every steward compared the relays, which broke the peak](bug-every-steward-compares.md)
- [One late NIP-11 answer multiplied a client's traffic](bug-late-document-disables-feeds.md)
- [A new device downloaded the log again and again](bug-cold-start-digs-again.md)
- [One relay that replayed control events caused most of idle members' traffic](bug-replaying-relay-is-asked-for-ever.md)
- [Readers answered slow relays with more work](bug-slow-primary-is-treated-as-a-liar.md)
- [A busy reader who was away filled the gap too slowly](bug-chat-gap-closes-slowly.md)
- [A reader with a gap missed messages during a siege](bug-siege-gap-starved.md)
- [A fetch that was dropped in a siege was never made again](bug-dropped-turn-strands-a-gap.md)
- [Pages from stock relays can fill a slow line](bug-stock-pages-fill-a-slow-line.md) (open)
- [A new device on a slow line downloaded much of the log twice](bug-slow-line-adopts-late.md)

## Promises that broke in random or large runs

- [An app that takes itself for removed gave a page with holes as whole](bug-removed-device-page-is-not-partial.md)
- [A post that was slow to arrive was lost to a lockdown](bug-lockdown-hides-a-slow-post.md)
- [A banned moderator's events slowed every command while three relays were silent](bug-former-staff-slow-every-start.md)
- [Just after every relay was wiped, a device that was behind gave sure answers](bug-all-wiped-sure-answer.md)
- [A reader who was away missed an edit from before a lockdown](bug-lockdown-hides-an-earlier-edit.md)
- [A post that came before word of its author's timeout stayed](bug-post-under-a-timeout-stays.md)
- [A lockdown that arrived late hid what had been said meanwhile](bug-late-restriction-hides-saved-posts.md)
- [A ban waited behind old events that the relays already had](bug-old-past-holds-up-a-ban.md)
- [Three liars backdated a sender's messages under a small quorum](bug-liars-set-the-clock.md)
- [One liar made a read doubt a former moderator's term](bug-liar-holds-the-void-listing.md)
- [A change of relays among liars took minutes, or never ended](bug-slow-move.md)
- [A read during a change of relays called itself incomplete](bug-move-spoils-reads.md)
- [A little junk by former staff made every read slow](bug-former-staff-junk-slows-reads.md)
- [A page dropped a relay that was still sending](bug-page-drops-a-sending-relay.md)
- [A second process can put a post on two pages](bug-another-process-moves-a-post.md) (open)
- [A post that took an earlier date was on two pages](bug-moved-post-on-two-pages.md)
- [A follower showed nothing new until its first page had ended](bug-follow-waits-for-history.md)
- [A second lockdown uncovered what was posted under the first](bug-second-lockdown-shows-posts.md)
- [A post under a lockdown is shown until a merge confirms the lockdown](bug-unconfirmed-lockdown-shows-posts.md) (open)
- [A page just after a new list of relays called itself incomplete](bug-page-at-a-new-list.md)
- [A change of relays just after a wipe is slow, and holds sends (partly fixed)](bug-move-after-a-wipe.md) (open)
- [A burst of rotations holds back a message](bug-rotations-starve-old-gaps.md)
- [After a burst, a reader who leaves has not been shown everything](bug-burst-makes-chat-late.md) (open)
- [A crowd that returns adopts a rotation late](bug-crowd-adopts-late.md) (open)
- [Members adopt a rotation late during a partition](bug-late-adoption-in-a-rift.md) (open)
- [Late relays make a page run out of time (partly fixed)](bug-late-pages-after-lies.md) (open)
- [In a partition, one side keeps the old key though the new relays are in its reach (open)](bug-move-in-a-partition.md) (open)
- [A follower prints a message from its first seconds late (open)](bug-post-during-a-slow-start.md) (open)
- [Beside two liars, made-up rotations make a whole read call itself incomplete (open)](bug-made-up-rotation-beside-liars.md) (open)
- [After every relay was wiped, one member's sends were held for a second time (cause not proved)](bug-emptied-hold-returns.md)
- [Messages that were on their way during a rotation were shown out of order](bug-resent-posts-are-shuffled.md)
- [A slow disk made the app's calls queue up](bug-slow-disk-delays-calls.md)
- [A rotation with a withheld parent marked every read as incomplete](bug-withheld-rotation-spoils-reads.md)
- [A follower whose connections had stalled missed a leaver's last messages](bug-stalled-follower-misses-messages.md)
- [A stall passed for a round trip, and made rotations late](bug-stall-passes-for-a-round-trip.md)
- [A relay that ended its pages early was asked for them for ever](bug-short-pages-asked-for-ever.md)
- [Starts had become slower](bug-slower-starts.md)
- [A slow line dragged out a move between stock relays (partly fixed)](bug-slow-line-drags-out-a-move.md) (open)
- [Slow lines and small pages on stock relays make a client miss deadlines (open)](bug-slow-stock-relays-miss-deadlines.md) (open)

## Tests and checks

- [Some tests failed only now and then](bug-unsteady-tests.md)

## Others

- [Four seeds of the simulator](bug-four-simulator-seeds.md)
- [Five limits that the threat model only described](bug-limits-on-staff-keys-and-invites.md)
