# One damaged page stopped the app, and was not named

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** `moot app` served no community, and it and `read` said only "database disk image is malformed" (`damaged-page-is-not-named`).

**Cause.** Only errors of opening were set apart and named.

**Fix.** Any error in seating a community leaves just that one unopened. Reads and writes of both databases name the file and the way out.

**Test.** `damaged_page_is_not_named` in `runtime/tests/home.rs`.

**Cost.** None.
