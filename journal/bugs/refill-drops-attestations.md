# Refills left the attestations behind

**How it showed.** A member spoke under a void rotation, and then refilled each relay in turn as it was wiped. The message was still there. But a reader who could not get its keys now exited with 0.

**The cause.** Only the staff's attestations are copied, with the log. With the sender's gone, the epoch looked unused.

**The fix.** Whoever fills a relay with messages under an epoch gives it their own attestation of that epoch. The envelope is the same every time, so repeated refills add nothing. Skims and spot checks do not do it.

**Test.** `hostile::unattested::a_page_is_still_marked`.

**The cost.** One envelope for each epoch, copier and refilled relay, which shows whoever has had an invite that this member holds that key.

**A copier who lacks the key** cannot attest, and nor can the owner when she copies by lent keys. They copy the members' own attestations of such epochs instead, in one search for each comparison that finds chat lacking.

**Not covered, by reading.** A relay that takes no old dates refuses the attestation of a rotation that is dated far back, though that holds up no copy.
