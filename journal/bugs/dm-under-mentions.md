# A request under 500 later mentions never came

**How it showed.** Found by a model that read the documents and the code. A test with 600 mentions showed it.

**Cause.** Notes share their address with mentions, of which a returner fetches the newest 500.

**Fix.** When some are passed over, the client looks through them for notes, 10,000 at a time, and holds the mentions' mark until it has.

**Tests.** `hostile::mentions::dm_under_mentions` and `dm_under_more_mentions_than_one_page_has`.

**Cost.** That download, at most every ten minutes. `dms` and `dm` wait for it, within their timeout.

**What is left.** A crowd of accounts can push a request out of the 100 that are kept. Any bound can be filled, and keeping the oldest would let the crowd shut out every later one. The expected failure is `hostile::direct::a_crowd_of_requests…`.

**Considered.** An address of the notes' own could be flooded as well, and earlier programs would not read it.

## Later

A device now stores that it has dropped requests, and says so: `dms` exits with 4. Once the member has answered some, or their senders are banned, it looks through the notes again. A crowd can still keep the list full, for as long as it outpaces her and the staff.

## How it ended

A listing needs no bound, since the notes are still on the relays. `moot dms older`, `olderRequests` and the app's "Older requests" read the member's mentions back from a date, 1,000 envelopes at a time, until a page has a sender who is not listed.
Nothing is stored until she opens one. A page ends with a whole second, so a crowd that writes within one second makes one long page. The test is `direct::a_request_under_any_crowd…`.
