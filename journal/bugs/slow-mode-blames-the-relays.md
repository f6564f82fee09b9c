# A message that waited for slow mode blamed the relays

**How it showed.** In a channel with slow mode, a second `moot send` printed "waiting for the relays (8 of 8 connected)…" until its turn came.

**Cause.** The progress line came from the community's status. That does not show what holds a single message: slow mode, or a private channel's key.

**Fix.** If nothing holds the whole community, the line gives the message's own reason, as the command's last line and `moot outbox` already did.

**Test.** `e2e::reasons::a_message_that_waits_for_slow_mode`.

**Cost.** None.
