# After a queued join, a message went to the previous community

**How it showed.** `moot join` waited for approval, and exited with 3 or was stopped. After the approval, `moot send` posted in the community before it.

**Cause.** The new community became the default only if the command saw the admission.

**Fix.** It becomes the default as soon as the request is stored. The earlier default is put back if the request is refused while the command waits.

**Tests.** `app/queued-join-sends-elsewhere` and `app/interrupted-join-sends-elsewhere`.

**Cost.** While a request waits, commands for the earlier community need `--community` or `moot use`.
