# Commands on a second device keep the old name (open)

**Found by** a model that tried everyday use of two devices.

**How it showed.** After `moot name` on her laptop, her desktop read a post under the new name, and went on posting under the old.

**Cause.** Only the app reads the devices' record.

**Tried, and undone.** Following the name on her own latest message. A model that tested it from outside broke both forms.

| Form | What broke |
| --- | --- |
| It became the home's name | The app took it for a new choice, and overruled a newer name on every device. A change back was never followed |
| Commands used it in that community alone | A stand-in that was given to `init --import` spread to her main device. A command that posted before reading still used the old name |

A message cannot say whether or when its name was chosen.

**Still open.** `moot name` could write to the devices' record, and commands that post could read it. That costs each a second connection to every relay. The expected failure is `e2e::direct::renamed_on_one_device`.
