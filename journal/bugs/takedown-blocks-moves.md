# A file that an operator had taken down stopped every move

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. The relay answered "500: the relay's disk has failed".

**Cause.** The marker was taken for a disk error, and a copy needed all three relays.

**Fix.** The relay answers 451, and a client does not count it for that file.

**Tests.** `e2e::moved_files::takedown_blocks_moves`.

**Cost.** None.
