# A server that only said that it had a file was never given it

**How it showed.** Found by a model that read the documents and the code. A server that answers every `HEAD` with 200 got no copy in a change or a refill.

**Cause.** Its word was taken.

**Fix.** A change wants the first chunk. Each sample reads one file back, and a server that fails must show every file for an hour.

**Tests.** `server_only_says_it_has_a_file` in `runtime/tests/files.rs`.

**Cost.** 64 KiB for each copy that is in place in a change, and on average up to 320 KiB from each holder in a sample.

**Not done.** A random chunk by `Range`. That is optional in Blossom, so a liar would not offer it.
