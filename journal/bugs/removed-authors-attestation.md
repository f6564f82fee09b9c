# Kicking an author made their messages look made up

**How it showed.** One member spoke under a rotation whose keys the relays withheld. Reads said that they were incomplete, until that member was kicked. Then they exited with 0, and a change of relays ended with nothing owed.

**The cause.** An [attestation](made-up-rotation-marks-pages.md) stopped counting with any removal, though a removed author's messages are still history.

**The fix.** It counts for as long as the member's messages are shown, which is until a purge. That now holds for [the rotator's own](unattested-message-unmarked.md) too.

**Test.** `hostile::unattested::the_word_of_an_author`.

**The cost.** Any former member can now attest falsely to a made-up rotation, and it takes `moot ban --purge` to end that. Under junk, a search for attestations names the former members too, so it runs out of room sooner.
