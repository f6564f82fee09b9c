# Just after every relay was wiped, a device that was behind gave sure answers

**How it showed.** In the check under load all eight relays were wiped. Before any steward had refilled them, a member who had not heard of a channel ran `moot read` on it. It said that there was no such channel, and exited with 1.

**Cause.** With too few [witnesses](empty-relays-vote.md), a client goes on once every relay has answered, since nobody is left to ask. That is right for sending. But the commands also took it to mean that the log was current.

**Fix.** The client's status now says whether there are enough witnesses. While there are not, the commands call their answers incomplete, and exit with 4. Messages are still sent.

**Test.** `e2e::relays::no_answer_is_sure_until_…`.

**Cost.** A command waits until enough relays have shown that they have the start of the log, which can add a round trip. While most relays are empty, a member asks each of them again, at waits that grow to two minutes.
If no staff come online after such a wipe, every answer stays incomplete.
