# One message that the relays refuse holds up every later one

**How it showed.** An independent review asked what happens when a client is upgraded before its relays. Those refuse the deletion of a post with 16 mentions, because it has [one address too many](last-mention-misses-a-deletion.md).
The deletion was never saved, and nor was anything that the member sent after it, in any channel, until it was cancelled. Any other refusal did the same, such as a relay's limit on size.

**Cause.** A message that is not saved within 2 s is taken for a sign of overload, and the outbox then sends one at a time. The refused one was sealed again each time that it expired, and so always had the one place.

**Fix.** An envelope takes no place, and is no sign of overload, once more relays have refused it than can be lying, or so many that those in reach cannot save it. It stays in the outbox and is tried again as before.
An edit or a deletion that is refused leaves out its sixteenth mention the next time, so older relays take it.

**Cost.** Later messages can overtake a refused one. On older relays the last of 16 mentioned members is not told of a deletion, as before.

**Tests.** `hostile::refused_messages`.
