# A ban that followed a raced demotion never reached the owner

**How it showed.** A moderator made 100 changes while her demotion was on its way, and an admin's ban cited them. Ten minutes later the owner still lacked that ban.

**Cause.** Her envelopes now counted as junk, so searches kept to those of sitting staff. The first such search found nothing, and the client gave up.

**Fix.** A search that kept to the staff's envelopes is no reason to give up. While each search finds something that staff cite, the client follows the parents directly.

**Tests.** `security/raced_demotion`, and `hostile::second_audit::a_ban_that_cites`, with floods of up to 22 MB.

**Cost.** Such a past takes one round trip for each event, until whoever demoted her has copied her events.
