# There was no rescue without the owner's key

Found by a model that tested the owner's tools from outside.

**How it showed.** The owner's key and two of three relays were lost, as when they are on one machine. `owner take --lost` failed for want of a quorum, and `relays rescue` for want of ownership.

**Cause.** A succession was signed only when the client was caught up, since whatever the owner signed outside its past falls.

**Fix.** A rescue may be asked for by one whose succession waits. Once it has read the relays in reach, that is signed, and then the list. `moot relays rescue --take` does both.

**Tests.** `hostile::rescue::the_recovery_key_rescues` and `e2e::rescue::no_rescue_without_the_owners_key`.

**Cost.** The old owner's events that only the lost relays hold are void, and the command says so first. The app has no button for it. The story that found it gives neither command `--take`, so both still refuse there, and name that option.
