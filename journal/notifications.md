# Notifications

## The problem

A closed app notified nobody. Web Push needs a server that knows whom to wake, and ours must learn no name or text. The device may sleep through any number of rotations, bans and moves, and has a few seconds and no relay connection when it is woken.

## What was built

Senders [ring opaque bells](../docs/reference/notifications.md), four relays watch them for a device, and the staff tell relays which write key may ring. Nothing is stored in the log or in a message, so no format changed. An older client neither rings nor is harmed.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who sends the push? | Relays | Senders, who would need every member's endpoint, and whom browsers' CORS stops. A steward, who may be offline |
| One ring for each relay? | One envelope for all | Bells that differ by relay. That takes eight signatures a post, and relays can match rings by their times anyway |
| How does a sender know that anyone watches? | The relay says so on the connection | Always ringing, which costs every community. Remembering that nobody watched, which loses a new watch's first mentions. A flag in the log, which tells members who watches |
| When is a ring sent? | Once the post is saved | With the post. That is a round trip sooner, but rings for posts that never arrive, and shares the line with them |
| Who may watch a member's bell? | She alone, by her bell key's signature | Whoever can derive it, as in the first design. Any member could then learn when another is mentioned |
| How does a note prove its sender? | Diffie-Hellman between the bell keys | A signature, which is 64 bytes and a signing for each mention |
| A bell for each conversation? | No. The watch lists open and shut peers | It needs a renewal for each new conversation, and requests need the own bell anyway |
| A channel's bell | The first post of each 10 s | Every post, which doubles the envelopes at the peak |
| Whose VAPID key? | The device makes one for each subscription | The relay's. One subscription could then serve only one relay, so there would be no fallback |
| A test push to prove a subscription | None | Browsers want a notice for each, and a liar would pass it |
| Web Push's encryption | `ring`, which TLS already brings. Firefox opens the result | `web-push-native`. It worked, and brought 36 crates |
| What opens a push? | The site's own module, from the browser's copy | A second small module, which is a second download and build |
| In a cluster | No watches | Each process would need all watches and one would have to be chosen to send. A community has other relays |

`--push-mock` lets a relay post plain HTTP to one loopback port. It is off because any client could then reach that port. Without it no test could see a push.

## What it costs

- Where no relay has a watch, nothing is sent or signed. Where only other communities are watched, a connection sends about one ring.
- Otherwise a post that mentions or answers somebody, is in a thread, or is its channel's first in 10 s takes one more envelope. At Tidewater's peak that should be about 120 a second beside 3,000 messages.
  **That is an estimate.** `watched_fraction` in a [scenario](../crates/lab/SCENARIOS.md) plays it, and it has not been run at that size.
- The page's script grew from 955 to 966 KB before compression. The service worker, which loads after the first visit, grew from 3 to 29 KB. The module grew by about a hundredth.

## What went wrong

- A watcher counted the pushes of each source in one list. An altered client made up ringers until the list forgot a channel's bell, and so rang that without end. Each kind of bell now has its own list, and only strangers are forgotten.
- A gate's version was the log's frontier. Rival rotations can share that, so watchers kept a loser's key, and dropped every ring until the next control event. The first seeds under load found it. The number of rotations now breaks the tie.
- The fallback asked for its one subscription while it still held the first watcher's. A browser that gives only one refused, and notifications began a minute late.

## What is left

- A member's junk can use up the allowance for those with whom the device has no conversation. Their mentions then come at one an hour.
- Removed staff who hand the herald to a key of their own before honest staff hand it on keep the gate until the app is opened.
- Phones and real push services are untested, and with them the relay's TLS client.
