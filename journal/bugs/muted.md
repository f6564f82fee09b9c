# Former staff kept live chat from being shown

**How it showed.** A demoted moderator gave the current epoch's secret to a void rotation, and wrote a little junk. A follower was shown no message for a minute, and nothing said so.

**Cause.** The void rotation had the same write key as the current epoch, and readers listed that key as closed.

**Fix.** A write key is listed once in each scope, and is never closed while it is current in another. The first fix had only the first half, so a former admin could do the same with a void rotation of a private channel.

**Tests.** `security/muted`, and `hostile::second_audit::a_void_rotation_with_the_current_secret`.

**Cost.** None.
