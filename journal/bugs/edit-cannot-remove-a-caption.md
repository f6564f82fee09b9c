# `moot edit` could not remove a caption

Found by a model that compared the command line with the local API.

**How it showed.** `moot edit ID ""` failed with "the message is empty", though the post had a file.

**Cause and fix.** The command had a check of its own. It leaves that to `community/effect.rs`, as the API does.

**Test.** `e2e::sending::an_edit_can_remove_a_caption`.
