# An emptied database sent a message to another community

**How it showed.** A member of two communities lost the contents of one `state.db`, or the file. That community vanished from every list with no word, and `moot send general` posted in the other one.

**Cause.** A database with no card was taken for one whose first write had never finished. With one community left, that became the default.

**Fix.** An empty file, `has-card`, is made beside the database once the card is stored. A missing card is then damage, and the error names the file and the way out. A home from an earlier version gets the file when it is next opened.
An independent review then removed the community's whole folder, as a partial restore would, and the message went to the other community again. Now a command refuses if the chosen community is missing, and `forget` clears the choice.

**Tests.** `e2e::bad_day::an_emptied_or_missing_database` and `a_missing_folder`.

**Cost.** One more file for each community. Whoever forgot their chosen community with an earlier version must give `moot use` once.
