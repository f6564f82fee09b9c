# Attacks on checkpoints

A model that wrote none of [checkpoints](checkpoints.md) read the client's part of them, and used them as members and staff would. It played some twenty scripts with real `moot` processes on three relays, in communities of under a dozen members.
Each ran once or twice. It followed up in the simulator.

## What broke

| | Fault | Cause | Now |
| --- | --- | --- | --- |
| Wrong answer | **A newcomer who had verified lacked every post from before the base, and her pages passed for whole.** It took a log with no rotation but those of the checkpoint: the genesis, perhaps a renewal, and the base. That is any community that turns checkpoints on before its first removal | Her keyring's survey leaves out earlier epochs whose keys have yet to come. It is made afresh only if the fold's rotations are not those that it has seen, and here they were. So she never searched at the earlier address | Fixed: a provisional fold's rotations never pass for the whole one's |
| Wrong answer | A post that staff had removed was shown until she verified. It was from the same second as the base | A checkpoint leaves removed posts out, since earlier epochs cannot be opened. But it has the genesis and a renewal whole, so their delivered keys were accepted | Fixed: those keys wait for the whole log, like all earlier ones |
| Wrong answer | With no relay in reach, `moot log` said that the owner had "kicked" nobody in 1970 and admitted herself. It did exit with 4 | It listed the checkpoint's stand-ins | Fixed: it lists only the base and what follows |
| Refusal | A link to a post from before the base failed with "hidden, is not yours to read, or could not be fetched", in every command that takes one | The reason for the gap was dropped | Fixed in the commands, which verify first. [Not in the app](#open) |

The first was found by accident, and only in the simulator: a test for the second also asked that the post beside the removed one be shown in the end. The existing tests all had a ban, and so one more rotation, before their base.
The first guess at the second was that links between text keys led past the base. Stopping them changed nothing, since the keys came with her admission.

## Open

All three have since been fixed.

- **After a change of relays, newcomers may read the whole log for a while.** Run a steward, give `checkpoints on` and then `relays add URL`, and join once a minute. None of the 13 who joined in the next 12 minutes began from a checkpoint, though the one before did.
  The warrant names the new list, so newcomers refuse the old offer. By the code, the steward then keeps to its hour between two offers. After `relays set` a new one came within 25 s in one run, and not within 75 s in another. `moot checkpoints on` makes one at once.
- **The app does not say why a link to an earlier post fails.** The API's `post` drops the reason, and the screen says "That message is hidden, or could not be fetched". This was read in the code, and not played.
- **`@name` mentions nobody** if that member joined before the base and none of her posts is stored. The command warns, and sends all the same. The reference says so, but the command could verify first, as `dm` does.

### How these ended

| Name | Cause | Fix | Not chosen |
| --- | --- | --- | --- |
| `mention-before-verifying` | A checkpoint has no names, so any typed name may be an earlier member's, or the start of one | `Community::mentionable`, which posts, edits and deletions all ask, fails unless each name was picked, has a key or is a role's. It begins to verify. A command waits and tries again, and the app gives the text back | Waiting only for unknown names: `@Ana Maria` would mention a known Ana. Sending at once and mentioning later by an edit: it needs a record, and a command that has exited never gets to it |
| `no-checkpoint-after-a-move` | Three waits. The hour between two offers, the hour between two rotations for a base, and ten minutes after a round that met the move | Only the owner can rule a base out, so that ends both hours. The end of a move begins a round | |
| `app-link-before-the-base` | `post` answered null | It fails with the reason and begins to verify, and the screen follows the link again. Pins and a thread's root no longer pass for hidden | |
| `verified-window-lacks-earlier-posts` | The screen fetched once, on the change of a flag, and only at the bottom with no page on its way. After an unasked check that flag changes up to a minute after the log has come | The window keeps such a gap until it has fetched it, wherever the reader is, as soon as `provisional` is false | The client filling the gap unasked, which is all of the channel's past |

The last did not recur in 14 tries of the old browser test, on a build that had the fix for the first row of [what broke](#what-broke). So the 6 failures in 11 may have been that fault. The other ways were found by reading, and `feed.spec` plays them.

A newcomer whose whole log comes before the checkpoint is rightly verified at once. That is the likely cause of one failure of `e2e::checkpoints` on a busy machine. Both tests on real processes now let another come.

## What held

| With a device that had yet to verify | Result |
| --- | --- |
| Bans with purges just before and after the base, a pardon, and a ban of a voucher | The banned read nothing new, and their posts stayed hidden |
| Filters, the newcomers' wait, slow mode, a timeout, a lockdown, an announcement-only channel and its posters | All enforced, on her second device too |
| History off, and an invite without history | She got the channels' names, and no earlier message |
| Private channels, picking a role, being made staff, an appeal, a report | Each verified first, and then worked |
| Direct messages and blocks, on a second device too | All there |
| Files, `search`, `export-history`, pins and threads | Right, or incomplete with exit code 4 |
| Setting a passphrase, a copied home, and a kill during `verify` with 3,600 bans | All came to the owner's fingerprint. Three of the eight kills fell before it was over |
| A voucher's demotion, `owner give`, `owner take`, and `checkpoints off` | She went on sending. A new owner begins with checkpoints off, and is not told |
| A move, a rescue, and all relays wiped | No honest voucher was named. Her queued message went out after `relays go-on` |
| No relay in reach | Every answer was incomplete, with the reason |
| A follower through a ban, a second checkpoint and verifying unasked | No live message was missed or repeated |
| Coming back after leaving or a kick before the base | Failed after 60 s on the first build that was tried, and worked on the next, which had its author's fix |

A move without checkpoints signed no warrant. Nothing else was compared for such a community.

**Not tried:** the app, the site and a backup file, lying vouchers and relays, relays without feeds, notifications, and a log that takes minutes to verify.
