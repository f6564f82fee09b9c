# A former member of a private channel held its messages

**How it showed.** Someone who had been put out of a private channel left the community and joined again. The channel's messages were held until its staff came online.

**Cause.** Any removal of a past member of the channel counted, even if that account never had the channel's current key.

**Fix.** Those whom the current key was made to shut out do not count. They are never given it.

**Test.** `hostile::second_audit::a_former_member_of_a_private_channel`.

**Cost.** None.
