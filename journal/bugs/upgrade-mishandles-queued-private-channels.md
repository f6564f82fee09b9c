# A private channel that 0.1.0 queued is set aside

Found by a model that tested the owner's tools from outside.

**How it showed.** 0.1.0 queued `channel create --private`. After the upgrade it was set aside: "only someone in a private channel can set its name".

**Cause.** 0.1.0 queued the name first and the maker's place second. The name has since come to be sealed under the channel's key, which needs a member.

**Fix.** The queue swaps such a pair.

**Test.** `hostile::queued_work::upgrade_mishandles_queued_private_channels`.

**Cost.** None.
