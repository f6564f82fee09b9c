# Commands on a second device kept the old name

**Found by** a model that tried everyday use of two devices.

**How it showed.** After `moot name` on her laptop, her desktop read a post under the new name, and went on posting under the old.

**Cause.** Only the app reads the devices' record.

**Fix.** As it ends, a command takes up the name on the member's latest message, if that is later than this home's choice. It never takes one that this home has given up, or the one she joined with, since a device that is behind posts under those.

**Test.** `e2e::direct::renamed_on_one_device`.

**Cost.** One row read for each command. A change back to an earlier name has to be made on each device.

**Considered.** Reading the record in every command costs a second connection to each relay.
