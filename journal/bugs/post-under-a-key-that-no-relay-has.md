# A post was saved under a key that no relay had

**Found by** a model that tested the client from outside.

**How it showed.** Two stewards admitted the same newcomer. The loser's next rotation was withheld for 3 s along with her admission. She posted under it, was told that the post was saved, and her app was killed. Nobody could read the post.

**Cause.** Her own rotation was in her fold, and nothing asked whether it had been published.

**Fix.** Nothing is sealed or attested under a rotation until a relay has acknowledged or shown it (`keys/epochs.rs`). Any rotation of the community ends the withholding.

**Test.** `hostile::unpublished::nothing_is_sealed_under_a_rotation_that_no_relay_has`.

**Cost.** The rotator's own posts wait one round trip after her rotation.

**What the fix broke.** A rotator attested to her epoch once, on opening it, which now came too early. Readers without the key then took a page for whole. Three tests of `unattested` and `whole_pages` showed it, and she now attests when a relay has the rotation.
