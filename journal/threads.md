# Threads, pins and links

**The problem.** A side conversation drowns a channel, and nothing could point at a message. [The new formats](the-new-formats.md) settled the bytes.

## A reply is a post of its channel

A thread could have been a channel of its own, with its own address only. But every rule about following, gaps, slow mode, refills and moves is per channel, and nobody but the thread's readers would know the address to copy.
So a reply goes to the channel's address, and all of that holds for it unchanged. Bots and `moot read` go on seeing every post. Only a page that asks for it leaves replies out.

| To read one thread | Verdict |
| --- | --- |
| Page the channel from the root on | Needs nothing new. In a channel of 400 messages a second, a thread from yesterday costs 35 million. Not built |
| A second kind of page, with gaps of its own | Doubles the hardest part of the client. Not built |
| The search that already fetches a channel's edits, at the thread's address | Chosen. It says which seconds it has whole. It keeps nothing between calls, so opening a thread lists it again |

The app could have hidden replies itself. But its window holds 60 posts, so a busy thread would have pushed the channel out of it.

## Unread marks

A device that does not follow a channel learns only that its address has something new, so a reply lights the channel's mark too. Looking at the channel clears that, and leaves the thread's own count.
A mention in a thread stays until the thread is opened. Threads' marks were at first left out of the record that devices share, since that has a fixed size and threads have no bound. Each device now has 24 places in it, for those that it showed last.
A thread stayed unread if the member left it by a button, since buttons stop their events from bubbling. The listener now captures.

With 20,000 posts in a channel and three relays, a new device read a thread of 21 in 168 ms and the pins in 129 ms, where the whole channel took 4.5 s (one run, of a release build).

## Pins

Refusing a fifty-first pin was the first plan. A pinned post that is then deleted or hidden has no menu to unpin it from, so dead pins would have filled the list for good. Now the newest fifty are shown, and a pin that would not be among them is refused.

## Links

`moot app` runs at an address that means nothing to anyone else, and a community need not have a site. So a link has a scheme of its own, and the app draws it as a button. It has the post's date, by which one page finds it.
