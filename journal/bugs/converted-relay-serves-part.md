# A converted relay served a part, as a new store, without its listings

**Found by.** A run on many machines. A model that tested a cluster added `conversion-looks-like-a-wipe` and `conversion-drops-the-listing`.

**How it showed.** A process that started during a conversion served half a log. The converted relay had a new name, which held sends, and other processes put members on the common share.

**Cause.** The log did not say that a conversion was under way, and carried only its events.

**Fix.** It lies between the records `Fill` and `Filled`, and nobody listens meanwhile. `Fill` has the single relay's name and date, and the listings go before `Filled`. Repairs use the same records. If a repair is silent for a minute, the others go on under yet another name.

**Test.** `a_converted_relay_serves_the_whole_under_its_name_with_its_listing_and_one_share`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** Earlier releases cannot read those records, so upgrade all processes together.
