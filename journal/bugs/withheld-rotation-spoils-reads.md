# A rotation with a withheld parent marked every read as incomplete

**How it showed.** A moderator published one rotation whose parent she kept back. Every later read had all its messages but exited with 4, even after her ban.

**The cause.** The fix for [a rotation without its past](rotation-without-its-past.md) took every such rotation for a real one, under which members may have sent.

**The fix.** One that is malformed, or that opens, casts no doubt. For the rest, [attestations](made-up-rotation-marks-pages.md) tell whether anyone has sent under it. That file has the cost.

**Tests.** The stories `promises/withheld-rotation-spoils-reads` and `promises/withheld-keyless-rotation-spoils-reads`.
