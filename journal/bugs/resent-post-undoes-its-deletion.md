# A post that was sent again came back after its deletion

**Found by** a model that checked a record of mixed load under faults.

**How it showed.** A device sealed a post again long after its author had deleted it from another. A reader of the newest page got the text, with exit 0.

**Cause.** Edits and deletions were looked for from the copy's date.

**Fix.** They are looked for from when the post was written, which its id tells.

**Cost.** One search for edits, for a page with a post that waited long to be sent.

**Tests.** `a_copy_is_amendable_from_when_it_was_written`, in `runtime`.
