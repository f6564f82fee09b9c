# A reader who was away missed an edit from before a lockdown

**How it showed.** A reader held a post, and was away while it was edited. She came back during a lockdown, and was shown the old text with no mark.

**The cause.** The edit was marked as unverified, since its author could have backdated it. The store never applied a marked edit to an unmarked post,
so that a removed account could not rewrite what it had said.

**The fix.** While the author is not removed, the post is shown with the edit and with its mark, as on a new device. The stored text stays as it was.

**Tests.** `cargo test -p folkmoot-runtime a_marked_edit`, and the story `promises/lockdown-hides-an-earlier-edit`.

**The cost.** A restricted member can change an old post by backdating, and readers then see it marked. Search finds such a post by its earlier words until the edit is
fetched again without a mark. An edit that is first fetched after its author's kick or ban [only marks](ban-hides-an-earlier-edit.md) a post that the reader already had.
