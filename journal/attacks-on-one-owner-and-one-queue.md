# Attacks on one owner and one queue

A model that wrote none of it played [one owner for a home](one-owner-for-a-home.md), [one queue](one-queue.md) and [locking out](locking-out-in-one-place.md) on real processes, with one relay unless it says otherwise.
Every find was seen, and was played on a0c9632e too. The causes come from reading the code. [A script](trials/a-command-is-run-again.txt) shows `join-is-run-again`, `piped-file-is-cut` and `slow-reader-is-cut-off` in 25 s.

The first three finds share a cause: a command that is run again in a new owner is taken to be safe to repeat, and is not.

## `join-is-run-again`

A waiting `join` starts from the top whenever the home changes hands, and overrules what was decided meanwhile. a0c9632e gets all three cases right.

| Steps | Expected | Came |
| --- | --- | --- |
| Be in Mine. Start `join THEIRS` with no steward online. Give `use Mine`. Start `moot app`. Have a steward admit her. Give `send general TEXT` | The post is in Mine | **It is in Theirs, with exit 0.** The choice also flips if the `join` is the guest of a follower that is then stopped |
| Start `join`, Ctrl-Z, `leave` (exit 0, `left`), `fg`. A steward comes online | `join` exits with 1 | She is a member |
| Start `join` by an `--approval` invite, Ctrl-Z, staff `decline --all`, `fg` | `join` exits with 1 | It waits on, and she is an applicant again |

Cause: in `crates/moot/src/cli/communities.rs`, `Command::run` marks a join as repeatable with `caller::begin`. Each run calls `home.join`, which asks anew, and `join` calls `set_current`. Only `before` is remembered.
A second run should remember that it has asked and chosen, and only wait.

Fixed: asking and choosing are now a change that is made once, and a later run only waits. A refusal no longer undoes a later choice either. The tests are in `crates/moot/tests/e2e/run_again.rs`.
A role's pick, `use` and `recover` have the same cure. Changes of relays and servers had the same fault: a later run overruled a change that was made meanwhile, and a `relays remove` that had been finished meanwhile failed.
They are long and must stay repeatable, so they remember how the log stood (`crates/moot/src/cli/begun_move.rs`). A later run goes on only if all that was signed since is a step of its own.

## `piped-file-is-cut`

`--file` on a pipe sends what is left of the pipe after a change of owner, and exits with 0. a0c9632e sends all of it.

| Steps | Expected | Came |
| --- | --- | --- |
| With nothing else running: `moot download ID --to - \| moot send general copy --file /dev/stdin` | 300,000 bytes | **A file of 0 bytes,** after 6 s, in four runs of four |
| Beside a steward: `(echo first half; sleep 12; echo second half) \| moot send general --file /dev/stdin`. Stop the steward after 2 s | Both lines | The file holds `second half` |

Cause: `Attach::upload` in `cli/files.rs` has the owner open `/proc/GUEST/fd/0` (`caller::path`), and `spool_pipe` in `runtime/src/files/platform/native.rs` drains it. The guest is still at `Stage::Reading`, so it is run again,
and `Guest::inputs` has none of those bytes. In the first row the owner is the pipe's writer, so the pipe cannot end before the owner has gone, and that waits out `COURTESY` and `DISMISSAL_PATIENCE`.
`--file <(…)` and named pipes take the same path. The guest should read whatever is not a regular file, and keep it.

Fixed: the guest reads whatever is not a regular file to its end, keeps it in an encrypted temporary file, and gives it to each owner that asks. Keeping it in memory could take a gigabyte.

## `piped-download-is-doubled`

Beside a steward, give `moot download ID --to >(sleep 5; wc -c)` for 3,000,000 bytes, and kill the steward after 2 s. The reader gets **3,065,536 bytes, and the exit is 0**. a0c9632e gives 3,000,000.

Cause: `download` in `cli/files.rs` treats only `-`, `/dev/stdout` and `/dev/fd/1` as output. The owner writes to any other pipe itself, at `Stage::Reading`, and the next owner writes the file again after the first part.

Fixed: the guest opens the pipe, keeps it open, and is told with each block how far the download has got. The next owner fetches the file again, and goes on from there.

## `deletion-is-held-for-a-newcomer`

A deletion or post that nothing overtook is held as "it may have been sent before, and new members would now read it too". The deleted post stays readable until its author resumes that. a0c9632e sends everything.

| Steps | Held |
| --- | --- |
| With the app running, freeze the relay, as on a line that has silently died. Post, and then delete an earlier post. Stop the app. Restart the relay, let someone join by `invite --no-history`, and rotate. Start the app | The deletion. The post before it, which had been sealed, goes |
| Queue posts, edits, reactions and a deletion offline with a0c9632e. Someone joins by `invite --no-history`. Upgrade | All nine |

