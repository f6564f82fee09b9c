# A reader missed an edit from before its author's ban

**How it showed.** A reader held a post, and was away while it was edited and its author was banned. She saw the old text with no mark, while a new reader saw the edit, marked.

**Cause.** The edit may be backdated, so it must not replace what she had. But the store then ignored it altogether. And if it came in a followed channel's backlog, the client dropped it, as it did a deletion.

**Fix.** The post keeps its text and gets the mark. An edit or a deletion in a backlog that claims to precede its author's removal is passed to the store as unverified, as one in history is.

**Tests.** `disk/ban_hides_an_earlier_edit`, and `hostile::mentions::a_deletion_from_before_a_ban…`.

**Cost.** A banned account can put the mark on its own old posts.
