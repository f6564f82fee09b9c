# A void private channel could not be named again

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A take voided an honest private channel that the heir was not in. She could reissue its members but not its name, so they could not reach its posts.

**Cause.** A reissue opened each text and sealed it anew.

**Fix.** A text that cannot be opened is repeated as it was sealed.

**Test.** `hostile::heirs::a_void_private_channel_can_be_reissued`.
