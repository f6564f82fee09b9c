# A receipt for files outlived the copies

Found by a model that tested the owner's and operator's tools from outside.

**How it showed.** A member copied a private channel's files to the new server, which then lost its disk. The owner gave `servers set` again, and it retired the old server on the earlier receipt.

**Cause.** A receipt named only the change, and not the stores that had taken the copies.

**Fix.** It names the store of each listed server, as its NIP-11 document gives it. It stops counting once three of those have another, or all of fewer, since a file has that many copies. So one liar among three or more cannot hold up a change.
A copier whose stores are replaced while it copies signs no receipt, and the owner's command then fails.

**Test.** `e2e::moved_files::receipt_outlives_the_copy`.

**Cost.** During a change, one request to each listed server whenever receipts are read or signed, and up to 5 s if one hangs. A member's running app does not copy a second time until it restarts, or `moot servers copy` is given.

**What is left.** Other Blossom servers name no store, and ours keeps its name if only its folder `files` is lost. The owner then [cannot check the receipt](move-drops-private-files.md).
