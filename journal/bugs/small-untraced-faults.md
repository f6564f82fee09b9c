# Four small faults

Found by models that tested the clients from outside. Each was seen once.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `download --to` replaced a dangling symbolic link | A link that could not be resolved was taken for a plain path | It is refused, as by `cp` | `e2e::files::a_download_does_not_replace_a_dangling_link` |
| With `--timeout 0s`, a warning that "the servers have changed", when they had not | The look at the servers had no time, and running out of it counted as a failed copy | It has half a second at least, and running out has its own words | `e2e::files::no_patience_is_no_sign` |
| Two refused posts came back to the message box in reverse order | Each went to the front | They go in the order in which they were sent | "messages that come back to the box keep their order" in `files.spec.ts` |
| A `mention` event for a post that an edit had left naming nobody | By reading, no fault of the push. A post's mentions are a field apart from its text, which also holds the author of what it answers. An edit adds to them and withdraws none, so the post still has `mentionsMe` and counts as unread | None. The API's reference says so | None |
