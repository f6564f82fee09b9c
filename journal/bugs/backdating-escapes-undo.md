# A backdated action escaped undo

**How it showed.** A thief's altered client dated a ban a day back. `moot undo --since` left it in force and `moot log --since` did not list it, unless the asker or the owner had signed something in between.

**Cause.** Signers choose their own dates and parents. In a quiet community nothing in the log tells such an entry from an old one.

**Fix.** The device knows more than the log does. If an entry arrives that claims to be over two minutes older than a time at which the device was caught up without it, the device stores when it arrived.
`undo` and `log` go by that time, and now choose their entries by the same code. A device that was off uses the time up to which it last received mentions.

An entry that the asker or the owner had cited before the given time is old, whenever it arrived. The first version of this fix lacked that, and took entries that were fetched again after damage to the disk for backdated ones.

Dating every entry by its arrival would be wrong: after a week away, undoing the last hour would lift a week of honest bans.

**What no device can know.** An entry that is dated within the device's own absence, or from before it was set up, looks exactly like an honest one of that date. It is caught if the asker or the owner signed something in between.
Otherwise `undo` lists it as possibly backdated, exits with 4, and reverses it with `--include-late`. The app shows it with a switch. Reversing it unasked would lift honest bans.
For this the device keeps one record for each absence in which anything was signed: when its events came, and the range of their dates. A record for each event would cost a newcomer thousands of writes.
An entry that is dated back by under two minutes passes too. `--since 0` misses nothing.

**Tests.** `disk/backdated_ban_escapes_undo`, `disk/backdated_ban_is_undone` and `hostile::backdating`.

**Cost.** One small record for each such entry, which older versions cannot read, and no request. An honest entry that the relays kept from the device for over two minutes is dated by its arrival too. `--dry-run` shows what an undo would do.
