# A leaver is given later names and topics as blank (open)

Found by a model that compared two builds from outside.

**How it shows.** A member leaves, and the key changes. The owner then changes a topic and makes a channel. The leaver's `moot channels` gives that topic as blank and the new channel as nameless, and exits with 0.
It is right that she cannot read them, but she cannot tell them from ones that are empty. It shows sooner now that [a leave changes the key](leaver-reads-on.md).

**Cause.** `View::words` gives an empty text for one that it cannot open. `View::lacks_a_public_name` and `Session::doubt_topics`, which [make such an answer incomplete](private-topic-is-blank.md), apply only to members.

**Tried and undone.** `moot channels` exited with 4 for anyone who is not a member and lacks such a key. That doubt would never end, since the key is not hers to have,
and `e2e::moved_history::someone_who_is_out_awaits_no_name` forbids it. Giving the values from when she left would pass old ones off as current. What is left is a field that says which she cannot read.

**Test.** `e2e::incomplete::a_leaver_is_given_no_blank`, expected to fail.

## Later

`moot channels` now gives such a text as null, names it in `unreadable`, and says in words that it was set since she was out. An export's index has `unreadable` too.
