# What counts as read, as a mention and as a match

**The problem.** Using the app as a member would showed three ways in which a mention was marked read unseen. A channel's mark
was one date. Leaving a channel moved it to the present, even with the relays down and a mention waiting on them. Opening one moved
it to the newest post within half a second, past a mention 60 rows up. And whatever arrived late, under the mark, was born read.

## Options for the mark

| Option | Verdict |
| --- | --- |
| Keep one date, and open each channel at its first unread post | Reasoned, not built. It mends the second case only, and in a busy channel nobody wants to start 50,000 posts back |
| A date and the last serial stored | Reasoned, not built. It catches late arrivals, but needs an index by channel and serial on every post, and a mention above the screen is still lost |
| **A date, and a table of exceptions** (`store/unseen.rs`) | Chosen. A mention, or a post that arrives under the mark, has a row until it has been on screen. Other posts cost one indexed look at `marks`, and no write. Its time was not measured |

The app marks the dates of the rows in view, and never the present. It once did that so that a reaction would not bring the channel back
as unread, which is now dealt with where unread channels are found. It offers jumps to the first unread post and the oldest unseen mention.

## A mention that an edit adds

An edit has no list of mentions, and its encoding cannot change. Its sender now addresses it to everyone whom any text of the post has named.
The reader could have taken that address for the mention, but addresses are outside the member's signature, and would have had to be carried
through every queue of the reader. So the reader applies the sender's rule to the signed text instead. Only the member who is named sees the post's
`mentions` grow. If she lacks the post, the channel is flagged at the time in the post's id, and there is no desktop notification.

## Markdown

Blocks are opened only by lines that plainly ask for one (`web/src/chat/dialect.ts`). No rule that we could think of tells `snake\_case` from
`C:\Users\_me`, so a backslash stops formatting and is always shown. The opening line of a fence is shown too, even if it names a language.

## Search

FTS5's trigram tokenizer was set aside without a trial, since it cannot find one emoji or a word of two characters. Instead `words::spaced`
normalises the text, drops optional vowel marks, and makes each symbol and each number a word. An upgrade empties the index, and the next search fills it.
A query of punctuation alone reads every post.

## Drafts

They are kept in the tab's session storage, beside its token. Lasting storage could be read by whoever takes the app's port next.

## A mention that flashed by

A channel that was never opened has only its mentions on the device, and those are shown at once. If the relays' page took over half a second, the mention was marked read and then
pushed off the screen. A test met that on a busy machine. Now nothing is marked while the newest page loads, unless the member clicks or types.
