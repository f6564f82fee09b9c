# Short commands left a queued post unsent

**Who found it.** A model that tested the command line through a proxy with 30 ms round trips, and another that played load from outside. Bare loopback mostly hides it.

**How it showed.** A post was queued offline for a channel in slow mode, or for a private one whose key then changed. With all relays back, eight runs of `status`, `members`, `channels` and `outbox` exited with 0, and none sent it.
With round trips of 1.4 s the same befell a post that [may have been sent before](full-disk-resends-a-saved-post.md).

**Cause.** Before it is sealed, such a post waits for an answer from the relays: a look for the member's other posts, or the pieces of a key. A finished command stayed only while the client was busy, which counted neither, and for 3 s at most. Each run began afresh.

**Fix.** `Outbox::is_asking` names all these waits in one place. A command stays for them as it does for queued staff work, up to its `--timeout`. It does not stay for slow mode's next turn.

**Test.** `e2e::slow_line::a_short_command_sends_a_post_*`.
