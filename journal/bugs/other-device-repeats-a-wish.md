# Another device repeated a wish that the member had given up

**Found by** a model that tested one member on two devices.

**How it showed.** A laptop that had asked to join let her in again after she had left on her phone. One that had asked to leave took her out after she had taken that back on the phone. And `leave` on a second device left the first one's request to join standing.

**Cause.** A wish to join was answered only by being inside now. Each repeat of a leave had a new date. A retraction covered only this device's request.

**Fix.** An admission since the wish answers it. A leave keeps its date for half a week. Joining while inside withdraws every leave up to that second, by a name that ends in the date, and each repeat of a leave first reads the withdrawals. Leaving while outside sends a retraction. A retraction that never reached the relays does not turn into a leave if she came in by another invite, or has a rank or role. Nor does it if another device has asked to join since (`old-retraction`).
The log cannot tell which request was granted, and a member cannot open her own. So their envelopes are signed with a key that only her devices can work out, and the device asks the relays for a later one.
Publishing a withdrawal at each join would have done too, but every member would then check it on every connection for good. A request that has expired, or is an older program's, is not found.
A `join` by someone who is in already makes no request, so the device reads the withdrawals too (`joined-elsewhere`, found by a model that tried to break this fix).

**Test.** Four tests in `hostile::retractions` with `other_device` in their names.

**Cost.** One query for each repeat of a leave, for which queued messages wait. The first device goes on showing a request to join that the second has taken back, though no steward grants it.
