# `moot dm sam` went to the member who had been called sam

**Found by** a model that tested the clients from outside.

**How it showed.** Two members had changed names and posted so. A device that had not read that sent to the wrong one, with exit 0.

**Cause.** `dm` resolved a name by what the device had stored.

**Fix.** It reads the channels first, as staff commands do. If they cannot be read in full, a bare name only continues a conversation that there is.

**Test.** `e2e::direct::a_message_never_goes_to_a_names_former_holder`.

**Cost.** `dm` by a bare name reads up to 16 channels. Offline, or in a larger community, a first message needs a label or a key.
