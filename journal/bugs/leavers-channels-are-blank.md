# A leaver was given later names and topics as blank

Found by a model that compared two builds from outside.

**How it shows.** A member leaves, and the key changes. The owner then changes a topic and makes a channel. The leaver's `moot channels` gives that topic as blank and the new channel as nameless, and exits with 0.
It is right that she cannot read them, but she cannot tell them from ones that are empty. It shows sooner now that [a leave changes the key](leaver-reads-on.md).

**Cause.** `View::words` gives an empty text for one that it cannot open. `View::lacks_a_public_name` and `Session::doubt_topics`, which [make such an answer incomplete](private-topic-is-blank.md), apply only to members.

**Fix.** For anyone who is not a member, `moot channels` exits with 4 if a name, topic or category is under a key that she lacks, and says why. Giving the values from when she left would have passed old ones off as current.

**Cost.** It stays so until she joins again. Her export still exits with 0, since it has all of her posts, and [its index](../../docs/reference/export.md) has such names and topics as empty.

**Test.** `e2e::incomplete::a_leaver_is_given_no_blank`.
