# A healthy store is renamed (open)

**Found by.** A model that tried to break [the fix for copies that kept their name](copy-restored-in-place-keeps-its-name.md), which brought it.

**How it shows.** A relay takes a new name though it has lost nothing, so on a community's only relay sends wait until the owner has been online. That happens once:
(a) at the upgrade from 0fc936e, if the folder was ever moved to another disk or given another owner, or (b) after `chmod` or `chown` of a stopped relay's folder, if the folder above is written to before the start.

**Cause.** (a) leaves the same dates as a restore that 0fc936e has opened, and (b) the same as a folder that was moved aside and back.

**What was considered.** Trusting (a) if it has served since, and (b) unless both dates are equal. Either lets the leak back in, so neither was built.

**Test.** `a_new_mode_and_a_new_neighbour_are_no_move`, in `crates/relay/src/store/tests.rs`, shows (b) and is expected to fail.

**Later.** A relay that has [its notes](../notes-outside-the-folder.md) keeps its name in (b). For (a), and without notes, the operator can run `moot relay moved` before the start.

**Later still.** [Notes bless no folder any more](../notes-outside-the-folder.md#notes-only-accuse), so this holds with them too.
