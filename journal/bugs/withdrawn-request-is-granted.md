# A steward granted a request that had been taken back

**Found by** the model that wrote [retractions](../taking-a-request-back.md).

**How it showed.** One relay had missed a retraction, and was the first to show its requests to a steward that started. The steward admitted the applicant, or let the member go. `approve` did the same.

**Cause.** Signing waited for a quorum's control events, but not for a quorum's requests.

**Fix.** Nobody is let in or let go until enough witnesses have shown their requests. A retraction counts as saved at 4 of 8 relays, so any 5 include one of those. A request that is over a week old also waits for the older pages.

**Tests.** `hostile::retractions::a_withdrawn_request_to_join` and `a_withdrawn_request_to_leave`.

**Cost.** A steward's first admission waits for the fifth relay's requests, and not the first's.

**What no rule can do.** The relays that the two sets share may all be liars. Closing that takes seven acknowledgements, and then nobody could change her mind with two relays down.
