# A relay took others' files for its own

Found by a model that tried faults which similar systems have had.

**How it showed.** Three ways:

- Given a folder with the operator's own `version`, `manifest` and `keyspaces/`, a first start deleted or overwrote them.
- A `._0.jnl`, which macOS leaves in an archive, made a whole backup fail with "the store lacks events that it acknowledged". Following that advice lost data.
- A `.DS_Store` beside a member's file was served in its place.

**Cause.** Each reader of the folder took every entry under a name that it knew for its own. Looking for the same elsewhere, we found that a start deleted all of `files/incoming`, that expiry deleted anything three folders deep in `files`,
that a stray file in `unlogged` was imported and deleted, and that the engine panics on a folder such as `@eaDir` among its tables.

**Fix.** `store/strays.rs` has the two questions. Would the engine trip over a name? And, before a folder without a store is cleared, does each file that a relay would overwrite look as a relay leaves it: empty, zeros, or with our checksum?
If not, the start is refused with the files' names. The shelf and `unlogged` list only names of the form that they write.

**Not chosen.** Refusing every folder that is not empty would refuse `lost+found`, and the documented repair that moves `files` and `quotas` into a new folder. Moving strays aside changes files that are not ours.

**Left.** Another program's fjall database with no whole uncompressed commit looks like an unfinished first start of ours.

**Test.** Those in `store/strays.rs` and `files/shelf.rs`.
