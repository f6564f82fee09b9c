# The owner's other device called itself offline after a move

Found by a model that tested the owner's tools from outside.

**How it showed.** After `relays set` on one device, the first command on another exited with 4, "offline", with every relay up: 7 to 28 times of 30.

**Cause.** A command waited until it had caught up, and then asked for the status again. By reading, an owner's client may change its connections once more in between, since it first lets the old relays store a list of her own.

**Fix.** The command goes by the status that ended its wait. 0 of 30 then failed.

**Test.** `e2e::reasons::the_owners_other_devices_are_not_called_offline_after_a_move`, which also checks that the answer is from the new relays.

**Cost.** None.
