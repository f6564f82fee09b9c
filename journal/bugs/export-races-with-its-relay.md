# An export of a running relay failed now and then

Found by a model that recorded clients under load.

**How it showed.** Once in 16 runs on busy cores, `moot relay export` printed nothing and failed.

**Cause.** The command makes a pipe and then opens it. A relay that looked in between took it for abandoned, and removed it.

**Fix.** The relay leaves a pipe with no reader alone for 5 s.

**Test.** `transfer::a_running_relay_waits_for_an_export_that_is_slow_to_open_its_pipe`.

**Cost.** An export that follows a killed one can wait 5 s.
