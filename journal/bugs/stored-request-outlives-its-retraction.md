# A stored request outlived its retraction

**Found by.** A model that tried to break the fixes from outside.

**How it showed.** An admin's device stored a leave and a join, and both were then taken back. The relays kept requests for two days. Four days later her steward answered both.

**Cause.** [Storing requests](raid-buries-an-applicant.md) took an empty page for proof that nothing had been taken back.

**Fix.** Stored requests are forgotten if any relay has expired the time since they were stored, or the list of relays has changed. The device then reads all that the relays hold. Otherwise they are taken up only after the paging.

**Test.** `hostile::old_requests::a_stored_request_does_not_outlive_its_retraction`.

**Cost.** A request that no present relay holds has to be made again, which its member's client does when it next runs.
