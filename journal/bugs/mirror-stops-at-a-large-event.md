# A mirror stopped at a large event

Found by a model that tested the operator's tools from outside.

**How it showed.** One imported event of 3 MB ended every `--mirror` of that relay with "Message too long".

**Cause.** The mirror took messages of 2 MiB at most, whatever its `--max-event-bytes`.

**Fix.** It takes what its own limit allows, and at least 16 MiB, and passes over an event that is too large for it. Some bound must stay, or the other relay could exhaust its memory. Beyond that, raise `--max-event-bytes`.
`transfer::a_mirror_goes_on_after_a_large_event` in the relay's tests shows it.
