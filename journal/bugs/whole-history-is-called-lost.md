# Whole history is called lost (open)

Found by a model that tried to break the fixes for [restored](restored-public-channel-passes-for-whole.md), [emptied](emptied-former-relay-counts-as-copied.md), [added](added-relay-clears-a-private-channels-loss.md) and [dropped](relays-dropped-one-by-one-lose-messages.md) relays, which brought it.
In each case reads and searches exit with 4, though nothing is missing.

| When | What is marked | Cause |
| --- | --- | --- |
| A first relay, long since copied to two added ones, dies, is removed and is installed again. `retire` then needs `--anyway` | All history, in the log | `is_down`, in the runtime's `relays.rs`, leaves out emptied former relays |
| Two relays are added to the first before any post, and the first alone is wiped and refilled | All channels, or the private ones if its folder was only moved | `Lack::of` takes the date of a listing for that of a store |
| Three relays are restored in turn from backups of one moment, and each is refilled | A private channel that was silent since the backup | `Unrefilled` needs an envelope from that time, and ignores the marks of refills |
| Two dead relays are replaced in turn by `set --anyway`, with a member's steward online | Her private channel, in the log | Relays that are given up add up, whatever was spread in between |

No fix has been tried.
