# A time of day, or milliseconds, chose the wrong members for a ban

Found by a model that ran a community by the manual alone.

**How it showed.** `ban --joined-after 18:00:00` banned all who had joined in 18 hours. `kick --joined-before` with a post's `at_ms` kicked everyone.

**Cause.** The parser fell back on a length of time, which may be written `HH:MM:SS`, and bounded a number only from below. A Unix time with a fraction was read as so many seconds ago, and a local time in a change of the clocks was guessed.

**Fix.** Each is refused with its cause, and a fraction is dropped. Taking a time of day for today's was considered, but just after midnight that guesses wrong.

**Test.** `cli::time::tests::a_moment_that_could_be_misread_is_refused_with_its_cause`.
