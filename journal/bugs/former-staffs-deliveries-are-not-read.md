# An heir's new device could read nothing from before her time

**How it showed.** Found by a model that tested the operator's tools from outside. After a move and `owner give`, reads on the heir's new devices exited with 4, since a key had not arrived, until a steward came online.

**Cause.** The key lay in her inbox, in an envelope by the founder. After eight useless envelopes from outside the staff a client takes the log for flooded, and searches its inbox only for the present staff's envelopes.
An earlier owner's events count as such when they are read a second time. The move only brought the founder's events to eight: 30 invites in its place did the same. Any member whom former staff had admitted was as badly off in a real flood.

Reading that code showed the opposite mistake too. Without a flood the list of staff is empty, which means anyone. Adding a private channel's keepers to it left only them, and hid all the staff's deliveries.

**Fix.** In a flood, a second search reads the newest 64 envelopes by former staff in the inbox. It has a low priority and nothing waits for it, since they may be the flooders. Without a flood the inbox is searched for anyone's.

**Not changed.** Repeated events of former staff still count as junk, since replays can bury the newest events.

**Tests.** `hostile::hand_overs::a_new_device_gets_the_keys_that_former_staff_delivered`, `hostile::successions::a_channels_keeper_does_not_hide_the_staffs_deliveries`.

**Cost.** One more search each time that the inbox is read in a flood. Former staff who fill an inbox can bury their own deliveries, which then takes a steward, as before.
