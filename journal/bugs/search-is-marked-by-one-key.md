# One missing key marked the results of every channel

Found by a model that [reviewed the code](../reviewing-the-last-changes.md).

**How it showed.** A key that was missing in one private channel left the older results of all channels unchecked.

**Cause.** One request asks for the edits of many channels, and it had one outcome for all.

**Fix.** It leaves gaps for each channel, by the keys of that channel's scope.

**Test.** `hostile::threads::one_private_channels_missing_key`. It uses the new outcome, so it was not played on the old code.

**Cost.** Such a channel is asked for in a request of its own.
