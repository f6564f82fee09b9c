# Small surprises of the command line and of search

Found by a model that tested the clients from outside.

**How it showed.** `moot dm ana --follow` sent "--follow". Output to a full disk ended without a word. Search labelled a former private channel with a bare `#`, and in the app a result that was found by its file had no name. `download --to` replaced a symbolic link and not its target. `--timeout 0` warned of deleted files where there were none.

**Cause.** A text may begin with a hyphen, every failed write passed for a closed pipe, and nothing stood in for a missing name or text.

**Fix.** One word that looks like an option needs `--` before it. The failure is reported. The channel goes by the start of its id, and results name their files. A download follows the link, and the look for deleted files gets half a second.

**Test.** `e2e::sending::a_mistaken_option`. The others have none.
