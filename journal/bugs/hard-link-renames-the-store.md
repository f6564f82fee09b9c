# A hard link renames a relay's store (open)

Found by a model that tested the operator's tools from outside.

**How it shows.** After `cp -al data x`, the untouched original takes a new name at its next start, so members treat it as wiped.

**Cause.** A new link moves the change time of `origin`, by which [a relay knows a copy](copy-restored-in-place-keeps-its-name.md).

No fix has been tried.
