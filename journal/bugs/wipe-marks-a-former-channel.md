# A wipe marks a former channel (open)

Found by a model that tried to break [the export of former channels](export-after-leaving-drops-private-channels.md).

**How it shows.** A member is taken out of a private channel. One relay of three is then wiped and refilled, and another goes down. Until that is back, her searches and exports exit with 4, unless her device had fetched the channel in full before.

**Cause.** The marks of the refill are at an address that only present members know.

**Why it is open.** To her, a relay that was refilled from the absent one looks the same as one that was not, and then a post can be missing. Showing her the marks would tell her when the channel is in use.

**Test.** `hostile::emptied_pages::a_refilled_relay_answers_for_an_absent_one_in_a_former_channel`, expected to fail.
