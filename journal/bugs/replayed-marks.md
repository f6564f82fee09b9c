# A stranger made a wiped relay look whole

**How it showed.** After each relay was wiped, a stranger published its marks and most of its messages again. The steward believed the marks, and never copied the rest.

**Cause.** A mark is an ordinary event. A stock relay shows it to anyone, and takes it from anyone.

**A first fix** compared the newest 4 MB under the marks and some pages at random. An older gap was found only by chance.

**Fix.** A mark now proves something only if the relay cannot have restarted since it was written. Our relay says which run it is in, and the mark names that run. For a stock relay the mark must be newer than the reader's connection.
Any other mark only says where to begin, so recent gaps are still filled first. An [audit](../../docs/reference/protocol.md#comparing-relays) then compares all history at a limited rate. It notes its progress on disk, so short runs add up.

| Also considered | Why not |
| --- | --- |
| A count or a digest in the mark | A stranger can pad a count with junk, and checking a digest takes the same listing as an audit |
| Binding the mark to the relay's store, and not to its run | A backup has the same store, and newer marks can be published on it |
| Some sign on a stock relay that a stranger cannot copy | What such a relay answers depends only on events that it showed to everyone. So only reading a message shows that it is there |

**Tests.** In `hostile::whole_copies`: `one_old_message_…`, `a_member_finds_the_oldest_message_lacking_…`, `short_visits_add_up_…` and `a_relay_with_feeds_is_audited_only_once_…`.

**Cost.** Marks have two more fields, so older ones are ignored and each relay is compared in full once. On our relays one audit follows each restart of a relay, at 12 bytes a message from each relay. A connection to a relay that has not
restarted no longer costs a spot check. Stock relays cost far more: every start of a steward downloads all history from each, at 128 KB a second, and so does a member whom no steward's mark spares it, at 8 KB a second.
A relay is whole only once its audit has ended, which for 10,000 messages on eight stock relays takes a steward about ten minutes.
