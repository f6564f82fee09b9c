# A private channel's topic was given as blank

**Who found it.** A model that tested the command line through a proxy with 100 ms round trips.

**How it showed.** A private channel's key changed, and its topic and category were then set. A member's `moot channels` and first export gave both as empty, with exit 0, until she read the channel.

**Cause.** Commands waited for a private key only if the channel's name needed it.

**Fix.** They also wait for the key of its topic and category. If that does not come, `channels` and an export exit with 4.

**Test.** `e2e::slow_line::a_private_topic_is_listed_though_its_key_has_changed`.
