# `send --lines` gave the wrong number

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** After a blank line, line 3 failed as "number 2".

**Cause.** Blank lines were dropped before the numbering.

**Fix.** They are numbered first.

**Test.** `e2e::queued::lines_are_misnumbered`.

**Cost.** None.