Neither is held after a newcomer with history, nor is the first if the app only slept. `docs/reference/cli.md` does not give this among the reasons for holding, nor does the changelog's note on upgrading.

Cause: `bar_to_message` in `client/src/queue/judge.rs` holds whatever `may_be_out_unrecorded`, whatever its body. A deletion shows a newcomer no text. `Intent::wait` in `outbox/never_sent.rs` counts `Hold::EarlierMessages` as brief,
so what waits behind a message on a dead line is never stored as never sent. Nor is anything that a0c9632e stored.

Fixed: [nothing is held for that](work-that-has-waited.md) any more.

## `slow-reader-is-cut-off`

A command whose output is being read slowly fails when the home changes hands, with exit 1 and "the process that had this home open stopped before all was printed". The reference says that it goes on in a new owner. On a0c9632e each exits with 0.

| Steps | Came |
| --- | --- |
| Beside a steward: `moot download ID --to - \| (sleep 10; wc -c)`. Stop the steward | 1,048,576 of 3,000,000 bytes |
| The same with 25 s, beside a `send` that owns the home | The same, and the `send` takes 22 s in place of 1 s |
| `moot read general` into a full pipe, as with a pager. Stop the steward, or give the read Ctrl-Z and `fg` with nothing else running | Exit 1, though all was printed |

Cause: `Caller::print` in `owner/caller.rs` waits for the guest to have written, and `Guest::answer` settles on failure at the first print. A download could remember its offset, and a read could hand its text over with its ending.

Fixed: a download to standard output is resumed like one into any other pipe. The guest holds any other output back for as long as the command could be run again, and prints it once it knows the ending.
So no owner stays for a reader, and the rule that nothing is sent after a refused print has gone. Skipping what an earlier run had printed would not do for text, since a second read may give other posts.

## `owner-reads-a-dead-guests-terminal`

Beside a steward, give `moot send general --file /dev/stdin` at a terminal, and end it with a signal. The steward goes on reading that terminal: of three lines that were typed next, the shell's side got none. On a0c9632e it gets all three.
Nothing is posted. It was played on a pseudo-terminal that was not the steward's own. The cause and the cure are those of `piped-file-is-cut`.

Fixed with `piped-file-is-cut`: the owner opens only regular files. Its test has a pipe in the terminal's place, which takes the same path.

## `queued-ban-lets-a-later-post-through`

Offline, give `ban WHO` for an ordinary member, and then `send general SECRET`. Reconnect. The banned member reads SECRET, with or without a steward on that home. **a0c9632e does the same,** and the reference promises otherwise only for `--now` and former staff.
But it also happens for former staff if a0c9632e queued the ban, a case that [the decision](locking-out-in-one-place.md) means to cover.

Likely cause: a post waits for a queued rotation, and a plain ban queues none. `Queue::waits_its_turn` has no rule for a message behind a removal.

Fixed: [messages wait for a new key](work-that-has-waited.md) after a removal that has waited.

## Smaller

| Steps | Came | a0c9632e | Cause |
| --- | --- | --- | --- |
| Rename a home while its steward runs, and give a command on the new path | Exit 1, "there is no identity here yet" | Works | `run` in `owner/host.rs` replaces the guest's `--home` with the owner's old path |
| `umask 077; moot export-history DIR` beside a steward | `index.json` has mode 644. The folders have 700, so nothing is exposed until it is moved | 600 | `cli/export.rs` writes under the owner's umask |
| Queue four staff actions offline, reconnect, and give `outbox` | Exit 4, "not listed: 3 items already signed", though the reference says that it lists the queue whole | The same | `cli/outbox.rs` does not wait for signed events to be saved |

The last two are fixed.

## What held

- For 30 s, five loops gave 734 sends, reads, and makings of channels and roles on three relays, while the owning app was killed, hung up on, stopped or suspended about twice a second. All 653 changes that exited with 0 and all 13 with 3 were done once, and the posts were in order. Three exited with 5, and none with 1.
- Forty sends at once, with nothing else running.
- 31 commands beside an app. `name` and `passphrase` beside an app, after which no file held a post's words. The guest's time zone, `MOOT_COMMUNITY`, `MOOT_WEB_APP` and relative paths.
- A follower whose owner was frozen and killed printed the post, edit and deletion from that gap once each.
- No post went out under the old key behind a queued `ban --now`, `channel remove`, or removal of former staff. The first two held in a copied home that was resumed too.
- Fifteen staff actions and blocks, a pick, a drop, a leave and a join that a0c9632e had queued were done in order, and none was held.
- A copied home held everything, and resumed 17 items in order. Resuming what the original had done doubled nothing.
- An offline edit was held behind an unseen edit from another device, also across a move of relays, and was not held behind a seen one. Clocks that were two hours off changed nothing.

## Not tried

The browser, a queued `undo`, changes of the community's owner, full disks, proxies, other users and namespaces, and outages of only some relays.
