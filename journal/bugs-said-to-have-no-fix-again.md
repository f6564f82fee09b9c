# Bugs that were said to have no fix, again

**The problem.** The redesigns left 17 bugs that were said to have no fix, and 13 that were said only to narrow. One more, `copy-restored-in-place-keeps-its-name`, was to be fixed and was not.
A model that wrote none of it tried to refute each argument, as [an earlier one](bugs-said-to-have-no-fix.md) did. It added one question: can the client see that it is in just this case, and wait or refuse there?

**The result.** Fourteen of the 31 can be fixed, in whole or in a main part. Seventeen hold, and three of those narrow. Only [one trial](#what-was-seen) was played. All else was read at 4007a80e, and no fix was built.
Paths without a crate start at `crates/client/src`. Tests without a prefix are in `hostile`.

| Order | Fix | Closes |
| --- | --- | --- |
| 1 | [The owner is asked](#stale-owner-vouches) | `stale-owner-vouches` |
| 2 | [Restarted stores are doubted](#restarted-stores) | On our relays, `replayed-relay-vouches` and `former-store-is-trusted-again`. Rollbacks of the folder in `restored-public-channel-passes-for-whole` |
| 3 | [An upgrade asks](#copy-restored-in-place-keeps-its-name) | `copy-restored-in-place-keeps-its-name` |
| 4 | [A purge is no acceptance](#purged-thiefs-key-passes-for-unused-and-older-program-unmarked) | `purged-thiefs-key-passes-for-unused`, `older-program-unmarked` |
| 5 | [Small ones](#large-move-drops-unattested) | `large-move-drops-unattested`, `block-is-left-behind-by-a-move`, `dm-under-mentions`, plain copies in `restored-public-channel-passes-for-whole` |
| 6 | [New envelopes](#private-traces) | `private-traces`, `move-drops-private-files`, `keyless-steward-refills-no-files` |
| 7 | [A new rule of the fold](#old-decision-on-one-relay) | `old-decision-on-one-relay`, among one signer's decisions |

## Restarted stores

A relay that is put back from a disk's snapshot keeps its store's name, so `Net::witnesses` counts it.

### What was seen

[The trial](trials/former-store.py.txt) has three relays. A copy of B's folder serves in its place, and the owner refills it. A is down while B and C save a ban. Then A returns, B goes back to its first folder, and C dies.
A member who was away sends. Her message should wait. **It is saved, and the banned account reads it.** a0c9632e does the same.

The arguments say that she cannot tell this from an outage. But she had two signs, and read neither:

- The ban was at second 34. A told of an outage from 21 to 37, and B of one from 13 to 37. **A rollback always shows as an outage that covers all that was lost.**
- Her own log had a reset for B, dated inside B's outage. So another store had served there. [The bug's page](bugs/copy-restored-in-place-keeps-its-name.md) says that a relay with such a word has the ban too, and A did not.

The trial also killed and started the three in turn, 2 s apart. Their outages were 2–11, 2–13 and 2–15, since a crash is dated by the last envelope. So today a rolling restart looks like a common outage.

### The options

| Option | Verdict |
| --- | --- |
| A new name at each start | One relay's restart holds all sends until the owner is online |
| No restarted relay is a witness until all have answered, or staff vouch | After a rolling restart beside a dead relay, a returner has no witness |
| Count any one outage with the silent relays | Of three relays, one dead and one restarted are a majority. The same stall |
| **Count only outages that overlap** | Chosen for clients. A rolling restart has none |
| **A note outside the folder** | Chosen for relays. It is the only help for a community on one relay |

**So keep `outages`.** Nothing else tells a rolling restart from relays that lost the same time. They need the repairs below. If the clients' part is not built, delete them, since they have no other use.

### In the client

A device is **in doubt** if some listed relay has not answered, and there are 3 s in which:

- at least two of the relays that answered were in an outage or have been emptied, or one was in an outage that holds a reset of it, and
- those, with the silent, are a majority.

Three kinds of outage do not count:

- One that ended before the device was last caught up. `KeptStore` gains that second.
- One that ended 15 s before a counting event that is not dated in the future. Its signer passed this same test and cites what she found. That is what *compared* means, and it needs no new format.
- One that the device watched: its connection, caught up, dropped within 3 s of the outage's start, and it has been dialling since.

| Where | Change |
| --- | --- |
| New `net/outages.rs` | The test, as a pure function. Dates are corrected by each relay's measured clock |
| `net/mod.rs`, `has_witnesses_since` | False while in doubt. So messages, commands and a steward's rotations all wait. A small quorum skips it, as now |
| `sync/readiness.rs`, `hold` | A new `Hold`, which names the silent relays |
| `steward/unconfirmed.rs` | A steward who is not in doubt signs one merge, 15 s after an overlap that no event follows |
| `moot relays go-on` | The owner's way out, [as below](#stale-owner-vouches) |

**Why it is enough.** A saved event is missed only if each of a majority is silent, emptied or rolled back, and each rolled-back one is in an outage at its date.
Of eight relays at most three are silent, so at least two are rolled back or emptied, and beside one silent relay four are. Of three, one can be enough, and the test then catches it if the relay that missed the event was down.

| Case | Sends |
| --- | --- |
| One relay, restarted in any way | At once: no relay is silent |
| A rolling restart, one relay at a time, beside a dead one | At once: no overlap |
| All restart together, and all return | When the last has answered |
| Three liars of eight who claim outages, during a rolling restart | At once: four are no majority |
| Enough are down together for 3 s, and one never returns | At once for those who watched. **Others wait** for that relay, for a steward who watched, or for the owner |

The last row is the price.

### In the relay

- **Date a crash by a heartbeat.** `store/manifest.rs` writes the present second each second, with no sync, and `served_until` in `store/incarnations.rs` reads it. A power cut can only make an outage longer.
- A heartbeat that finds the clock 3 s ahead records an outage too. That covers a machine that is resumed from a snapshot of its memory. `Shared::outages` must then be able to change.
- Record no outage under 3 s. Name the run beside `outages` in `http.rs`, and have a client fetch the document again if that is not its connection's.
- **Keep a note outside the folder,** one for each address to listen at: the incarnation and `Stamp::count`. Write it after each commit, with no sync. `folder::open` calls `forfeit_name` if the folder does not know that incarnation, or has fewer commits.
  A missing note proves nothing. Its place is a new `--notes DIR`, by default in the user's state folder. `deploy/moot-relay.service` gains a second `StateDirectory`.

The note turns a rollback of the folder into a new store, which witnesses, resets and the verdict handle already. It costs one small write for each commit. Outages stay out of the verdict, where they [raised false alarms](bugs/silent-channel-is-called-lost.md).

### Tests

`e2e::operating::nor_is_one_whose_folder_was_left_alone` should pass by the note. `witnesses::a_rotation_that_only_very_slow…` should pass by the outages, and `three_hung_relays_cost…` stands, since its restarts take no time.
Add the trial with the note deleted, each row of the table above on 3 and 8 relays, and a rolling `kill -9` of quiet relays.

### What is left

A whole machine's snapshot takes the note with it. Take a run in which every relay that saved a ban is put back that way, and one in which they were only off. All answer, with the same bytes, so there is nobody to wait for.
Stock relays and clusters tell no outages, and a stock relay that is given all its old events is the relay that was down. With an odd number, one rollback beside a relay that was only cut off looks like a rolling restart.
An overlap of under 3 s is not seen. A relay forgets an outage after 32 more, and an altered client of removed staff can sign the event that ends a doubt.

> **Assumption.** Of the relays that answer a sender, one that saved the newest removal still has it, or else their stores' names or outages show that it may have been lost.

## The other fixes

### `stale-owner-vouches`

The two runs are the same, but the device knows that it is in one of them: `has_witnesses_since` is true only by `has_last_word`. It goes on unasked, though `relays rescue` asks before it takes the same risk.

**Fix.** `review_last_word` in `drive.rs` gives the owner the last word only if her device was caught up until 30 s before the stores were lost, or she has confirmed these stores. Otherwise she waits as members do, and signs no voucher.
`moot relays go-on`, and a button in the app, show when the device was last caught up, and advise bringing a newer one online first. The confirmation is stored with the stores' names.

**Test.** `lost_stores::an_owners_stale_device…` passes as it is. Add that sends go after a confirmation, and with no confirmation if she was online.
**Price.** One command after most relays are wiped or restored, also where a steward runs unattended. Tests that wipe relays in her absence gain that step. A restart needs none.

> **Assumption.** An owner who confirms that the community goes on from her device has every removal there, or makes it again.

### `copy-restored-in-place-keeps-its-name`

Only the operator knows, and she can be asked. **Fix.** Where `served_an_earlier_release` would keep a name for a folder with no manifest (`crates/relay/src/store/mod.rs`), the relay refuses to start without `--folder-is original` or `--folder-is copy`.
The guesses in `Traces::of` can then go. **Test.** `nor_does_one_of_which_only_the_journal_was_put_back`, with no flag and with each.
**Price.** One refused start, for folders from before manifests. Those of a0c9632e have one.

### `purged-thiefs-key-passes-for-unused` and `older-program-unmarked`

Both arguments say that a doubt which outlasts a purge could never be ended. That was true before [acceptances](one-verdict.md). Now the owner can end it, and a warning stays.

**Fix.** Drop `is_purged` from `has_an_owners_word` and `implied_attester` in `keys/attestations.rs`. Such a rotation's doubt ends when an acceptance covers its dates, which `void_epochs::unlocated` bounds by its signer's term. So one acceptance covers all that he makes up later.
Pages turn it into `Cause::Accepted`, `doubt::of_a_move` lets the move go, and `ban --purge` prints the `format accept` to give. In a community that was founded with attestations, imply one for the rotations of terms that began before its switch of format.

**Tests.** The end of `successions::a_later_move_waits_for_a_thiefs_key`, and `unattested::an_older_programs_message…`. The second of those must found its community unswitched.
**Price.** After such a purge, reads of that term exit with 4 and moves are refused until she accepts. `unattested::in_a_community_older_than_attestations_a_purge…` gains that step. `thiefs-unused-key-marks-reads` gets the same way out.

### `large-move-drops-unattested`

Junk and posts look the same, but copying both is right in both runs. Only the cost forbids it, and a pace bounds that as well as a total does.

**Fix.** When `unattested_bytes` is spent, `Pass::drive` in `replication/comparison/pass/mod.rs` finishes the rest as now, and stores the date that it had reached. `watch/planning.rs` goes on from there, with another 4 MiB every 90 s. It writes no mark for those dates until then.
**Test.** `unattested::and_an_ordinary_members`, whose 9.6 MB then take three rounds. **Price.** 47 KB a second for the member who refills, while junk lasts. A flood can still outlast the last holder.

### `block-is-left-behind-by-a-move`

The block is out of reach, but the device knows that it may be (`lacks_choices`). To hold requests then cuts nobody off, since `moot dms requests on` already means going on without the list.

**Fix.** `judge` in `direct/notes.rs` sets `is_deferred` while `lacks_choices`, and `end_deferrals` leaves it until that ends. Senders who were admitted after the change cannot be on the lost list, and pass. `dms` and the app say how many wait.
**Test.** `direct_moves::a_move_carries_the_blocks…` should ask that the request is neither listed nor notified. **Price.** In that state honest requests wait for one command.

### `dm-under-mentions`

Any bound can be filled, but a listing needs none: the notes are still on the relays.

**Fix.** `moot dms --before WHEN`, and "Older requests" in the app, run `dig_page` in `direct/notes.rs` from that date. They give up to 100 senders and the next date, and store nothing until she opens one.
**Test.** `direct::a_crowd_of_requests…` pages to the honest one. **Price.** A download for each page that she asks for.

### `restored-public-channel-passes-for-whole`

A plain copy does have a date: it knows when it last served. That was not counted because it marked a moved folder for good, which acceptances have since changed.

**Fix.** `begin_serving` stores `served_until` as the date of a copy that has no backup's date, and the relay gives it as `backed_up_at`. **Test.** A plain copy of the one relay, in an unswitched community, exits with 4.
**Price.** If such a community moves most of its folders, the minutes of the move read as lost until it switches and accepts them. Rollbacks of a folder are caught by [the note](#in-the-relay).

> **Assumption.** A whole read has every saved post unless all its holders were rolled back without a sign, and no device that tallied it has returned.

### `private-traces`

The reader does have only a former member's epoch keys. But the trace need not say who *wrote*. It has only to show that a rotation existed, and each member who opens one can say that, as each already attests.

**Fix.** While the epoch that `trace_keys::for_sending` picks was held by someone who has since left, `Tracer::before_sending` leaves no trace. Each member instead leaves one *standing* trace on opening an epoch (`Attester::attest_to_current`), at a second address under the same key.
`TraceSearch::begin` asks there too, from the date of the epoch that the owner last cited, and a comparison copies them.
**Test.** `traces::a_former_members_keys_open_no_later_trace` should ask that he sees the same whether or not anyone posts. The tests of deleted rotations stand.
**Price.** One envelope for each member and epoch on stock relays, and one more filter for a page. Only after the switch of format, since older readers do not look there.

> **Assumption.** The times of envelopes are not hidden, so whoever has had an invite and watches a relay may tie a first post to the attestation before it.

### `move-drops-private-files` and `keyless-steward-refills-no-files`

Both arguments take it that only a reader of the post can name its files, and that to name them shows who sent them. But the author can name them to copiers when she posts. A later liar then has nothing to lie about.

**Fix.** Ahead of a post with files, the outbox publishes a *file note* under the scope's text key and write key. It has each file's hash, size and uploader's public key, and no author or file key. A deletion adds a note that the uploader's key signs.
The owner has text keys by loan, and a steward without history by links. `take` in `runtime/src/community/file_inventory.rs` and `refill_files` in `file_refills.rs` add the notes' files. A copier derives her key from the uploader's in place of the author's, so the author can still delete.
The owner checks those hashes herself just before she retires a server. Comparisons and moves copy notes with the chat.

**Tests.** `a_false_receipt_retires_no_server` in `runtime/tests/files.rs`, and `e2e::moved_files::keyless_steward_refills_no_files`.
**Price.** A small envelope for each such post. Holders of a text key learn when files were sent, and their padded sizes. Files from before need a reader to write their notes.

> **Assumption.** A file that has no note follows a move or a refill only if an honest member who can read its post copies it.

### `old-decision-on-one-relay`

The other order leaves the same two events, but not the same *third*. Only one of them was saved, and its signer can say so. She already signs a merge after a saved demotion (`signing/confirmation.rs`).

**Fix.** After a grant, a demotion, a ban, a pardon or an edit of the relays is saved, its signer signs `Saved { event }`. Of two concurrent decisions by one signer on one subject, the fold drops one that has no such word if the other has one that has not seen its rival.
In all other cases today's rules stand. It reads no dates, and gives her nothing that she could not sign anew. It goes in `reconsider` in `protocol/src/authority/terms.rs`, and in `roster.rs` and `editions.rs`.

**Test.** `old_decisions::…while_its_signer_is_away`, with the owner staying for that word, and the same in the other order.
**Price.** One more event for those decisions, or one for a batch of bans. It changes verdicts, so it needs another switch of format, and the checker's own fold must follow. Build it with the next switch, not for itself.

> **Assumption.** A signed decision that has reached any relay may take effect later, as a concurrent one, and another person's demotion or ban then stands.

## Those that hold

In each, the client has the same bytes in both runs, unless the row says otherwise.

### Leaks

| Bug | The two runs | Why waiting or refusing fails | The assumption |
| --- | --- | --- | --- |
| `slow-holders` | Three liars and two relays that missed a rotation answer, and three holders are slow. Or there was none, five honest relays answer, and three hang | Three hung relays would stop all chat. Outages close it where the two were down, and not where they were cut off or are stock ones | Until seven relays have confirmed a rotation, one honest holder answers a sender within 2 s of a quorum |
| `steward-rotates-past-a-ban` | The same for a ban, whose rotation the two hold alone. Or a moderator made that rotation up, and three relays are down | Any moderator could stop chat beside two dead relays. A rotation that names its removals would not close it: with the rotation hidden too, the steward's next one leaks the same. Outages close it where the two were down | A steward who rotates reaches one honest relay that has each saved removal |
| `long-loss-outlasts-a-restore` | Every relay is rolled back past a ban without a sign, and its holders are away. Or the relays were off, and there was no ban | All relays have answered. Only an unknown member could be waited for. With a sign, it is `stale-owner-vouches` | If every relay is rolled back without a sign, a removal counts again only once a device that has it is online |
| `old-link-old-key` | Most relays of a link hide a move. Or the community never moved, and its staff are away | Every new device would wait for the owner. Refusing old links fails, since a forger picks the date | A new device's link names relays of which enough are honest and know of the last move |
| `long-burst-hides-a-rotation` | A moderator's junk covers a rotation of hers. Or it covers none. The sender sees the junk in both | Any moderator could stop chat for an hour at a time. The sender already waits if she knows of a removal, and this rotator could as well pass the key on | On stock relays, a rotation is adopted in time only if its signer does not bury it |
| `dealt-keys-outlive-a-ban` | A ban is on its way to the steward as she signs. Or none is. Other bans she does know of | To refuse the new key leaves the old one, which that account holds too. Holding chat for a clean key stops it for the whole wave. Holding bans only silences the account later | An epoch is *after* a removal if its rotation has that removal in its past, and an account reads on until such an epoch |
| `leaver-reads-on` | These differ, but not in what she learns: she leaves and reads for two minutes more, or stays those two minutes and then leaves | At 120 leaves a minute, chat that waits for a rotation never goes. Any member could force such waits | A leave takes effect on secrecy at the next rotation, which needs a steward, and whoever must be shut out at once is kicked |
| `open-tab-gives-the-passphrase` | An old link reaches our program. Or it reaches another user's | In the second no code of ours runs, so nothing can refuse | On a shared computer the member opens the app only by the link that this run printed |

### Losses

| Bug | The two runs | Why waiting or refusing fails | The assumption |
| --- | --- | --- | --- |
| `dm-left-behind-by-a-move` | The absent member wrote something that only the dead relays had. Or she wrote nothing | The read already refuses to be whole, and no wait brings a disk back. The owner could copy conversations only if they had an address that every member knows, which would show all members their traffic | A conversation outlives its relays only as far as a device of its two members has it and comes online |
| `rollback-runs-cancelled-work` | Work is queued, a snapshot taken, the work cancelled offline, and the disk put back. Or it is queued, and the machine is switched off | Every command is a new process, so to hold what is read from disk is to hold all offline work. A boot id would hold it after each reboot, and a browser has none | A cancellation survives a rollback of the disk only once a relay has been told of it |
| `closed-tab-loses-post` | None is needed: a dead tab cannot read its file, and the post was never called queued | To disable Send until the file is encrypted loses the same draft. To store it first leaves it unencrypted | A post is kept from when the app shows it as queued, and until then its files last only as long as the tab |

### Wrong answers

| Bug | The two runs | Why waiting or refusing fails | The assumption |
| --- | --- | --- | --- |
| `majority-restored-while-the-third-was-down` | Three of eight alone saved a post, and were wiped. Or three liars claim new stores, and nothing is lost | `is_short` could fail the read, but three liars could then fail all untallied time, and again after each acceptance | A saved post can be fetched while one relay that acknowledged it keeps its store, and the loss of a minority only warns |
| `page-leaves-two-slow-relays` | A liar and two slow relays have a post. Or two relays hang, and there is none | Two hung relays would fail every newest page, which always has untallied seconds | A relay is in reach if it answers within 8 s, and a read is whole if at most two are not and no acknowledgement was false |
| `slow-clock-post-missed` | For the sender: her clock is slow, or the community has been quiet. For the follower: the post came late, or at its date | She would have to refuse on all relays that tell no time. He would have to list all history at each return | Where no relay tells the time, following misses nothing only if senders' clocks are within 15 minutes |
| `stale-block-hides-talk` | An unblocking died with its disk before it was published, between two blocks. Or two devices blocked with nothing between | Nothing is left to wait for. To show that time shows a blocked sender in the second run | A choice that reached no relay or other device before its disk was lost never happened |
| `made-up-ban-closes-an-invite` | A moderator bans a second identity of hers. Or she bans a raider | Waiting for approval is already the safe answer in both. To reopen at her removal lets real raiders in | Any ban that counts makes earlier limited invites need approval until staff reopen them |
| `unconfirmed-lockdown-shows-posts` | An altered client posts under a lockdown, and cites the log before it. Or an honest one posts before a late lockdown arrives | To hide it until the merge hides a saved post for good if no staff return. It is marked, and notifies nobody | In history, a restriction hides only what is dated after a merge that confirms it, and marks the rest |

## A wrong guess

The first trial took A down before the copy had been vouched for. The ban was then refused, and the banned account's read proved nothing. The script now prints the ban's answer.
