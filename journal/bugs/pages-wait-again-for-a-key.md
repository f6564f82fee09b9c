# Under junk, page after page waited for a key that did not come

**How it showed.** Junk had narrowed a reader's history, and the relays did not answer for one old epoch's key. Several pages in a row then each took 10 s longer.

**Cause.** Such a page needs every epoch's secret to derive the members' envelope keys, and each page waited for them afresh.

**Fix.** A run of the client waits for each of those secrets once. Later pages still ask for it, and say that they are incomplete until it has come.

**Test.** `hostile::missing_keys::pages_under_junk_…`.

**Cost.** None.
