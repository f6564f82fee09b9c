# A full common share refused a request for the key

**Found by.** A model that tested the operator's tools from outside, as part of `lost-key-waits-for-a-steward`.

**How it showed.** On relays with `--carry` whose common share strangers had filled, a member who lacked the current key never got it, though a steward was online.

**Cause.** Her request is under the last write key that she has. That spends nothing after 15 s, since the banned hold it too.

**Fix.** Strangers leave the last sixteenth of the common share, and envelopes under an earlier write key may spend it. Taking it from the community's share was rejected, since the banned must not touch that.

**Still open.** It does not help if a banned member fills that part too, or if no staff have named her key to this release of the relay. A common share that is full at the upgrade has no such part until it is raised.

**Test.** `shares::a_member_who_lacks_the_key_can_ask_for_it_though_strangers_have_filled_the_common_share`. Its end shows the open part, and is expected to fail.

**Cost.** Strangers get 60 of the 64 MiB. The file `quotas` has up to 8 KB more for each community.
