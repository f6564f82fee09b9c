# Sign out deleted another tab's drafts unasked, and after a lock one tab took another's

Found by a model that used the site as a new member would.

**Cause.** The dialog counted only its own tab's drafts. And a page claimed a record of drafts only once the account was open, so after a lock all records were free, and the faster tab took them all.

**Fix.** The dialog reads every tab's record. A tab remembers the name of its record, and holds it from the page's start.

**Test.** "each tab keeps its own drafts over a lock, and signing out counts those of all tabs".

**Cost.** None that is known.
