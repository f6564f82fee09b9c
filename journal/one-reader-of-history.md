# One reader of history, in a crate that a browser can run

## The problem

The store has holes, so something must decide what to fetch for a page, where to cut it, and whether it is whole. Three things did:

| Where | What it kept | How it was tested |
| --- | --- | --- |
| `moot read` | Nothing. It had its own loop, and its own test for being offline | Real processes |
| The app's server | The last fetch of each channel | A browser and real relays |
| The web app | A flag for "this device has everything after the window", which chose whether to fetch | The same |

Bots had only `fetch_history`, and would have needed a fourth. The first two used tokio, so a client in the browser could use neither.

## The decision

`session::history::read` is the one reader. Callers differ only in how many posts are enough, and in how long they wait.

It is an `async fn` over a small trait for the store, the relays and the clock. That needs no executor: the tests poll it once. A state
machine like the client's would have turned two short loops into states, and was not built.

`Coverage` keeps one span of seconds for each channel. It grows when a fetch touches it and is equally certain, and it stays open at
the new end while the channel is followed, which replaces the web app's flag. A set of spans was considered and not built: a reader
looks at one place at a time, and a forgotten span costs only a fetch.

The property test plays random sends, mentions, follows, gaps and relay faults. Any page without a doubt must equal the same stretch of
everything that was saved. Two rules are new, and that test fails without either:

- A fetch of a channel that is not followed cannot vouch for the present second. The app's server had let it.
- A gap also voids the fetches that were under way.

Of eight faults put into the code by hand, the tests caught seven at once. The eighth let a doubtful fetch join a whole one. The
property test found it in one run of two, so it now has a test of its own.

The move did not make the code shorter. The two loops became one, but the trait, its adapter, named doubts and the new modules' imports
cost more than that saved.

## One member's reactions

An independent review had one member put 10,000 different reactions on one post. Each change pushed the whole post to the reader's page,
with every reaction so far, and a batch could hold the same post several times.

Now only a member's 20 latest emoji on a post count, and the store deletes the rest. A batch holds a changed post once. "Latest" is by the
message's own date and id, so every reader keeps the same 20 in any order of arrival. Keeping the first 20 to arrive would not have that
property, and cutting the list only on its way to the page would leave every reading of the post to go through 10,000 rows.

| 10,000 in about a minute; debug builds, one run each on a busy machine | Pushed to the page | Reader's processor time |
| --- | --- | --- |
| Messages, for comparison | 4 MB | 4.2 s |
| Reactions, before | 648 MB | 17.8 s |
| Reactions, after | 2 MB | 10.4 s |

A reaction still costs over twice the processor time of a message. Many accounts can still add 20 emoji each, and edits are not pruned.
