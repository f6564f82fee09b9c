# A read missed a rotation by someone whose appointment was void

**How it showed.** An independent attack on the fix for [void-rotation-forgotten](void-rotation-forgotten.md) found it. A read lacked what was said under that rotation, and called itself whole.

**Cause.** Readers looked for void rotations by former staff. This rotator's own grant was void and lay under 30 later events, so the reader did not know of her.

**Fix.** A reader also follows the past of a former admin's newest events, which holds such a grant.

**Test.** `hostile::whole_pages::a_void_rotation_by_an_appointee`.

**Cost.** More searches at each start, in a community that has former admins.
