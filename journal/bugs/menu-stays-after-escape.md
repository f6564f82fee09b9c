# A menu stayed on screen after Escape

**Found by** a model that ran the browser tests on a busy machine.

**How it showed.** `direct.spec.ts` failed now and then, with a closed menu still covering the page.

**Cause.** React Aria removes a closed popover once its running animations have finished, and does nothing if one is cancelled. The test pressed Escape during the 120 ms of fading in, and then asked for reduced motion, which cancelled the fade.

**Fix.** A popover that is closing has no animation, so nothing is waited for.

**Test.** `edges.spec.ts`, "Escape closes a menu that is still fading in", which slows animations down. It failed before the fix.

**Cost.** None.

**Wrong guesses.** That a tooltip took the key, and that the focus was outside the menu until the next frame. About 70 tries with a throttled processor showed neither.
