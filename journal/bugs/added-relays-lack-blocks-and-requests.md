# Added relays lack a member's blocks and requests

Found by a model that tested the clients from outside.

**How it showed.** `relays add` took one relay to five, and the first went down. A new device's `dms` was empty and exited with 0, where `read --dm` exited with 4. It mended when the relay returned.

**Cause.** By reading, the list of choices counts as read once a quorum of the present relays has answered, though only the first held it.

**Fix.** The list is incomplete while the relays that have not been heard could have saved a choice under a shorter list from the member's time. A device that has given its choices to the longer list says so, as after a move, which ends that doubt for good.

**Test.** `hostile::direct_moves::added_relays_lack_blocks_and_requests`.

**Cost.** Each member publishes one choice after relays are added to a short list.

**Too wide and too quick at first**, as a model found that tested the fix. A device from before the addition was in doubt too, so an upgrade with the first relay down gave exit 4 (`grown-upgrade`). It counts as having the list, as after a move, though it may have been away for the last choices. And a distant first relay got only 1 s (`grown-slow`). It gets 6, which a new device's `dms`, `dm` and `search` also wait while that relay is down.
