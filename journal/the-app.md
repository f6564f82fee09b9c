# The app: a flood on screen, through one narrow connection

## The problem

The busiest channel of Tidewater Commons gets about 400 messages a second. The app has to draw that while the member
types, let them scroll back through it without the text jumping, and list 40,000 members and 1,200 channels beside it.
The keys must stay out of the browser, and the client must later be able to move into it.

`make bench-web` joins a running `scenarios/visit.toml` (40,000 members, 10,000 bans, 200 epochs, churn) with a real
`moot app`, and drives headless Chromium with software rendering. All figures here are from a 32-core machine that was
busy with other work, at load averages of 40 to 340. "Busy" is the CPU time of the page's main thread, which such noise
disturbs least.

## How often to push posts

The first guess was that the virtual list would matter most. It was the number of renders.

| Least time between pushes | Main thread busy, following | Frames p99 | Finding a member meanwhile |
| --- | --- | --- | --- |
| None (the store commits every 10 ms); one run | 90% | 50 ms | 1,105 ms |
| 50 ms; four runs | 38%, 39%, 41%, 47% | 17 to 33 ms | 66 to 228 ms |

Both draw the same 400 rows a second. The difference is the fixed cost of a layout for each batch. The server batches,
so that a bot gets the benefit too, and a post after a quiet spell still goes at once. To repeat the first row, set
`POSTS_GAP` to zero in `crates/app/src/limits.rs`.

Every run with the 50 ms gap that got this far, in order:

| | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| Join, until a channel is open | 1.1 s | 1.7 s | 1.3 s | 1.1 s |
| Switch to the busiest channel by keyboard | 0.4 s | 0.7 s | 0.9 s | 0.7 s |
| Following it: frames p99 / worst, ms (the median was always 17) | 17 / 17 | 33 / 50 | 33 / 50 | 33 / 100 |
| Typing in it | 17 / 50 | 33 / 83 | 33 / 67 | 50 / 117 |
| Scrolling back in it | 50 / 67 | 33 / 50 | 17 / 50 | 33 / 50 |
| Scrolling the member list beside it | 33 / 83 | 50 / 100 | 33 / 50 | 17 / 33 |
| Select 39,766 accounts by their invite | 1.1 s | 1.7 s | 1.1 s | 1.0 s |
| Ban 3,000 and rotate, until locked out | see below | 8.8 s | 1.4 s | 1.7 s |

The page's heap stayed between 14 and 45 MB. In run 2, at the highest load, nothing was drawn during the 8.8 s of the
ban. The tool did not yet count what the client had received, so we cannot say whether the page or the scenario's
senders had stalled. It counts both now, and the stall has not come back.

An independent review made a fifth run, at a load average of about 50. Frames p99 / worst were 17 / 34 ms following,
33 / 50 typing, 17 / 33 scrolling back and 17 / 17 in the member list. Joining took 1.3 s, and the ban of 3,000 took 2.1 s.
The main thread was 50% busy while following, which is more than in any run above.

## A window, not estimated heights

The channel and member lists have rows of known height, and use an ordinary virtual list. Messages do not: a virtual
list must guess their heights and correct itself while the reader scrolls up, which is where jumps come from. So the
timeline keeps a window of 60 posts while following and 250 while reading back, and the browser lays those out for real.
Just before React changes the page, the scroller notes where the rows in view are, and afterwards puts them back. In a
flood a batch replaces about a screenful anyway, so a virtual list would have saved few rows. That is reasoning: we did
not build one to compare.

A row is plain elements until it is pointed at or focused, and only then gets its toolbar. A member's shield is one
element with a CSS gradient. A test pages through 600 messages of mixed heights while more arrive, and allows 1.5 px of drift.

## The connection

One WebSocket carries calls and pushes, and `web/src/api/connection.ts` is the only file that knows it is a WebSocket.
The TypeScript types are generated from the server's. State is pushed whole and only when it differs, so there is no
patch to miss, and a connection that lags is simply told everything again. Large lists are paged from the server, which
sorts the roster once for all tabs and then rests 19 times as long as that took.

