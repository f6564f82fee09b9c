# Bugs

Each file tells how one bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
The [known issues](../../docs/known-issues.md) say which are open, and [the guide to the tests](../../docs/development/testing.md#one-test) how to run a test by its name.

## Changing relays

- [A made-up rotation kept the former relays from being retired](made-up-rotation-holds-a-move.md)
- [The messages of those who had left were missing after a move](departed-authors.md)
- [A move dropped private channels](move-loses-private-channels.md)
- [Messages that were saved during a move were left behind](said-during-a-move.md)
- [A long move filled only the first new relay](long-move-starves.md)
- [A move succeeded without the history of slow or restarting relays](move-drops-unread-relays.md)
- [A move that was asked for while the old relays were down dropped them](move-with-relays-down.md)
- [A move copied the chat before it knew all the rotations](move-outruns-the-log.md)
- [A refill left out the chat under a rotation whose past was lost](copy-skips-unplaced-rotations.md)
- [A copy left out the keys of someone whose appointment was void](copy-skips-void-appointees.md)
- [A follower passed what only the former relays held](follower-passes-former-relays.md)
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

## Refilling a relay

- [A relay that came back from a backup never got its chat back](old-relay-never-catches-up.md)
- [A half-filled relay looked whole for good](refill-dies-with-its-steward.md)
- [A refill left out the channels that the steward was not in](refill-skips-private-channels.md)
- [One liar made a refill go through history a second at a time](liar-slows-a-refill.md)
- [Liars that never ended their answers kept a wiped relay from being refilled](drip-holds-a-refill.md)
- [A member took hours to refill a restored relay](member-refill-crawls.md)
- [A stranger made a wiped relay look whole](replayed-marks.md)
- [Junk kept a member from refilling a restored relay](junk-stops-a-members-refill.md)

## Reading and following

- [What was said under a void rotation was missing from a read](void-rotation-forgotten.md)
- [Sixteen accomplices hid a deleted rotation](accomplices-bury-a-rotation.md)
- [A read missed a rotation by someone whose appointment was void](void-grant-hides-a-rotation.md)
- [A short command kept mentions from being reported](short-command-swallows-mentions.md)
- [A follower who restarted never saw what was waiting for its key](restart-while-locked.md)
- [Slow mode hid honest posts that arrived together](slow-mode-hides-late-posts.md)
- [A page gave up on relays that it had not yet asked](page-gives-up-before-asking.md)
- [A page left out one or two slow relays](page-leaves-two-slow-relays.md)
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

## The relay's disk

- [A relay lost what it had confirmed after one failed sync](failed-sync.md)
- [One damaged byte made a relay delete every later event](damaged-journal-is-cut-off.md)
- [A relay never started again after a power cut](torn-commit.md)
- [A relay said OK to an event that a reader was never sent](refused-event-returns.md)
- [A relay on a failing disk never answered again](writer-hangs.md)
- [A relay that was killed during its first start never started again](first-start.md)
- [An upgraded relay hid its old data](upgrade.md)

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

## Requests that never end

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

## Losses and leaks

- [A full disk hid messages](full-disk-hides-messages.md)
- [A power cut could lose mentions](power-cut-loses-mentions.md)
- [Words for a private channel went to everyone](private-words-go-to-general.md)
- [Undo let the thief in](undo-lets-the-thief-in.md)
- [A backdated action escaped undo](backdating-escapes-undo.md)
- [A queued removal was left unfinished](queued-removal-is-left-unfinished.md)
- [An open tab gave the passphrase to whoever took the port](open-tab-gives-the-passphrase.md)
- [A tab said that the app had stopped, while it was running](tab-says-the-app-has-stopped.md)
- [The key was left in the clear](key-left-in-the-clear.md)

## Wrong answers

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
- [A message that waited for slow mode blamed the relays](slow-mode-blames-the-relays.md)
- [Cancelling by the start of an id said that the work had been carried out](short-id-is-called-carried-out.md)
- [A member who was not in a channel was reported as taken out of it](outsider-is-reported-taken-out.md)
- [The demo suggested a ban that was refused](demo-suggests-a-refused-ban.md)

## The peak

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

## Promises that broke in random or large runs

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
- [Members adopt a rotation late during a partition](late-adoption-in-a-rift.md)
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

## Tests and checks

- [Some tests failed only now and then](unsteady-tests.md)

## Others

- [Four seeds of the simulator](four-simulator-seeds.md)
- [Five limits that the threat model only described](limits-on-staff-keys-and-invites.md)
