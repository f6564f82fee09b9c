# A stranger made a wiped relay look whole

**How it showed.** After each relay was wiped, a stranger published its marks and its newest messages again. The steward checked one page, and never copied the rest.

**Cause.** A mark is an ordinary event. A stock relay shows it to anyone, and takes it from anyone.

**Fix, in part.** At each connection a steward now compares the newest 4 MB of listings under the marks, and then eight pages at random earlier dates. One envelope lacking in 50 has the relay compared in full.

**What is left.** An older gap is found only by chance. Nothing that is stored on the relay can tell a mark from its copy, and a count or a hash in the mark can be checked only by listing everything.
That is the only sure fix, and on stock relays it means downloading all history from each relay whenever a steward starts. We did not take it.

**Tests.** `a_stranger_cannot_make_a_wiped_relay_look_whole_…` in `hostile::refills` and `hostile::whole_copies`. `one_old_message_…` there shows what is left, and is expected to fail.

**Cost.** Up to 4 MB for each scope when a steward starts or a relay reconnects, and every ten minutes. Each relay can bring that about only so often.