The token is new at each start. A lasting one would let a tab reconnect by itself, but the browser would hand it to
whatever program took the port while the app was down. A cookie was ruled out because cookies ignore ports.
That was not enough: see [a squatter on the app's port](a-squatter-on-the-apps-port.md).

Markdown goes from markdown-it's tokens to a fixed list of React elements, never through HTML. The content security
policy is the second line, with Trusted Types on. The browser tests fail on any breach of it, or any request to another origin.

Names are free, so the key has to be visible. Showing a tag only when two names clash is defeated by a look-alike letter,
so every name has six digits of its key, and a shield drawn from other bytes. Someone determined can grind a key to
match both. A role badge cannot be forged, and the profile shows the whole key.

## Bugs, and how they were found

- **A message queued offline stayed on 5 of 8 relays for good.** The browser test brings five relays back together. The
  client sent as soon as three had reconnected, and let the message go before the other two had. It now keeps offering a
  saved message for as long as its envelope is fresh.
- **"Silenced, but can still read" never reached zero** (run 1). It used the client's count of exposed accounts, which
  includes those who left, and they wait up to ten minutes for a rotation. Small tests have no churn. The raid page now
  asks how many of the *banned* are in the current epoch's audience.
- **A newcomer briefly saw 1,200 channels with no names**, and the app opened the first of them. They had been admitted a
  moment before their key came. Channels whose names cannot be read are now left out.
- **A restored owner saw everyone as "Unnamed"** for many seconds: the roster had been sorted just before the key came,
  and was resting. A new key, or the member's own staff action, now cuts the rest short.
- **Listing the roster held the database reader**, which pages of messages also need. Found by reading, while chasing the last one.
- **The up arrow could edit the wrong message.** A reader can see a post before its sender has three acknowledgements, and
  the test was quick enough to press the key in that gap.
- **Tab could not reach a message's actions.** Moving focus inside a row blurred it for an instant, which removed the
  toolbar that was about to be focused. Found by the keyboard-only test.
- **The ban button could act on the last filter's selection** while a new one loaded. Found by reading; it is now disabled meanwhile.
- axe found that one of the eight emblem colours was too light for white initials, which showed only when a community's random id picked it.

An independent review then brought about each state that nobody had yet seen on screen, by stopping apps and by holding
back frames in front of real relays (`web/tests/waiting.spec.ts` and `admission.spec.ts`). It found:

- **A tab left open went deaf if `moot app` restarted within two seconds.** Losing the connection sent `unfollow`, which
  waited for the next connection and arrived just after the new `follow`. History still loaded, so every earlier test of
  a restart passed. It first looked like a message lost during a change of key. Asking the client directly showed that it
  had stopped listening.
- **A declined applicant came back into the queue** on reopening the app, while their own screen said "declined". And one
  who asked again at once was ignored for a time. The applicant judged by the date of its wish, and the steward by the
  date of the latest repeat. Every repeat now has the date of the wish. Dating it by the later of the two mended only
  the second fault.
- An invite never turned to "Expired" while the page was open. Someone waiting to step down was shown nothing but the same
  button. The banner said "someone was removed" after a demotion. A raid's ten-second steps were labelled in minutes.
- Any site could sign the member out of new tabs by opening the app with a false token. A bare link with a look-alike
  letter did not show its real host. A direction override in a name reversed the rest of a line of the audit log.

## What it lacks

Attachments, threads, typing indicators and presence, none of which the protocol has. Notifications come only while a
tab is open. Only Chromium is tested.

## Two failures of its tests

- **A founder's page said "No channels yet" for a minute.** By reading: a community pushed its channels before it was listed, so a page that connected between
  the two never heard of them. They are now pushed again once it is listed. The race was not reproduced, and has no test of its own.
- **Paging moved a row by 27 px.** Our first guess, from a screenshot, blamed the test: a late post had rightly gone between two others. That can happen, and the test now waits for a
  whole screenful, but it was not the cause, and the test failed again. Under heavy load it failed once in 344 runs, which misled us too; on an idle machine, 17 times in 90.
  A log of every change to the page showed why. A browser announces a scroll with the next frame, and a post came sooner. The feed still took the reader to be at the bottom, and shed
  its oldest row, the one now in view. It now looks at the scroll position before it sheds anything. Reading on found two more ways to shed rows under the reader: a second
  reading of the window, and the relays' first answer, each begun at the bottom and ended after the reader had left it. `web/tests/scrolling.spec.ts` forces all three, and each failed every time before the fix.
  The unchanged test then passed 100 times of 100. An independent review found that the third fix could bring back a post that staff had removed while its pages were on their way; that is mended, and has a test too.
