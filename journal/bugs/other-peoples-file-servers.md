# Files went to too few servers, or to one that could not be read

**How it showed.** Found by a model that tested files and moves from outside. A relay at `/relay/` got none. After a change to a server with relative redirects, or one that wants a `get` token, every download failed.

**Cause.** The last slash was trimmed from the document's address. Only absolute `https` redirects were followed. The test file was never fetched.

**Fix.** The address is used as listed. A redirect is resolved against its request, and may stay on its server. The test file is read back.

**Tests.** In `runtime/tests/files.rs`, `relay_under_a_path_gets_no_files` and `new_server_is_never_read_back_and_a_relative_redirect_is_not_followed`.

**Cost.** A server that wants a `get` token is refused.
