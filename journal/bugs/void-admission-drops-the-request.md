# A newcomer whose admission turned void stopped asking

**Found by** a model that traced seed 424761 of the simulator with `--scarce`.

**How it showed.** An admin let a newcomer in while the owner demoted her. After the heal the newcomer was outside, and staff who had seen the admission could not approve them.

**Cause.** The wish, with its invite, was deleted at the first admission.

**Fix.** It is kept as `Key::Granted`. A client that is out, with no removal since, takes it up again, and stewards take the repeated request as any other.

**Test.** `simulate::void_admission_drops_the_request`.

**Cost.** One record. Those who joined with an earlier version have none, and open the link again.
