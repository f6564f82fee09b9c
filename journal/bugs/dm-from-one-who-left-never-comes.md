# Saved direct messages were never listed

**Found by** a model that tested the clients from outside.

**How it showed.** `dms` gave an empty list and exit 0 after a goodbye from a member who then left, after her next message once she was back, and after a post in a closed conversation while requests were off. It did so during a lockdown too, for a request from before it. And a newcomer without history could never read a greeting that was sent as soon as he was listed.

**Cause.** A note counted only while its sender was a member, and she sent no other for a day. Nothing fetched closed conversations when requests came on. And a sender did not ask whether the recipient gets the current key.

**Fix.** A note counts if it is dated before its sender's removal, and only a ban hides a request. A post after a return takes a new note. Switching requests on fetches the closed conversations from their closing. A message waits for an epoch that its recipient gets.
A request from before a lockdown still waits for its end, since nothing tells it from a backdated one. But the list says that it is incomplete.

**Test.** `hostile::direct_lists`.

**Cost.** One query for each closed conversation when requests come on.

**Why `lockdown-hides-an-earlier-request` has no fix.** Take a note that was sent just before a lockdown, and one that an altered client sends during it under that earlier date. The sender chooses every byte, and relays are trusted with no dates, so a member who was away gets the same input in both runs. Showing it lets a raid write to everyone who is offline. So she is told that the list is incomplete.

## Later

A request that may precede the lockdown or timeout is now listed as *unverified*. Its posts are not fetched unasked, so it notifies nobody. A backdated one looks the same, and gains only a line in that list. One that is dated later still waits.
