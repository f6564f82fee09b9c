# A member took hours to refill a restored relay

**How it showed.** With no steward online, 3,000 messages were said after a relay came back from a backup. A member never reached the 50 older ones that it lacked.

**Cause.** A member must not download much because of junk, and ids do not show what is junk. So every page with nothing to copy was charged to that budget.

**Fix.** The member fetches one envelope of each page at random, and the page is charged only if that is junk. Nothing is charged while the relay's marks are visibly behind the others'.

**Test.** `hostile::whole_copies::a_member_refills_a_restored_relay_…`.

**Cost.** One more round trip for each page that a member compares.
