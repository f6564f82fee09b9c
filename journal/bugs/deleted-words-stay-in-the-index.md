# A deleted post's words stayed in the search index

**Found by** a model that tested the clients from outside.

**How it showed.** On a home that had ever searched, `grep` found the words of a deleted post in `messages.db`.

**Cause.** FTS5 deletes by adding a tombstone, which holds the words too. And `secure_delete = FAST` leaves freed pages as they are, such as those of merged parts of the index.

**Fix.** The index has `secure-delete`, from the upgrade that empties it anyway, and every database has `secure_delete = ON`.

**Test.** `e2e::shown::deleted_words_leave_the_search_index`.

**Cost.** A deletion rewrites the index's pages for its words, and a freed page is written once more. Pages that an earlier release has freed keep their words until they are used again.
