# Four small faults that were not traced (open)

Found by models that tested the clients from outside. Each was seen once.

| What showed | When |
| --- | --- |
| A `mention` event for a post that names nobody | A command had stored the post, and an edit then removed the mention |
| `download --to` replaced a symbolic link | The link was dangling |
| A warning that "the servers have changed", when they had not | With `--timeout 0s` |
| Two posts came back to the message box in reverse order | A timeout refused them in the web app |

No fix has been tried.
