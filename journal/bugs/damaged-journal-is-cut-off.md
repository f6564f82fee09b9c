# One damaged byte made a relay delete every later event

**How it showed.** An independent review changed a few bytes in the framing of a commit in the middle of the journal. The relay started without a word,
and had cut off that commit and all later ones, which can be 64 MB of confirmed events. `export` did the same.

**Cause.** The engine, and our own [mending of a torn commit](torn-commit.md), took the first thing that they could not parse for the end of the journal.
Only damage inside an event failed a checksum and was reported.

**Fix.** Before anything is changed, the rest of each file is searched for a whole commit. Only the last commit can be torn, so finding one shows damage.
The relay then refuses to start, leaves the file as it is, and says where the damage is and what the operator can do.

**Test.** `damage_to_the_framing_of_an_earlier_commit_…` in `crates/relay/src/tests.rs`.

**Cost.** Such a relay stays down until its operator acts. Each start reads the unused end of the journal. Damage that reaches into the last commit, and
leaves no whole one after it, still looks like a torn commit. A publisher could perhaps shape addresses like a commit, so that a relay whose last commit held them and was torn is called damaged.
