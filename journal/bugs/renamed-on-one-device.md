# Commands on a second device kept the old name (partly fixed)

**Found by** a model that tried everyday use of two devices.

**How it showed.** After `moot name` on her laptop, her desktop read a post under the new name, and went on posting under the old.

**Cause.** Only the app reads the devices' record.

**Tried, and undone.** Following the name on her own latest message. A model that tested it from outside broke both forms.

| Form | What broke |
| --- | --- |
| It became the home's name | The app took it for a new choice, and overruled a newer name on every device. A change back was never followed |
| Commands used it in that community alone | A stand-in that was given to `init --import` spread to her main device. A command that posted before reading still used the old name |

A message cannot say whether or when its name was chosen.

**Fix.** Such a message is only a reason to look. A command that posts then settles the name by the devices' record, which also publishes its own. So does every post from a home that knows of another device.
The profile keeps the date of the choice, and a name that is taken up keeps its date. So neither passes for a new choice when the app next starts.

**A regression.** A model that tested this found that a change made on 0fc936e, which has no date, was either dated anew by every command or lost to any older one. Commands now leave such a name alone.

**Tests.** `e2e::direct::a_name_that_an_earlier_release`, `e2e::direct::renamed_on_one_device` and `notes::tests::a_name_that_the_app_notices_late`.

**Cost.** A second connection to each relay and two round trips for those commands, at most 3 s. A member with one device pays that once after each change.

**A fast clock.** A name that was dated two hours ahead overruled every choice in those hours. A date that has yet to come by the relays' clocks is now set back to the present before it is first shared (`Home::dated_name`), at the cost of one write to the profile.
It stays after the date of the name that it replaced. `e2e::direct::a_name_that_a_fast_clock_dated` shows it.

**Still open.** A device that has no reason to look posts under the old name, which the first test's last line is expected to show. Looking every time would double the connections of every member's every `send`.
If no relay has told the time when a name is first used, a change under a fast clock still wins over a later one that had not seen it. The command says that it has taken the name, and `moot name` then wins.

**Narrowed since.** The device that leaves a new name on the relays also *beckons*: one envelope at the address of the member's choices, which every client hears with its mentions, so no request is added. It carries the name's date, and a command whose own name has another looks.
The first test now passes whole. `moot name` still connects to no relay, so the others learn of it once that device has posted or run the app. The case of a fast clock stays.

**Narrowed again.** Any command that connects now passes a new name on: `e2e::direct::any_command_that_connects_passes_a_new_name_on`. `moot name` still does not, since someone who gives `--proxy` only to commands that connect would show her address to every relay.
Until then the other devices have the same bytes as if nothing had changed. With no relay's time, two blind choices look the same in either order, and waiting shows no more.
