# Commands on a second device kept the old name

**Found by** a model that tried everyday use of two devices.

**How it showed.** After `moot name` on her laptop, her desktop read a post under the new name, and went on posting under the old.

**Cause.** Only the app reads the devices' record.

**Fix.** A command goes by the name on the member's latest stored message in that community, if that is later than this home's choice. It never takes one that this home has given up, or the one she joined with, since a device that is behind posts under those.

**Test.** `e2e::direct::renamed_on_one_device`.

**Cost.** One row read for each command. A name that was given up on a device has to be chosen there again.

**Considered.** Reading the record in every command costs a second connection to each relay.

**What a first fix broke**, found by a model that tested it from outside. It made that name the home's own. The app took that for a new choice, and overruled a newer name on every device (`old-name-comes-back`). A change back was never followed (`name-taken-back-sticks`), nor an upgraded home's first change (`upgraded-home-keeps-name`). The tests are beside the one above.

**Still open.** A command that posts before any has read the new name uses the old one, as does an upgraded home whose first command comes after the change. And a message cannot say whether its name was chosen, so a stand-in that was given to `init --import` is followed too (`placeholder-name-spreads`). Both end with `moot name`. The fix stays, since posting under a name that was given up is the worse fault. The expected failures are in `e2e::direct::commands_use_the_name_that_she_last_chose`.
