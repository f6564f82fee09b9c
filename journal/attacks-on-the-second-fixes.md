# Attacks on the second fixes

A model that wrote none of it tried to break [the relay's notes](notes-outside-the-folder.md), [the owner's confirmation](the-owner-is-asked.md), [the verdict](a-verdict-right-both-ways.md), [file notes](file-notes.md),
[work that has waited](work-that-has-waited.md) and [the encrypted state](what-a-disk-loses-and-keeps.md). It played about 110 stories on real processes with our own relay, and 25 of them again with a0c9632e.
It looked hardest for ordinary use that had become worse. All finds were seen. Paths are under `crates/`.

## Fixed

### The owner could not confirm while her steward ran

1. Wipe all three relays, and start the owner's steward. It asks for `moot relays go-on`.
2. Run that. It exits with 1 after 30 s, every time: "some relays have not answered". All had.

The community stayed held until she stopped the steward. a0c9632e asks nothing. After a restore from backups that had the newest rotation, the command worked.

Cause: a command that comes to a running client was not caught up until a quorum had shown the newest rotation (`client/src/fresh_reading.rs`). Wiped relays show none until they are refilled, which waited for this command.
A quorum's answers now suffice while too few relays are witnesses, as at a start. The command then meets the same hold as the client. Test: `e2e::operating::the_owner_can_confirm_while_her_steward_waits_for_that`.

### Notes inside the folder called an old state whole

The server guide makes the data folder the home of the relay's account. So without `--notes`, as under the earlier unit file, the notes lay inside it.

1. Copy a busy relay's folder with `cp -a`, and post. Or move the stopped folder aside, and let a copy serve.
2. Stop the relay, and move the old folder into place.

The store kept its name. In the first story a new device's read exited with 0, without the post and without a warning. a0c9632e takes a new name in both.

Cause: a move leaves a note's dates alone, and a copy within 250 ms of a commit passes for that write. The note then overruled the folder's own dates. The relay now warns and keeps no notes there.
Test: `notes::tests::nor_do_notes_inside_the_folder` in the relay.

### A held change of relays advised a rescue

With two of three relays wiped, `moot relays set` exited with 1, and said to give it again "when the relays are in reach ()", or to use `moot relays rescue`. It waited only for `go-on`, and now says so. a0c9632e makes the change.
It was checked by hand. A test passed nine times, but it only waited out timeouts, for up to 78 s of its 120, and was not kept.

## Open

### `stale-note-blesses-a-copy`

1. Stop a relay, and copy its folder.
2. Let it serve without its notes: with a0c9632e, or with another state folder, as another account has. Post.
3. Stop it, put the copy back, and start it as at first.

It keeps its name, and a new device's read exits with 0 without the post. A lost ban would be as silent. a0c9632e takes a new name, though its read also exits with 0.

Cause: the note still describes the state that was copied, so `relay/src/notes/mod.rs::examine` calls it whole. Folder and note are the same as after an honest move to another disk.
The cure is to let notes only accuse, and to ask for `moot relay moved` after each move. Forgetting that would hold a community with one relay, which seemed the commoner harm. The reference says to delete the notes.

### `post-passes-a-held-ban`

1. Offline, a moderator bans a member and then posts.
2. The owner demotes her, and she comes online.

The ban is held, rightly. The post goes out, and its target reads it. She is told of the held ban only afterwards. a0c9632e was not tried, since it lets a post pass any queued ban.

Cause: `client/src/queue/removals.rs::has_late_removal` looks only at active items. Holding her later posts too would silence her until she looks at the outbox, and the target is still a member.

### A moment on an empty folder renames the store

This is the commoner form of [`folders-in-turn-rename-each-other`](notes-outside-the-folder.md). Start a relay for a second with a mistyped `--data`, or before its disk is mounted, while nobody is connected. Then start it rightly.
It takes a new name. With one relay, sends wait for `go-on`. With three, reads exit with 4 while another is down, until a steward has run. a0c9632e keeps the name.

Cause: `Note::begin` claims the address before the store has acknowledged anything. Claiming it at the first commit would help only where no member connects meanwhile, since members refill an empty relay.

### `newcomer-inherits-a-loss`

Wipe all relays, and run `go-on`. Admit someone without history, at once or 45 s later. Her reads of `#general` exit with 4, though she can open nothing from before the loss. a0c9632e does the same.

Cause, by reading: `client/src/history/audit.rs` judges from the first epoch of each address that she knows, and an admission does not change the address.

### Smaller

- Relays that are wiped in turn need `go-on` from the second on, if the owner runs only short commands in between. Those refill the chat, and a0c9632e went on. With a steward for 25 s after each, nothing is asked.
- Former relays that are wiped within a second of the end of `relays set`, and listed again, make whole reads exit with 4. Two seconds later they do not. Probably `verdict/mod.rs` cannot order a store and a handover of one second.
- On wiped relays `go-on` first waits out `--timeout`, and meanwhile prints the advice to run `go-on`.
- After a silent rollback that the notes show, `moot relay moved` says that the store keeps its name. The next start rightly takes a new one.

## What held

| Part | Stories |
| --- | --- |
| Names of stores | Six kills of all relays under load. Notes that are deleted while it runs, overwritten with noise, put back from an older copy, or impossible to write. `import`, `--mirror`, `backup`, a trial on another port, and swapped ports. A move on one machine, and to another with `relay moved`, also of a0c9632e's folders. `relay moved` refuses a backup, an empty folder and a running relay |
| Rollbacks | A stale copy on the same machine or another, and a silent rollback past a ban: sends wait, and reads exit with 4 |
| The owner's word | Her device is asked after a wipe that follows founding, a move, a rescue or an earlier `go-on`, and after 7 s of suspension. The guide's steps bring back a moderator's lost ban. A new device can confirm. An outage of 40 s asks nothing. Rescues work, also by an heir |
| The verdict | Relays that are wiped, restored or copied in turn under a steward read as whole, as do `set`, `add`, `remove`, `retire --anyway`, and up to four of eight wiped. A channel from after a loss is whole. An acceptance covers no second loss. No read exited with 0 without a saved post, but for the two finds about notes |
| Files | Public and private ones follow moves and refills. Deleted ones do not, also if a0c9632e deleted them or made the move. A restored relay keeps its copy of a deleted file, as before, and it does not spread |
| Queued bans | A later post stays from the target of a ban, also in a private channel, after another's ban, after an unban, and from a0c9632e's queue. So it does after a removal from a channel or a role. A cancelled ban frees it. A prompt ban holds nothing |
| Crashes | Five kills in a burst of posts, with newcomers in between: nothing held, doubled or shown to them |
| Passphrases | An upgrade that is killed at 25 moments keeps its queued post, and leaves no plain text. The passphrase can be removed and set again |
| Unfollowed channels | Edited, deleted and removed text leaves a steward's disk within 62 s, also after an outage. A follower of another channel prints none of it |
| Upgrades | a0c9632e's homes and folders, with queued work, an earlier move or one wiped relay, and new members on its relays. Relays that were all wiped in turn under it read as lost, as is known |

Not tried: stock relays, clusters, browsers, real power cuts, and lying relays.
