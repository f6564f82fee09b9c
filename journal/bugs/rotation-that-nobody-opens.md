# A rotation that nobody could open gave followers a gap

Left over from [the fix for pages](made-up-rotation-marks-pages.md).

**How it showed.** Ten minutes after a made-up rotation, each follower said that messages had been skipped. That later pages call posts locked did not show, for any of three kinds of rotation.

**Cause.** The stored marks waited for the rotation's address, and then moved on with a gap. Unlike a page, they never asked whether anyone had sent under it.

**Fix.** They ask for attestations first, and report a gap only if there is one, or too few relays answer within a minute.

**Test.** `hostile::filled_gaps::a_rotation_that_nobody_opens`.

**Cost.** One search from each follower, in place of fetching its channels again.
