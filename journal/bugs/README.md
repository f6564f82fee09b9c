# Bugs

Each file tells how one bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
The [known issues](../../README.md#known-issues) say which are open, and [the guide to the tests](../../docs/development/testing.md#one-test) how to run a test by its name.

## Changing relays

- [A made-up rotation kept the former relays from being retired](made-up-rotation-holds-a-move.md)
- [The messages of those who had left were missing after a move](departed-authors.md)
- [A move onto a damaged store loses a post](move-onto-a-damaged-store.md)
- [A move dropped private channels](move-loses-private-channels.md)
- [After two hand-overs and a move, new devices dialled the founding relays for ever](move-leaves-successions-behind.md)
- [Messages that were saved during a move were left behind](said-during-a-move.md)
- [A long move filled only the first new relay](long-move-starves.md)
- [A move succeeded without the history of slow or restarting relays](move-drops-unread-relays.md)
- [A move that was asked for while the old relays were down dropped them](move-with-relays-down.md)
- [A move copied the chat before it knew all the rotations](move-outruns-the-log.md)
- [A refill left out the chat under a rotation whose past was lost](copy-skips-unplaced-rotations.md)
- [A copy left out the keys of someone whose appointment was void](copy-skips-void-appointees.md)
- [A follower passed what only the former relays held](follower-passes-former-relays.md)
- [Former relays were not read while every listed one was down](former-relays-are-not-read.md)
- [A copy left out the chat of all but 32 void epochs](copy-skips-many-void-epochs.md)
- [One member's false receipt lost a private channel](false-receipt.md)
- [After relays are added to a short list, a read can lack a message and call itself whole](added-relays-hide-a-message.md)
- [A follower stopped waiting for the relays that had saved a message under an earlier list](follower-leaves-the-first-relays.md)
- [After relays are added to a short list, a whole page can say that it is incomplete](added-relays-mark-whole-pages.md)
- [A move left behind what was said in a private channel under a deleted rotation](move-skips-private-traces.md)
- [A move left behind a channel whose making was void](move-drops-void-channels.md)
- [A move dropped a private channel that had no members](move-drops-empty-channels.md)
- [A move leaves a deleted private channel behind](move-drops-deleted-channels.md)
- [During a move to more relays, a read does not miss the few former ones](few-former-relays-hide-a-message.md)
- [A change of relays that was set aside held up the next for ever](set-aside-move-holds-the-next.md)
- [Adding relays beside failing ones never ended](adding-relays-hangs-beside-failing-ones.md)
- [A member's first command after a move exited with 4](first-command-after-a-move-is-incomplete.md)
- [History that the owner gave up read as whole](given-up-history-reads-as-whole.md)
- [Relays that were dropped one by one lost messages](relays-dropped-one-by-one-lose-messages.md)
- [Whole history is called lost](whole-history-is-called-lost.md)
- [A former relay that came back empty counted as copied](emptied-former-relay-counts-as-copied.md)
- [A loss was forgotten while a relisted relay was down](relisted-relay-forgets-the-loss.md)
- [A loss is not reported if the other relays were down](majority-restored-while-the-third-was-down.md)
- [Dropping one relay forgot a loss](dropping-one-relay-forgets-a-loss.md)
- [A post that was on its way passed for a refill](post-in-flight-passes-for-a-refill.md)
- [A post that is offered again passed for a refill](post-at-risk-passes-for-a-refill.md)
- [`relays set` with one more relay passed for a finished move](set-with-one-more-relay-exits-0.md)
- [After a wipe, a new device denied a channel](no-such-channel-after-a-wipe.md)
- [An added relay cleared a private channel's loss](added-relay-clears-a-private-channels-loss.md)
- [Restored stock relays never got the log back](restored-stock-relays-never-get-the-log-back.md)
- [An added stock relay never got a token](added-relay-never-gets-a-token.md)
- [`relays add` undid a move](stale-add-undoes-a-move.md)
- [A move after a wipe did not retire its old relays](move-after-a-flood-is-late.md)
- [`relays add` and `remove` could not be given again](remove-cannot-be-given-again.md)
- [Removing one former relay gives up all of them](removing-one-former-relay-gives-up-all.md)
- [A move to a full relay waited for an hour](move-to-a-full-relay-waits-an-hour.md)
- [A move leaves requests to join behind](move-drops-requests.md)
- [A change of relays showed each relay the passes for the others](move-hands-passes-to-other-relays.md)
- [A move retired relays that were also listed servers](move-retires-relays-that-are-listed-servers.md)
- [An unpublished list of relays overruled a later move](old-list-of-relays-comes-back.md)
- [Reissuing a void change of relays left the history behind](reissued-move-leaves-history-behind.md)
- [What members wrote on a thief's relays is not copied back](thiefs-relays-are-not-copied.md)
- [An heir's retirement of relays dropped posts under a key that she lacked](heirs-retire-drops-posts.md)
- [A thief's unused key marks reads and holds moves](thiefs-unused-key-marks-reads.md)
- [An heir's move dropped the files that were posted under a thief's key](heirs-move-drops-files-under-a-voided-key.md)
- [A proxy's page counted as a lost file](proxys-page-counts-as-a-lost-file.md)
- [A receipt for files outlived the copies](receipt-outlives-the-copy.md)
- [A take stranded every member on dead relays](take-strands-everyone-on-dead-relays.md)
- [A flipped bit in a stored post goes unnoticed](flipped-bit-in-a-stored-post.md)
- [A relay's check of its store skips the journal](check-skips-the-journal.md)
- [A community that is got back after a move stays offline](get-mine-back-after-a-move.md)
- [One added relay's mark hid the copies](added-relays-mark-hides-copies.md)
- [A relay that takes no old dates cannot be given old chat](old-chat-cannot-be-moved.md)
- [The owner's other device called itself offline after a move](owners-other-device-is-offline-after-a-move.md)

## Refilling a relay

- [A relay that came back from a backup never got its chat back](old-relay-never-catches-up.md)
- [A half-filled relay looked whole for good](refill-dies-with-its-steward.md)
- [A refill left out the channels that the steward was not in](refill-skips-private-channels.md)
- [One liar made a refill go through history a second at a time](liar-slows-a-refill.md)
- [Liars that never ended their answers kept a wiped relay from being refilled](drip-holds-a-refill.md)
- [A member took hours to refill a restored relay](member-refill-crawls.md)
- [A stranger made a wiped relay look whole](replayed-marks.md)
- [Junk kept a member from refilling a restored relay](junk-stops-a-members-refill.md)
- [A refill with nothing to copy left no mark](empty-refill-leaves-no-mark.md)
- [A public channel on a restored relay passes for whole](restored-public-channel-passes-for-whole.md)
- [A silent private channel is called lost](silent-channel-is-called-lost.md)
- [Retention deletes the signs of a refill](expired-marks-raise-false-alarms.md)
- [A refill made a steward hang up on every honest relay](refill-hangs-up-on-every-relay.md)
- [A relay that discarded its copies was refilled for ever](discarding-relay-is-refilled-for-ever.md)
- [A refill told every follower to read again what they all had](refill-announces-false-late-finds.md)
- [An audit that resumed deep in history asked about every newer address at once](resumed-audit-opens-every-span.md)
- [Every follower downloaded a refill](followers-download-a-refill.md)
- [One late event had the whole log packed again](late-event-doubles-the-log.md)

## Reading and following

- [What was said under a void rotation was missing from a read](void-rotation-forgotten.md)
- [Sixteen accomplices hid a deleted rotation](accomplices-bury-a-rotation.md)
- [A read missed a rotation by someone whose appointment was void](void-grant-hides-a-rotation.md)
- [A short command kept mentions from being reported](short-command-swallows-mentions.md)
- [A follower who restarted never saw what was waiting for its key](restart-while-locked.md)
- [Slow mode hid honest posts that arrived together](slow-mode-hides-late-posts.md)
- [A page gave up on relays that it had not yet asked](page-gives-up-before-asking.md)
- [A page left out one or two slow relays](page-leaves-two-slow-relays.md)
- [A read gave up on relays that were still connecting](read-leaves-relays-that-are-connecting.md)
- [A former member's reads lacked public posts from her own time](former-member-misses-public-posts.md)
- [A former member's first read did not wait for a key](former-members-first-read.md)
- [A stranger's false write proofs were held against honest stock relays](false-write-proofs-shut-out.md)
- [One liar can make a page run out of time](liar-drips-a-page.md)
- [Relays that damaged their answers made history very slow](made-up-junk-slows-history.md)
- [Junk in one second hid all older history on stock relays](heap-in-one-second.md)
- [Junk hid a message that few honest relays held](minority-history.md)
- [Former staff could hide messages behind more void rotations](ninth-void.md)
- [Sitting staff could hide a rotation by deleting it](sitting-staff-delete-a-rotation.md)
- [A follower is told of no gap under a deleted rotation](follower-misses-a-deleted-rotation.md)
- [A made-up rotation marked pages as incomplete for good](made-up-rotation-marks-pages.md)
- [Kicking an author made their messages look made up](removed-authors-attestation.md)
- [A move of a large community lost messages that nobody had attested to](large-move-drops-unattested.md)
- [Refills left the attestations behind](refill-drops-attestations.md)
- [A message with no attestation that counts was left out with no mark](unattested-message-unmarked.md)
- [An older program's message can be left out with no mark](older-program-unmarked.md)
- [A false attestation marks pages until its member is purged](false-attestation-marks-pages.md)
- [Former staff can mark pages with junk](former-staff-junk-marks-pages.md)
- [A rotation whose past was lost left a hole in history](rotation-without-its-past.md)
- [Under junk, late messages were not found above 900 keys](many-epochs.md)
- [A follower with a fast clock missed what was sent while it was away](fast-clock-skips-on-resume.md)
- [Under junk, page after page waited for a key that did not come](pages-wait-again-for-a-key.md)
- [After a power cut, a bot could skip posts](bot-skips-after-a-power-cut.md)
- [Pages that waited for a key stopped all history from loading](keyless-pages.md)
- [Pages stayed partial long after relays had stopped sending junk](junk-once-spoils-history.md)
- [Backdated reactions got round a timeout](backdated-reactions.md)
- [A post that overtook its author's ban stayed on the page](post-after-ban-stays.md)
- [An emptied relay's answer was kept as final](emptied-relays-answer-is-final.md)
- [An export after leaving had no private channels](export-after-leaving-drops-private-channels.md)
- [A page of a followed channel was called whole while offline](offline-page-is-called-whole.md)
- [A poll missed a post between two wrong clocks](poll-misses-a-post-between-two-clocks.md)
- [A follower who came back never stored a removed member's posts](returner-loses-a-kicked-members-posts.md)
- [Following closed gaps that it had not filled](search-and-export-skip-posts.md)
- [`read --follow` into a stalled pipe never told of a deletion](slow-follower-loses-changes.md)
- [Posts that staff had hidden stayed out of search and exports after the undo](undone-purge-stays-out-of-exports.md)
- [An old wipe marks a later channel](old-wipe-marks-a-later-channel.md)
- [Replaced relays make a search incomplete](replaced-relays-make-search-incomplete.md)
- [The search for edits ignored lost and uncarried history](edits-in-a-gap-are-missed.md)
- [`read --follow` skipped new posts with early dates](follow-skips-early-dates.md)
- [Old posts lacked their reactions, and gaps in the mentions stayed](gaps-in-reactions-and-mentions.md)
- [Every read by a newcomer without history took five seconds](newcomer-reads-slowly.md)
- [Two series of pages disturbed each other](pager.md)
- [A rotation that nobody could open gave followers a gap](rotation-that-nobody-opens.md)
- [One missing key marked the results of every channel](search-is-marked-by-one-key.md)
- [A page showed the later of two rival posts under slow mode](slow-mode-at-a-pages-end.md)
- [A thread with no replies lacked its root](thread-without-replies-lacks-its-root.md)
- [A follow just after a page left a gap](follow-after-a-page-leaves-a-gap.md)
- [`read --follow` prints more old posts than its limit](follow-prints-old-lines.md)
- [A wipe marks a former channel](wipe-marks-a-former-channel.md)
- [Four alarms that were not traced](untraced-false-alarms.md)
- [A lagging follower's pages and searches passed for whole](lagging-follower-gets-whole-pages.md)
- [Reads gave up while their data was coming](reads-give-up-while-data-flows.md)
- [A read blamed all the relays during a run of rotations](read-blames-all-relays.md)
- [Each deletion fetched all the earlier ones](each-deletion-fetches-all-earlier-ones.md)

## The relay's disk

- [A mirror stopped at a large event](mirror-stops-at-a-large-event.md)
- [A relay lost what it had confirmed after one failed sync](failed-sync.md)
- [One damaged byte made a relay delete every later event](damaged-journal-is-cut-off.md)
- [A relay never started again after a power cut](torn-commit.md)
- [A relay said OK to an event that a reader was never sent](refused-event-returns.md)
- [A relay on a failing disk never answered again](writer-hangs.md)
- [A relay that was killed during its first start never started again](first-start.md)
- [An upgraded relay hid its old data](upgrade.md)
- [Some copies of a store kept its name](copy-restored-in-place-keeps-its-name.md)
- [A damaged table looked healthy](damaged-table-looks-healthy.md)
- [An envelope that imitated a commit kept the relay down](envelope-imitates-a-commit.md)
- [A flipped commit number overwrote envelopes](flipped-commit-number-overwrites.md)
- [Health under a path was always 200](health-under-a-path-is-always-200.md)
- [A kill forgot the new write key](kill-forgets-the-new-write-key.md)
- [`lost+found` stopped the expiry of files](lost-and-found-stops-file-expiry.md)
- [One missing file deleted a whole table](missing-marker-deletes-the-log.md)
- [An older journal was cut in silence](older-journal-is-cut-in-silence.md)
- [A paused export blocked backups](paused-export-blocks-backups.md)
- [Queries stopped while writes failed](queries-stop-while-writes-fail.md)
- [Going back one release hid envelopes](rollback-hides-envelopes.md)
- [Root's backup locked the relay out](roots-backup-locks-the-relay-out.md)
- [A restored store kept a name, and had no date](second-restore-keeps-the-store.md)
- [An export of a running relay failed now and then](export-races-with-its-relay.md)
- [A hard link renames a relay's store](hard-link-renames-the-store.md)
- [A healthy store is renamed](healthy-store-is-renamed.md)

## Sends under a stale key

- [A partition during a change of relays left two majorities](move-in-a-partition.md)
- [Demoting a steward withdrew her word for refilled relays](voucher-of-former-staff.md)
- [A wiped relay counted as a witness once its old events were replayed](replayed-relay-vouches.md)
- [Wiped relays vouched for an old key](empty-relays-vote.md)
- [An outage in the middle of a refill holds every send](outage-during-a-refill.md)
- [One stall made a client wait half a minute for a swallowed request](start-after-swallowed-requests.md)
- [A rotation that stock relays did not push was not noticed](stock-sync.md)
- [A saved ban that nothing cited was never learned](uncited-ban.md)
- [A member who started missed a ban that lay under later events](uncited-at-start.md)
- [A false claim to have packed the log hid a buried ban](uncited-under-a-false-pack.md)
- [A banned moderator's false mark of a pack went on hiding bans](false-marks.md)
- [Sitting staff could slow every start with false dates](false-dates-slow-every-start.md)
- [A stranger's copy of a rotation kept it from being passed on](strangers-copy.md)
- [A moderator hid her own rotation, so that nobody could send or ban her](irremovable.md)
- [The relays that hold a rotation are slower than those that hide it](slow-holders.md)
- [One member had a ban that nobody else got](shown-to-one.md)
- [An action at the end of a burst was missed](action-after-a-burst-is-missed.md)
- [Keys that were dealt before a ban were signed after it](dealt-keys-outlive-a-ban.md)
- [Relays that had all lost their data vouched for an old key](emptied-old-relays-take-a-stale-post.md)
- [A queued post went out before the queued ban's rotation](queued-post-overtakes-a-ban-now.md)
- [A new device took a restored relay for a witness](restored-relay-vouches-to-a-new-device.md)
- [A steward on a slow line left the banned reading for minutes](shift-change.md)
- [A steward among liars can give a banned account a new key](steward-rotates-past-a-ban.md)
- [A wiped relay's word that something does not exist was believed](wiped-relays-deny.md)
- [A link from before a move can lead to the old key](old-link-old-key.md)
- [The owner vouched for a restored relay that lacked her log](owner-vouches-before-her-log-is-back.md)
- [After a restore, a member who missed a rotation cannot send](lost-key-waits-for-a-steward.md)
- [An admission that a later command saved brought no key](queued-admission-loses-its-key.md)
- [A grant that raced a checkpoint hid its holder's rotation](late-grant-hides-a-rotation.md)

## Hostile and former staff

- [A ban was lost at the next restart](undone-at-restart.md)
- [A ban that followed a raced demotion never reached the owner](raced-demotion.md)
- [Returners could not place a ban, and sent under the old key](hidden-past.md)
- [A banned moderator's branch hid her ban from returners](returner.md)
- [A moderator put off her own ban without end](drip-feed.md)
- [Someone who was invited without history read it](no-history.md)
- [A removed member read on in a private channel](private-channel-reopened.md)
- [A former member of a private channel held its messages](channel-hold.md)
- [Former staff kept live chat from being shown](muted.md)
- [A banned moderator's void rotations kept clients busy](void-rotations.md)
- [Stewards signed junk that every newcomer had to download](laundering.md)
- [A liar's forged events were downloaded without limit](forgeries.md)
- [A rotation with no parent held everyone's messages](withheld-parent.md)
- [Staff read and sent late while pardoned members waited](stalled-stewards.md)
- [A thousand pardoned members could not come back by their invite](thousand-pardons.md)
- [Pardoned members waited as long as puppets do](slow-pardon.md)
- [A moderator hid an equal's ban from returners](crowded-out.md)
- [Someone who was banned came back by the same invite](invite-outlives-ban.md)
- [Someone who was banned came back by an account that had joined and left](spare-account-outlives-ban.md)
- [A moderator hid the past of a ban and then resigned](hider-resigns.md)
- [A rotation on top of a long chain held every send](long-chain.md)
- [A flood of the log kept its author's ban from some members](flood-outruns-ban.md)
- [Four large envelopes came again with every sync](heavy-syncs.md)
- [Four large envelopes kept the owner's line full](heap-keeps-the-owners-line-full.md)
- [Forty equals hid a buried ban from a member who started](many-equals-hide-a-ban.md)
- [A sync missed a rotation among two hundred](long-burst-of-rotations.md)
- [A private channel's void key is not passed on](void-channel-key-is-not-passed-on.md)
- [A burst of large rotations holds sends on a slow line](large-burst-holds-sends.md)
- [An equal's junk hid a rotation from a sync](buried-at-sync.md)
- [A steady stream from a moderator put off her ban on a slow line](steady-stream.md)
- [Slow stock relays held a staff command](slow-stock-relays-hold-staff.md)
- [A made-up ban makes an invite need approval](made-up-ban-closes-an-invite.md)
- [A moderator's steady stream delayed members on slow lines](stream-delays-members.md)
- [Members stopped hearing staff who had been busy](busy-staff-go-unheard.md)
- [A steward could demote an honest junior for one accident](honest-moderator-demoted.md)
- [Every start downloaded all of a moderator's odd events](odd-heap.md)
- [A member handed round an envelope that no relay would store](unstorable-envelope.md)
- [A sync missed one rotation among a dozen of the same second](many-rotations.md)
- [One liar filled its answers with large events for free](free-answers.md)
- [A member's flood made readers hang up on every stock relay](flood-cuts-off.md)
- [One liar held the first message after every start for 30 s](dragged-look.md)
- [A private channel's rotation held its members' messages in every channel](private-orphan.md)
- [A signed date at the end of time stopped clients](a-signed-date-stops-clients.md)
- [A channel that was dated in the future passed for whole](future-channel-passes-for-whole.md)

## Requests that never end

- [Short commands left a queued post unsent](short-commands-leave-a-post.md)
- [Four full relays stalled a sender and a change of relays](full-relays.md)
- [A relay that dropped one request was never used again](unanswered-once.md)
- [What others published on an honest relay was held against that relay](shut-out.md)
- [One message that the relays refuse holds up every later one](refused-message-holds-the-outbox.md)
- [One liar's endless answer kept a returner from sending](endless-answers.md)
- [A stranger's burst made a client hang up on honest relays](closed-subscription-burst.md)

## Stalling a relay

- [One address could stall a relay](relay-stalls.md)
- [One address stalled a relay with feeds that its envelopes were checked against](feed-matching-stall.md)
- [Many addresses together can exhaust a relay](many-addresses-exhaust-a-relay.md)
- [A client downloaded a message that never ended](endless-fragments.md)
- [One liar kept a mirror from ending](mirror-never-ends.md)
- [Allowing a proxy to mirror allowed everyone](allow-mirror-opens-to-all.md)
- [A reverse proxy queued chat ahead of bans and OKs](proxy-queues-chat-ahead-of-a-ban.md)
- [Rewritten notes filled the common share](rewritten-notes-fill-the-common-share.md)
- [A share stayed full after its chat had expired](share-stays-full-after-expiry.md)
- [A stolen key keeps the community's share](stolen-key-keeps-the-share.md)
- [Forged copies were checked at thirteen times their address's rate](forged-copies-pass-the-rate-limit.md)
- [A very large flag stopped a relay](large-flag-stops-a-relay.md)

## Losses and leaks

- [A raw photo went out with its position](raw-photo-keeps-its-place.md)
- [A passphrase does not encrypt stored messages](passphrase-skips-messages.md)
- [A post that was sent from a full disk went out again to a newcomer](full-disk-resends-a-saved-post.md)
- [A deleted post's words stayed in the search index](deleted-words-stay-in-the-index.md)
- [The author of a removed post cannot delete its files](removed-post-keeps-its-files.md)
- [A full disk hid messages](full-disk-hides-messages.md)
- [A power cut could lose mentions](power-cut-loses-mentions.md)
- [Words for a private channel went to everyone](private-words-go-to-general.md)
- [Undo let the thief in](undo-lets-the-thief-in.md)
- [A backdated action escaped undo](backdating-escapes-undo.md)
- [A queued removal was left unfinished](queued-removal-is-left-unfinished.md)
- [An open tab gave the passphrase to whoever took the port](open-tab-gives-the-passphrase.md)
- [A tab said that the app had stopped, while it was running](tab-says-the-app-has-stopped.md)
- [The key was left in the clear](key-left-in-the-clear.md)
- [Edits and deletions did not share the fate of a post that was still in the outbox](cancelled-posts-edit-goes-out.md)
- [A post that was sent again reached people who may not read it, and changed its place](resent-post-changes-its-audience.md)
- [A post that was sent again came back after its deletion](resent-post-undoes-its-deletion.md)
- [A post was saved under a key that no relay had](post-under-a-key-that-no-relay-has.md)
- [After an upgrade, a post passed the held ban that it was queued behind](upgraded-post-passes-a-held-ban.md)
- [A device on a checkpoint knew of no earlier relays](checkpoint-hides-a-move.md)

## Wrong answers

- [A first search missed a new direct message](first-search-misses-a-request.md)
- [`outbox --cancel` said that a queued pick had been carried out](cancel-of-a-pick-says-it-is-done.md)
- [A member who returned under a new name kept the old one](returner-keeps-her-old-name.md)
- [A private channel's topic was given as blank](private-topic-is-blank.md)
- [A leaver is given later names and topics as blank](leavers-channels-are-blank.md)
- [The app's queued commands were not checked again](app-queued-command-is-not-checked.md)
- [A wrong clock spoiled staff commands](wrong-clock-in-staff-commands.md)
- [A command hit a namesake](command-hits-a-namesake.md)
- [A void ban was reported as done](void-ban-reported.md)
- [What was shown rolled back after a kill](shown-state-rolls-back.md)
- [A stalled disk left raiders out of a ban](stalled-disk-misleads-staff.md)
- [A full disk hides work that could not be cancelled](full-disk-hides-uncancelled-work.md)
- [A full disk hides a message that could not be cancelled](full-disk-hides-uncancelled-message.md)
- [After a queued join, a message went to the previous community](queued-join-sends-elsewhere.md)
- [Deleted text was still shown](deleted-text-still-shown.md)
- [The last of 16 mentioned members is not told of a deletion](last-mention-misses-a-deletion.md)
- [Junk on one relay kept a search from checking its results](one-relay-spoils-searches.md)
- [A restored home did work that had been withdrawn](restored-home-runs-withdrawn-work.md)
- [Moves and refills lose cancellations](withdrawals-are-not-copied.md)
- [Queued work waited for a majority that the community had not asked for](queued-work-waits-for-a-majority.md)
- [One flipped bit voided a moderator](flipped-bit-voids-a-moderator.md)
- [A fast clock froze an edit](edit-is-frozen-by-a-fast-clock.md)
- [One damaged community stopped all the others](one-damaged-community-stops-all.md)
- [A suspended process hung the rest](suspended-process-hangs-the-rest.md)
- [Smaller faults of the app and the command line](smaller-app-faults.md)
- [Edits, deletions and removals were saved and had no effect](api-saves-what-has-no-effect.md)
- [`send --lines` gave the wrong number](lines-are-misnumbered.md)
- [There is no rescue without the owner's key](no-rescue-without-the-owners-key.md)
- [One name was taken for another](one-name-is-taken-for-another.md)
- [A new device called itself caught up on the founder's part of the log](recover-denies-a-member-after-two-owners.md)
- [A removed member could open later vouchers](removed-member-opens-vouchers.md)
- [A caller never heard that its message was saved](saved-message-stays-queued.md)
- [A short stall froze the app's list of members](short-stall-freezes-the-roster.md)
- [A slow answer was taken for a wrong clock](slow-handshake-sets-the-clock-back.md)
- [Deletions wait in turn for a hung relay](hung-relay.md)
- [Thousands of void rotations could stop the owner's client for half a minute](void-rotations-stall-the-owner.md)
- [A search for "zoe" did not find Zoë](name-with-an-accent.md)
- [An edit that was written offline lost to an earlier one from a fast clock](offline-edit-loses-to-a-fast-clock.md)
- [A slow clock gave posts wrong dates for good](slow-clock-redates-stored-posts.md)
- [One emoji made two reactions](one-emoji-two-reactions.md)
- [On relays that tell no time, an answer can precede its question](order-without-date.md)
- [A post that was sent twice was listed after its answers](resent-post-follows-its-answer.md)
- [The order of arrival decided which edits a post was judged by](sixteen-lists-of-posters.md)
- [Small surprises of the command line and of search](command-line-oddities.md)
- [A post for a reply's thread was in no thread that is shown](nested-thread.md)
- [Search missed some words, and confused others](search-splits-other-scripts.md)
- [A long burst of one sender was shuffled](long-burst-is-shuffled.md)
- [Over 1,024 calls at once lost their order](many-calls-lose-their-order.md)
- [A switch of format was called queued, and was not](switch-is-called-queued.md)
- [A device on a checkpoint rolled back with its relays, and blamed the voucher](checkpoint-device-rolls-back.md)
- [The log took back a list of relays that all relays had stored](log-takes-back-a-stored-change.md)

## Joining and leaving

- [A founder whose clock was far ahead waited 20 s](founder-with-a-fast-clock-waits.md)
- [Joining again within the second of an admission failed](rejoining-within-a-second.md)
- [Giving up a role overtook accepted posts to its channel](role-drop-overtakes-posts.md)
- [Someone added to a private channel could never read what followed](added-member-misses-later-posts.md)
- [A newcomer without history could never read what followed her approval](approved-newcomer-misses-later-posts.md)
- [An heir was told that nobody was waiting](heir-never-sees-earlier-requests.md)
- [A leave just after a retraction went unanswered](last-leave-is-lost.md)
- [A running app did not take up a command's request to join](app-leaves-a-queued-join.md)
- [An old join undoes a later leave](old-join-undoes-a-leave.md)
- [A second leave undoes a later join](second-leave-undoes-a-later-join.md)
- [After a fast clock, a leave could not be taken back](fast-clock-keeps-a-leave.md)
- [Someone who has left reads on until the next rotation](leaver-reads-on.md)
- [Short commands went on saying "leaving" after a leave was taken back](stay-is-never-recorded.md)
- [A queued join was dropped if several stewards answered the leave](twice-answered-leave-drops-a-join.md)
- [A leave, pick or post from a device that was behind was dropped](offline-leave-vanishes.md)
- [A fast clock revives work that a removal had ended](fast-clock-revives-old-work.md)
- [A slow clock loses an offline pick or drop](slow-clock-loses-a-drop.md)
- [A pick under a fast clock blocked its drop](fast-pick-blocks-its-drop.md)
- [A drop that took back a waiting pick was sent only once](drop-exits-0-unsent.md)
- [A staff member's offline pick does not take back her queued drop](staff-pick-leaves-a-queued-drop.md)
- [A pick that another device had taken back stayed queued](dropped-pick-comes-back.md)
- [`leave` exited with 0 though no relay had the request](leave-is-lost-with-the-stewards-absence.md)
- [A drop that was queued before its pick was granted waited for ever](queued-drop-is-never-answered.md)
- [A lockdown made a sender forget a post that only a minority had](minority-post-is-dropped-by-a-lockdown.md)
- [A running app did not take up a command's pick](app-misses-a-commands-pick.md)
- [Another device repeated a wish that the member had given up](other-device-repeats-a-wish.md)
- [Requests vanished behind a raid, or after a week](raid-buries-an-applicant.md)
- [A stored request outlived its retraction](stored-request-outlives-its-retraction.md)
- [An invite without history opened it by turning void](void-invite-opens-history.md)
- [A void member's key opened a private channel's later topic](void-member-reads-a-private-topic.md)
- [A steward granted a request that had been taken back](withdrawn-request-is-granted.md)
- [A deleted file stayed on its servers after a leave](leave-keeps-a-deleted-file.md)
- [A resumed follower missed edits and deletions](resumed-follower-misses-changes.md)
- [Leaving in the web app dropped posts that waited for their files](leave-in-the-tab-drops-sent-posts.md)
- [A suspended process held up the others on its home](suspended-process.md)
- [A follower on hung lines called its pages whole](hung-follower-calls-a-page-whole.md)
- [A returner's threads waited 5 s](returner-waits-5-s.md)
- [A link to a stored post waited 12 s](stored-post-waits-12-s.md)
- [The app never filled a gap that a command had left](commands-gap-is-never-filled-by-the-app.md)
- [A leave or a block overtook accepted messages](leave-overtakes-a-goodbye.md)
- [A steward who stopped after an admission held all chat](half-an-admission-holds-chat.md)
- [On a checkpoint, a member who had come back passed for a newcomer](returner-passes-for-a-newcomer.md)

## Direct messages

- [Added relays lack a member's blocks and requests](added-relays-lack-blocks-and-requests.md)
- [A direct message cannot be deleted once the other has left](ended-conversation-keeps-its-posts.md)
- [A lockdown or timeout gave up a message in an existing conversation](lockdown-gives-up-a-direct-message.md)
- [A block that was made after leaving never reached the relays](block-after-leaving-stays-on-one-device.md)
- [A new device knew of no block after a move](block-is-left-behind-by-a-move.md)
- [A blocked member went on writing by edits, and search went by a text that was not shown](blocked-member-edits.md)
- [Closing a conversation ended its block](closing-lifts-a-block.md)
- [Saved direct messages were never listed](dm-from-one-who-left-never-comes.md)
- [`moot dm sam` went to the member who had been called sam](dm-goes-to-a-names-former-holder.md)
- [A conversation that a move left behind passed for whole after 30 days](dm-left-behind-by-a-move.md)
- [A request under 500 later mentions never came](dm-under-mentions.md)
- [A direct message after a move did not reach a new device](new-message-after-a-move-is-never-listed.md)
- [Blocks did not hold, and closing hid messages that nobody had seen](offline-reply-lifts-a-block.md)
- [Search on a new device skipped blocked and closed conversations](search-skips-conversations.md)
- [A file that an operator had taken down stopped every move](takedown-blocks-moves.md)
- [A conversation passed for whole on relays that had all been wiped](wiped-conversation-passes-for-whole.md)
- [A first direct message by name is refused](first-dm-is-refused.md)
- [A later answer leaves a conversation closed](later-answer-leaves-it-closed.md)
- [A device on 0fc936e misses conversations](old-device-misses-conversations.md)
- [A request is listed though requests are off](requests-off.md)
- [A link into a new conversation was refused](their-conversation.md)
- [A second device's block showed what the first had hidden](two-devices-block-twice.md)
- [An offline block did nothing](block-is-dropped.md)
- [A repeated offline block beats a later unblock](repeated-block-beats-a-later-unblock.md)
- [`moot dms` was incomplete after leaving](dms-after-leaving.md)
- [A search found a post that a blocked member had deleted](app-finds-a-blocked-members-deleted-words.md)
- [An unanswered request reads as incomplete after a wipe](unanswered-request-after-a-wipe.md)

## Homes and devices

- [An app that was suspended could keep the archive locked](suspended-app-keeps-the-archive-locked.md)
- [`forget` in the app dropped queued work and the recovery key](api-forget-drops-queue-and-recovery-key.md)
- [A command's post overtakes one that a running app holds](command-overtakes-a-queued-post.md)
- [The app's `forget` dropped a queued leave, role drop or block](app-forget-drops-a-queued-wish.md)
- [The app ignored the passphrase for a new home](app-ignores-the-passphrase-of-a-new-home.md)
- [A site whose data was cleared called a message kept](cleared-site-calls-a-message-kept.md)
- [Two copies of a home share no read marks](copied-home-shares-no-read-marks.md)
- [One damaged page stopped the app, and was not named](damaged-page-stops-the-app.md)
- [An empty passphrase passed for protection](empty-passphrase-protects.md)
- [A command that failed was carried out](failed-command-is-carried-out.md)
- [A fast clock stopped devices on relays that tell no time](fast-clock-stops-devices-on-strfry.md)
- [Full storage shut a sound community, and allowed no backup](full-storage-shuts-a-sound-community.md)
- [Linking claimed a device that had nothing](link-claims-a-device.md)
- [A link code dropped the last slash of a relay's path](link-code-drops-the-last-slash.md)
- [The list of communities dropped its oldest](list-drops-communities.md)
- [`chown -R` gave up a home's queued work](moved-home-drops-outbox.md)
- [On a slow line, commands never got a new key](slow-line-gives-up-on-the-key.md)
- [Removing an unreachable community unlisted it for good](offline-forget-unlists-for-good.md)
- [A program from before an upgrade took queued work, and gave it up](old-program-takes-the-outbox.md)
- [A byte order mark became part of a passphrase, or spoilt a key](passphrase-file-with-bom.md)
- [A passphrase left the bare key in the browser](passphrase-leaves-the-bare-key.md)
- [A refused `forget` ended every follow](refused-forget-ends-follows.md)
- [A community that was joined again did not reach the other device](rejoined-community-does-not-follow.md)
- [Removing the one relay that kept old chat lost it](remove-leaves-only-forgetful-relays.md)
- [A restored home left again](restored-home-leaves-again.md)
- [A running app missed what commands did in its home](running-app-misses-a-join.md)
- [Drafts lay in the clear in the browser's profile](unsent-words-lie-bare-on-disk.md)
- [A private channel that 0.1.0 queued is set aside](upgrade-mishandles-queued-private-channels.md)
- [Two devices that wrote together overwrote each other](devices-overwrite-each-other.md)
- [A backup did not bring back every community](backup-misses-communities.md)
- [A withdrawn request to join stays in the member's list](withdrawn-request-stays-listed.md)
- [Commands on a second device kept the old name](renamed-on-one-device.md)
- [After a `forget`, commands went to another community](forget-redirects.md)
- [A pipe lost the recovery key](piped-create.md)
- [A running app of 0fc936e stops once its home is upgraded](old-app-stops-after-an-upgrade.md)
- [A command hung after a panic](command-hangs-after-a-panic.md)
- [A read that failed was a panic, and the app stayed closed](read-error-panics.md)
- [A read that failed lost stored posts](failed-read-loses-posts.md)
- [Many communities ran out of files](many-communities-run-out-of-files.md)
- [A browser's first passphrase failed with several communities](passphrase-fails-with-several-communities.md)

## Clusters

- [A second `broker start` called a healthy log damaged](second-broker-start.md)
- [A cluster's backup lacked acknowledged events](backup-lacks-acknowledged.md)
- [The brokers' check missed damage, and refused torn writes](broker-check-misses-damage.md)
- [A cluster multiplied its shares](cluster-multiplies-quotas.md)
- [A converted relay served a part, as a new store, without its listings](converted-relay-serves-part.md)
- [Catching up undid a deletion](deletion-undone-by-catching-up.md)
- [An emptied broker could cut the good copies](emptied-broker-cuts-good-copies.md)
- [An import stayed on one process](import-stays-on-one-process.md)
- [An interrupted conversion emptied the folder](interrupted-conversion-empties-the-folder.md)
- [A large event wrecked a conversion](large-event-wrecks-a-conversion.md)
- [A log's loss went unnoticed](loss-after-the-last-envelope.md)
- [A topic with one replica was accepted](topic-with-one-replica.md)
- [A conversion doubled the shares](conversion-doubles-the-shares.md)
- [A conversion stranded a relay's files](conversion-strands-files.md)
- [A cluster that was restored whole kept its name](rolled-back-cluster-keeps-its-name.md)
- [A process with an empty folder vouched for restored brokers](empty-process-vouches-for-a-restored-log.md)
- [A rolling restart lost a listing](rolling-restart-loses-the-listing.md)
- [An import during an upgrade renamed a cluster](import-while-upgrading-renames-the-cluster.md)
- [Brokers that were rolled back kept a cluster down for minutes](rolled-back-brokers-cost-minutes.md)
- [A cluster hid that it had begun as a backup](cluster-hides-a-restore.md)
- [A full common share refused a request for the key](full-common-share-refuses-a-key-request.md)
- [A relay believed damaged files beside its store](damaged-side-file-is-believed.md)
- [Wiped relays with `--carry` got no files back](wiped-carrying-relays-get-no-files-back.md)
- [Strangers can read who is staff](strangers-read-the-staff.md)
- [A restored relay with `--carry` ignored later appointments](restored-relay-ignores-appointments.md)

## Mentions and unread marks

- [After a theft was undone, sleeping devices got no notification](theft-ends-notifications.md)
- [A new community's layout came before any call could name it](layout-before-its-community.md)
- [A closed tab lost its read marks for other devices](closed-tab-loses-read-marks.md)
- [A resignation overtakes a mention of everyone](resignation-overtakes-a-call.md)
- [An edit of a post from a member's absence counts as a mention that cannot be shown](mention-of-an-unreadable-post.md)
- [Slow mode swallowed a mention from the second in which it was set](slow-mode-swallows-earlier-mentions.md)
- ["Mark all as read" left mentions in threads unread on other devices](mark-all-read-misses-threads.md)
- [A deleted mention's notification keeps its words](deleted-mention-stays-notified.md)
- [A mention that an edit added was counted but not announced, and a rebuilt store lost its mentions](edit-mention-has-no-event.md)
- [Names and edits: a renamed member was not mentioned, a request could mention, and a name taken back did not count](edit-misses-a-renamed-member.md)
- [A glance at a channel marked all of it read](glance-marks-all-read.md)
- [A hand-over swallows the former owner's mention of everyone](hand-over-swallows-an-everyone.md)
- [A mention that no device had shown counted as read](late-mention-counts-as-read.md)
- [A mention from before a lockdown never reached a member who came back during it](lockdown-swallows-earlier-mentions.md)
- [What an earlier version could not read never came](mention-before-an-upgrade-never-comes.md)
- [A returner got only the newest 32 mentions of everyone](old-calls-are-dropped.md)
- [A restarted bot missed just the posts that named it](restarted-bot-misses-posts-that-name-it.md)
- [A newcomer's search made old channels unread](search-makes-old-channels-unread.md)
- [A mention stayed unread on an idle device](read-on-one-device.md)

## The app's screens

- [Quoted asterisks in brackets vanished](bracketed-asterisks-vanish.md)
- [The up arrow edited a post that staff had removed](arrow-up-edits-a-removed-post.md)
- [The app could not remove a file's caption](app-keeps-a-caption.md)
- [A completed name that was deleted was still mentioned](deleted-name-is-still-mentioned.md)
- [After a reload, the up arrow edited the post before a queued one](arrow-up-skips-a-queued-post.md)
- [Closing one tab locks the other](closing-a-tab-locks-the-other.md)
- [A forced reload took the new version](forced-reload-takes-the-new-version.md)
- [Half an emoji lost the message](half-an-emoji-loses-the-message.md)
- [A short outage of the site's host ended notifications](hosts-blip-ends-notifications.md)
- [After a link to the newest post, the timeline did not follow](link-to-the-newest-does-not-follow.md)
- [A menu stayed on screen after Escape](menu-stays-after-escape.md)
- [Another tab turned notifications on again](other-tab-turns-notifications-on.md)
- [A link was drawn with another host than its own](reversed-link-shows-another-host.md)
- [A second offline edit undid the first](second-offline-edit-undoes-the-first.md)
- [Small faults of the app's screens](small-faults-of-the-screens.md)
- [Asterisks, leading numbers and escapes in links were not shown as typed](text-is-not-shown-as-typed.md)
- [The up arrow edited a cancelled post](up-arrow-after-cancel-loses-the-text.md)
- [A tab that woke showed old text, and hid a hole](woken-tab-shows-a-deleted-post.md)
- [Faces lost their underscores](faces-lose-their-underscores.md)
- [Pasted code loses its indentation](pasted-code-loses-indentation.md)
- [Sign out deleted the only copy of an account unasked](sign-out-deletes-the-only-copy.md)
- [Lock lost the words that waited behind a file](lock-loses-waiting-words.md)
- [Sign out deleted another tab's drafts unasked, and after a lock one tab took another's](tabs-lose-drafts.md)
- [A reply marked a whole backlog as read](reply-marks-a-backlog-read.md)
- [A click removed the post of the next case](click-hits-the-next-case.md)
- [Typing a second line stopped the timeline from following](second-line-stops-the-timeline.md)

## Staff decisions, roles and owners

- [A delayed demotion voided a ban that was saved days later](delayed-demotion-voids-a-ban.md)
- [Editing a staff role changed nothing for its holders](edited-role-keeps-its-powers.md)
- [A grant to a banned account was saved, and gave it the request key](grant-to-the-banned-succeeds.md)
- [A hand-over left private channels with nobody to pass on their keys](hand-over-strands-private-channels.md)
- [An heir's new device could read nothing from before her time](former-staffs-deliveries-are-not-read.md)
- [An heir who had asked to leave was told that she was leaving](heir-has-asked-to-leave.md)
- [An heir's home kept the founder's key, and only that home had the history](heir-keeps-the-founders-key.md)
- [A moderator's leave voided her saved ban](leave-voids-a-saved-ban.md)
- [An admin who resigned or was lowered kept her roles' channels](lowered-admin-keeps-reading.md)
- [An old decision that reached one relay can overrule a newer one](old-decision-on-one-relay.md)
- [An unpublished hand-over voided all that the new owner had done](old-hand-over-voids-the-new-owners-ban.md)
- [An older pick gave back a role that staff had taken](older-pick-overrules-a-take.md)
- [A promotion brought back a removed post](promotion-brings-back-a-removed-post.md)
- [A demotion left a closed role](queued-demotion-leaves-a-role.md)
- [Queued work was set aside wrongly, or overruled a newer ban](queued-revoke-of-two-is-dropped-for-one.md)
- [A deleted staff role kept a holder](queued-role-deletion-leaves-a-holder.md)
- [The raid tools chose holders of member roles](raid-tools-choose-role-holders.md)
- [An old resignation ended a later grant](resignation-undoes-a-later-grant.md)
- [A second take undid the heir's own removals](retake-undoes-own-bans.md)
- [A role past the limit hid an old one](roles-past-the-limit-push-out-old-ones.md)
- [A thief's other account outlived the take](take-keeps-whom-the-thief-let-past-approval.md)
- [A take with `--ban` voided that moderator's bans, and did not say so](take-with-a-ban-lets-others-back-unlisted.md)
- [Threads and pins exited 0 with posts missing](threads-and-pins-drop-their-doubts.md)
- [A time of day, or milliseconds, chose the wrong members for a ban](time-of-day-bans-the-whole-day.md)
- [An undo took too much, left things behind or misdescribed them](undo-does-the-wrong-thing.md)
- [Undoing each of two bans leaves the account banned](two-undos-leave-a-ban.md)
- [A void private channel could not be named again](void-private-channel-cannot-be-reissued.md)
- [The end of a hand-over woke nothing](hand-over-drops-a-wake-up.md)
- [A queued `--revoke-invites` missed the invite that its target came by later](queued-revocation-misses-later-invites.md)
- [Queued staff work misjudged three other decisions](queued-work-misjudges-later-decisions.md)
- [Taking a community back left some of the thief's guests in](take-keeps-the-thiefs-guests.md)
- [An undo missed what its target had opened](undo-misses-what-was-opened.md)
- [A second take lifted the first one's bans](second-take-lifts-the-first-takes-bans.md)
- [Undos and takes ignored a withdrawn ban](undo-ignores-a-withdrawal.md)
- [An undo missed an unban beside a withdrawal](undo-misses-an-unban.md)
- [A ban of newcomers took those who had a role](raid-ban-takes-role-holders.md)
- [A lost owner's key read on after it was replaced](lost-owner-reads-on.md)
- [A founder's first relay had to be open to all](first-relay-needs-open.md)
- [An overtaken ban went out all the same](overtaken-ban-leaves-the-disk.md)

## Files

- [A deleted file outlasted a move, a closed store and a restored backup](deleted-file-comes-back.md)
- [`download` gave the file of a deleted post](download-misses-a-deletion.md)
- [`send` saved a post whose file no server had](send-saves-a-post-without-its-file.md)
- [A deleted file stayed on a server, and nobody was told](deleted-file-stays.md)
- [A download replaced a pipe with a plain file](download-replaces-a-pipe.md)
- [Four small faults](small-untraced-faults.md)
- [Files lay only on servers that let them expire](files-expire-before-their-posts.md)
- [A second file's path is posted as text](glob-posts-a-local-path.md)
- [An owner without the early keys left their files behind](heirs-move-drops-earlier-files.md)
- [A bare Motion JPEG is cut to one frame](motion-jpeg-is-cut-to-one-frame.md)
- [A move left behind the files of posts that the owner's device did not show](move-drops-hidden-files.md)
- [A change succeeded without the files of private channels](move-drops-private-files.md)
- [A post with a file was not queued](offline-file-is-never-sent.md)
- [Files went to too few servers, or to one that could not be read](other-peoples-file-servers.md)
- [A former server's outage gave files up for good](outage-passes-for-a-lost-file.md)
- [Pictures and videos were sent with their place, and cleaning destroyed a TIFF](pictures-keep-their-place.md)
- [A rescue copied no files, and giving up never named them](rescue-copies-no-files.md)
- [A server that only said that it had a file was never given it](server-only-says-it-has-a-file.md)
- [Commands neither carried nor deleted files](short-commands-leave-files.md)
- [A steward did not notice a relay that lost only its files](steward-misses-lost-files.md)
- [Files on a voided list's server could not be copied back](take-strands-files-on-a-voided-list.md)
- [Deleting one post took another's file](two-posts-share-a-file.md)
- [A steward without the early keys refills none of their files](keyless-steward-refills-no-files.md)
- [A move retired the only good copy of a file](move-retires-the-only-good-copy.md)
- [After a move, a conversation's large file slowed every command](large-file-slows-every-command.md)
- [A slow server is given its files again](slow-server-is-given-its-files-again.md)
- [A server that was listed again kept a deleted file](relisted-server-keeps-a-deleted-file.md)
- [A copy by a former member outlived its post](copy-outlives-its-copier.md)
- [Relays that never took files need receipts](fileless-relays-need-receipts.md)
- [A file's second send is not queued](second-send.md)
- [A command deleted a file that another process was queueing](command-deletes-a-queued-file.md)
- [A post that never went out left its file on the servers](deleted-waiting-post-keeps-its-file.md)
- [`moot edit` could not remove a caption](edit-cannot-remove-a-caption.md)
- [A proxy's 404 or a portal's redirect destroyed a queued file](proxys-404-destroys-a-queued-file.md)
- [A refused file held later texts in the tab](refused-file-holds-texts.md)
- [A text was refused as a video](text-is-refused-as-a-video.md)
- [A queued file's name lay bare in the browser's profile](unsent-file-bare.md)

## Found by attacking those fixes

- [A command hit the namesake of an account that had just gone](namesake-outside-the-list.md)
- [Approving a name admitted its namesake](approve-admits-a-namesake.md)
- [A name on a post that this device had not read](namesake-on-an-unread-post.md)
- [A name on a post that had been hidden](namesake-on-a-hidden-post.md)
- [A name changed hands, and private words went to everyone](channel-name-changes-hands.md)
- [A rogue admin spoils a channel's name for good](undone-rename-spoils-a-name.md)
- [Offline, a slow clock made undo lift honest bans](offline-clock-misleads-undo.md)
- [A queued removal undid a newer decision](queued-removal-undoes-newer-decision.md)
- [A queued grant gave a role that had been deleted](queued-grant-of-a-deleted-role.md)
- [A restore of only the changed files was not noticed](partial-restore-is-not-noticed.md)
- [A ban that was refused still revoked the invite](refused-ban-revokes-the-invite.md)
- [A reader missed an edit from before its author's ban](ban-hides-an-earlier-edit.md)
- [An emptied database sent a message to another community](emptied-database-sends-elsewhere.md)
- [The app left out a damaged community without a word](app-hides-a-damaged-community.md)
- [A dialog acted on another community](dialog-changes-community.md)
- [Open search results kept deleted text](open-search-keeps-deleted-text.md)
- [The raid page chose whom to ban by an unchecked clock](raid-page-trusts-the-clock.md)
- [An undo was called done while offline](offline-undo-is-called-done.md)
- [Forgetting a community dropped a queued leave](forget-drops-a-queued-leave.md)
- [A key from another community was reported as removed](foreign-key-is-reported-removed.md)
- [Slow mode hid a saved post of a member with two devices](slow-mode-hides-a-saved-post.md)
- [Readers disagree on the date of a post that lost its turn in slow mode](beaten-post-keeps-its-lost-turn.md)
- [A deleted post was sent again in slow mode](deleted-post-is-sent-again.md)
- [A new slow mode overtakes two posts](slow-mode-overtakes-two-posts.md)
- [A message that waited for slow mode blamed the relays](slow-mode-blames-the-relays.md)
- [Cancelling by the start of an id said that the work had been carried out](short-id-is-called-carried-out.md)
- [A member who was not in a channel was reported as taken out of it](outsider-is-reported-taken-out.md)
- [The demo suggested a ban that was refused](demo-suggests-a-refused-ban.md)

## The peak

- [A follower at the peak was never shown a leaver's posts](peak-loses-a-leavers-posts.md)
- [In a ban wave, sends waited for a moment without any gap](overlapping-gaps-hold-sends.md)
- [A member who reconnected in a ban wave adopted late](reconnection-in-a-wave-adopts-late.md)
- [In a ban wave, members searched for bans that were on their way](announced-past-is-searched-for.md)
- [Every steward compared the relays, which broke the peak](every-steward-compares.md)
- [One late NIP-11 answer multiplied a client's traffic](late-document-disables-feeds.md)
- [A new device downloaded the log again and again](cold-start-digs-again.md)
- [One relay that replayed control events caused most of idle members' traffic](replaying-relay-is-asked-for-ever.md)
- [Readers answered slow relays with more work](slow-primary-is-treated-as-a-liar.md)
- [A busy reader who was away filled the gap too slowly](chat-gap-closes-slowly.md)
- [A reader with a gap missed messages during a siege](siege-gap-starved.md)
- [A fetch that was dropped in a siege was never made again](dropped-turn-strands-a-gap.md)
- [Pages from stock relays can fill a slow line](stock-pages-fill-a-slow-line.md)
- [A new device on a slow line downloaded much of the log twice](slow-line-adopts-late.md)
- [Late bans brought a storm of rotations](late-bans-bring-a-storm-of-rotations.md)
- [After a pause of its own, a client dropped every relay](own-pause-drops-every-relay.md)
- [A steward who refilled a relay stood still for minutes in the lab](recorder-stalls-a-steward.md)
- [A relay took its line for seven times as fast](relay-misjudges-its-line.md)
- [On full lines, the log and keys were fetched twice](slow-answers-are-fetched-twice.md)
- [After one dropped message, no follow's mark moved until a restart](one-drop-freezes-the-marks.md)
- [Calls piled up before a stalled driver](calls-pile-up-before-a-stalled-driver.md)
- [A demotion had every member read every stored post](demotion-reads-every-post.md)

## Promises that broke in random or large runs

- [A follower misses posts that only liars had saved](follower-misses-what-liars-saved.md)
- [An app that takes itself for removed gave a page with holes as whole](removed-device-page-is-not-partial.md)
- [A post that was slow to arrive was lost to a lockdown](lockdown-hides-a-slow-post.md)
- [A banned moderator's events slowed every command while three relays were silent](former-staff-slow-every-start.md)
- [Just after every relay was wiped, a device that was behind gave sure answers](all-wiped-sure-answer.md)
- [A reader who was away missed an edit from before a lockdown](lockdown-hides-an-earlier-edit.md)
- [A post that came before word of its author's timeout stayed](post-under-a-timeout-stays.md)
- [A lockdown that arrived late hid what had been said meanwhile](late-restriction-hides-saved-posts.md)
- [A ban waited behind old events that the relays already had](old-past-holds-up-a-ban.md)
- [Three liars backdated a sender's messages under a small quorum](liars-set-the-clock.md)
- [One liar made a read doubt a former moderator's term](liar-holds-the-void-listing.md)
- [A change of relays among liars took minutes, or never ended](slow-move.md)
- [A read during a change of relays called itself incomplete](move-spoils-reads.md)
- [A little junk by former staff made every read slow](former-staff-junk-slows-reads.md)
- [A page dropped a relay that was still sending](page-drops-a-sending-relay.md)
- [A second process can put a post on two pages](another-process-moves-a-post.md)
- [A post that took an earlier date was on two pages](moved-post-on-two-pages.md)
- [A follower showed nothing new until its first page had ended](follow-waits-for-history.md)
- [A second lockdown uncovered what was posted under the first](second-lockdown-shows-posts.md)
- [A post under a lockdown is shown until a merge confirms the lockdown](unconfirmed-lockdown-shows-posts.md)
- [A page just after a new list of relays called itself incomplete](page-at-a-new-list.md)
- [A change of relays just after a wipe is slow, and holds sends](move-after-a-wipe.md)
- [A burst of rotations holds back a message](rotations-starve-old-gaps.md)
- [After a burst, a reader who leaves has not been shown everything](burst-makes-chat-late.md)
- [A post from just before many quick rotations came 33 s late](late-post-among-quick-rotations.md)
- [A raid used up the fetches that cover for a lying primary](raid-spends-the-budget.md)
- [A crowd that returns adopts a rotation late](crowd-adopts-late.md)
- [Members adopted a rotation late during a partition](late-adoption-in-a-rift.md)
- [A follower who stopped soon after many rotations missed posts for good](return-after-quick-rotations.md)
- [The checker owed a reader a message from beyond a partition](lone-missed-deliveries.md)
- [A refill leaves a leaver's last posts marked as unverified](refill-marks-a-leavers-post.md)
- [A steward fetches hostile staff's junk again and again](junk-is-fetched-again.md)
- [A thousand pardons at once need more than eight cores](pardon-at-once.md)
- [Chat overtakes its author's ban](chat-overtakes-a-ban.md)
- [A waiting ban held its target's posts only during the search](waiting-ban-holds-posts-too-briefly.md)
- [After a pause, new chat overtook the chat that was held](new-chat-overtakes-held-chat.md)
- [Beside four silent relays, a member who had dozed marked every post](dozer-marks-every-post.md)
- [A reader who was behind on the log took honest chat for junk](lateness-passes-for-a-flood.md)
- [After each reconnection, sends waited 2 s for a relay that could not answer](sends-wait-for-a-caught-liar.md)
- [A saved staff action cited an event that was then discarded](saved-action-cites-a-discarded-one.md)
- [A queued staff action was set aside for an older one](queued-action-is-settled-by-an-older-one.md)
- [A queued staff action cited a discarded event, and never counted](queued-action-loses-its-parent.md)
- [A ban that had lost its parent overruled a later pardon](orphan-overrules-a-later-pardon.md)
- [A command's post overtook a removal that the app had queued](command-overtakes-a-queued-removal.md)
- [A command misses a decision that the app has to sign again](command-misses-a-decision-signed-again.md)
- [A mention from before its author's timeout never reached a member who was away](timeout-swallows-earlier-mentions.md)
- [A nearly full machine does not catch up under load](shortage-without-room.md)
- [Restored relays lost bans that a member still held](restore-loses-two-bans.md)
- [A take after a restore voided a saved ban](take-after-a-restore-voids-a-saved-ban.md)
- [A relay that had lied held all sends after a wipe](hold-after-a-wipe.md)
- [A rotation crosses a partition without its past](rotation-crosses-a-partition.md)
- [Late relays make a page run out of time](late-pages-after-lies.md)
- [A second that former staff had overfilled marked every page](overfilled-second-marks-pages.md)
- [Threads waited for keys that never come, and not for those that they needed](thread-reads-hold-each-other.md)
- [In a partition, one side keeps the old key though the new relays are in its reach](move-in-a-partition.md)
- [A follower prints a message from its first seconds late](post-during-a-slow-start.md)
- [Beside two liars, made-up rotations make a whole read call itself incomplete](made-up-rotation-beside-liars.md)
- [After every relay was wiped, one member's sends were held for a second time (cause not proved)](emptied-hold-returns.md)
- [Messages that were on their way during a rotation were shown out of order](resent-posts-are-shuffled.md)
- [A mention that a page of history brought first was never announced](page-overtakes-a-mention.md)
- [An unread mark waited for every liar, and a move could lose it](unread-mark-waits-for-liars.md)
- [A post that had been copied marked nothing as unread](unread-mark-misses-copies.md)
- [A slow disk made the app's calls queue up](slow-disk-delays-calls.md)
- [A rotation with a withheld parent marked every read as incomplete](withheld-rotation-spoils-reads.md)
- [A follower whose connections had stalled missed a leaver's last messages](stalled-follower-misses-messages.md)
- [A stall passed for a round trip, and made rotations late](stall-passes-for-a-round-trip.md)
- [A relay that ended its pages early was asked for them for ever](short-pages-asked-for-ever.md)
- [Starts had become slower](slower-starts.md)
- [A slow line dragged out a move between stock relays](slow-line-drags-out-a-move.md)
- [Slow lines and small pages on stock relays make a client miss deadlines](slow-stock-relays-miss-deadlines.md)
- [A newcomer whose admission turns out void stops asking](void-admission-drops-the-request.md)
- [A connection that began without the relay's document never learned its terms](no-pass-after-a-restart.md)
- [After a void ban, the app went on catching up](void-ban-keeps-catching-up.md)
- [A post by someone whose admission is void kept members catching up](thiefs-guest-keeps-members-catching-up.md)
- [A steward's ban never reached the others, since she alone held its past](third-steward-withholds-a-past.md)
- [An invite's last place stays taken](invites-last-place.md)

## Tests and checks

- [The checker passed a page with holes](checker-passes-pages-with-holes.md)
- [Some tests failed only now and then](unsteady-tests.md)
- [A relay that had left the list was expected to get a listing](relay-never-gets-a-listing.md)

## Others

- [Small cases that the redesigns left or made](left-by-the-redesigns.md)
- [The site's test of files failed once (not traced)](files-test-failed-once.md)
- [A relay took others' files for its own](others-files-in-a-relays-folder.md)
- [A pardon brought purged spam back, and a purge took its victim's evidence](pardon-brings-back-spam.md)
- [Relays that seemed rolled back stopped a member's sends until she restarted](rewound-majority-stops-sends.md)
- [A running app's count of actions fell by one](own-public-action-is-suspended.md)
- [Four seeds of the simulator](four-simulator-seeds.md)
- [Five limits that the threat model only described](limits-on-staff-keys-and-invites.md)
- [A relay's limit held sends with no explanation](stock-limits-are-not-read.md)
- [A stall between two readings of the clock hung a build with overflow checks](stall-between-clock-readings.md)
- [A newcomer's first post was not pushed](newcomers-first-post-is-not-pushed.md)
