# Attacks on tallies

A model that wrote none of it tried to break [the verdict](one-verdict.md), [tallies](making-tallies.md), [the switch of format](one-switch-of-format.md) and [marked posts](a-third-verdict.md).
It played about 60 stories on real processes with our own relay. After each step a new device ran `read`, `search --all` and `export-history`, and their answers were compared with what had been saved.
The claims were that an answer which exits with 0 lacks nothing, and that a healthy community reads as whole. All finds were seen, unless they say otherwise. Paths are under `crates/client/src`.

The program was built before two fixes, "Believe a folder that was moved before the switch of format, also after it" and "Record a replaced store before its relay is retired". It showed both of their bugs, so **those fixes were not checked**.
The causes below were read in the code that has them.

[The fixes](a-verdict-right-both-ways.md) came later.

## Answers that lack a post and exit with 0

### `undo-forgets-a-loss`

1. Back up a community's one relay, post, and restore the backup. Run the owner's steward, which signs a reset.
2. `moot relays set` a new relay. A read exits with 4, rightly.
3. `moot undo --entry` the reset.

Expected: 4, or a warning as after `format accept`. Came: read, search and export exit with 0, without the post and without a warning.
`moot undo WHO` was seen to withdraw an admin's resets along with her other actions, so cleaning up after a steward would do the same.
a0c9632e has no resets, and forgets the loss at step 2.

Cause: `log/format.rs::resets` skips withdrawn ones, and `steward/resets.rs` signs one again only for a listed relay. An undo of a signer could leave her resets, or the owner could have to name them.

### `heir-unstops-older-programs`

1. Make a community with a0c9632e, upgrade the owner and one member, and run `moot format switch`. A second member's a0c9632e now exits with 4, rightly.
2. `moot owner give` the first member, who reads the channel and posts.
3. The second member reads with a0c9632e.

Expected: 4 and a request to update. Came: read, search and export exit with 0 and no warning, without the posts since the switch that name an earlier one. After her upgrade she has them.
[The journal foresaw it](one-switch-of-format.md#what-is-left), but the known issues did not list it. `owner give` could tell the heir to sign an extension, or `format switch` could sign again.

### `copy-hides-an-earlier-wipe`

In a community that has not switched, wipe the one relay and let the owner's steward refill it. A read exits with 4. Stop the relay, `cp -a` its folder, and start it on the copy. Read, search and export now exit with 0, without the posts.
a0c9632e does the same. `log/custody.rs::store` believes a copy for all time. It is a case of `restored-public-channel-passes-for-whole`.

## Whole answers that exit with 4

In each, a0c9632e exits with 0 unless the row says otherwise. The warnings do not name `moot format accept`, which by reading is the only way out.

| Name | Steps | Likely cause |
| --- | --- | --- |
| `acceptance-ends-with-a-relay` | Restore all three relays from backups, run the steward, and `format accept`. Reads exit with 0. Ten seconds later, move with `relays set`, or swap just one relay, or wipe one and let the steward refill it. Reads exit with 4 again, also after a further round of tallies. So the owner must accept an old loss again after each such change. a0c9632e has no acceptances | `verdict/mod.rs::excuse` refuses if any relay of the loss `came_later`. `Relay::lost_at` counts a retirement after a copy as a loss, and `began` is only the newest reset, though that relay was already counted as lost for those dates |
| `purge-voids-tallies` | An admin's steward runs. Wipe one of three relays, and 75 s later another. Reads are whole. `ban --purge` the admin. All history from before the wipes is now lost, also after the owner's steward has run for 80 s. Demoting her, or undoing her actions, does no harm. Purging a plain member who had refilled two relays ended the same way | `keys/tally_keys.rs::counts` drops all of a purged signer's tallies. Nobody can make them again, since `claims::first_second` lets no new store be read for earlier dates. By reading, every community whose relays have been replaced over the years hangs on its talliers so, and `ban --purge` does not say it |
| `expired-post-is-called-missing` | Relays have `--retention-days 1`. A steward tallies, a member posts, and the steward next runs 10 hours later. After 26 hours the post has expired, and reads are whole. Move to relays that keep everything, or raise the retention to 30 days. Reads say that the relays no longer have messages which one of the staff saw. The clocks were moved with libfaketime | A tally outlives the posts that it names. `Evidence::since` comes from the present relays' retention (`net/terms.rs::kept_from`), so the expired ids are wanted again. By reading, it is for good on relays that keep everything |
| `relisted-relay-is-called-lost` | Move from relay A to B. Later wipe A, and 3 s after starting it move back to it. Reads say that history is lost. With 30 s between the start and the move the read is whole. It also showed with three relays, and with a steward running throughout | `log/custody.rs::store` compares the store's date with the relay's *first* listing, and the new list counts from 15 s before its edit. A store that began while its relay was off the list has replaced nothing for that list |
| `imported-relay-is-called-lost` | A steward runs for 100 s. Stop the one relay, `relay export`, `relay import` into an empty folder, and start it there | It is a case of `whole-history-is-called-lost` |

Two smaller things were seen:

- If a relay was wiped and refilled under a0c9632e, and another of the three is down, reads exit with 4 after the upgrade until a steward has tallied. That took under 80 s.
- Tallies make reads whole while the first relay of a grown list is dead. `relays remove` of it then exits with 1, and reads exit with 4 while it is still owed. `log/custody.rs::listings` keeps that list open for all dates. a0c9632e was incomplete even before the removal.

## What held

- Three relays wiped in turn a minute apart, with a private channel that the steward is not in, before and after the switch, and on relays of a0c9632e. Six of eight wiped and the other two off.
- Relays replaced one by one, alive or with `--anyway`. A move after a wipe or restore that the owner's steward had seen. a0c9632e forgot that loss.
- A wipe while the owner was alone in her community. a0c9632e missed it.
- Restores of backups from before and after the switch, with a steward running or not. An acceptance of another span, or from before the loss, excused nothing.
- `owner give`, `owner take --lost`, and `--stolen-after`, which ended the thief's acceptance.
- Joiners without history, members added to a private channel after wipes, purged spam and a deleted channel that came back after a move, and relays with mixed retention.
- A direct conversation was incomplete whenever it lacked something, until the owner accepted the loss. It came back when its members did.
- Slow mode with two and five devices, queued posts, a demoted moderator, a changed interval and a leaver: no post was hidden or wrongly marked.

## Not tried

Stock relays, lying relays, altered clients, the app and the browser, files, load, and more than 1,000 members or four channels. No honest use produced a marked post, so none was followed through a search, an export or a move.
