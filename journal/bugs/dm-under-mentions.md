# A request under 500 later mentions never came

**How it showed.** Found by a model that read the documents and the code. A test with 600 mentions showed it.

**Cause.** Notes share their address with mentions, of which a returner fetches the newest 500.

**Fix.** When some are passed over, the client looks through 10,000 for notes, and holds the mentions' mark until it has.

**Tests.** `hostile::mentions::dm_under_mentions`.

**Cost.** That download, at most every ten minutes.

**What is left.** A note under more than that. An address of their own could be flooded as well, and earlier programs would not read it.
