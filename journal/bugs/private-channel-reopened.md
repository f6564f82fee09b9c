# A removed member read on in a private channel

**How it showed.** While nobody who could rotate the channel was online, a banned member read it through a new account, or by being unbanned, joining and leaving again.

**Cause.** A private channel's key depends on the community's too, and that was trusted to keep the removed out. But any account has the community's key.

**Fix.** After a kick or ban from the community, the private channels whose key that account holds take no messages until they rotate. The same goes for someone who left, from the community's next rotation or their return. The first fix missed those who left.

**Tests.** In `hostile::second_audit`: `leaving_again`, `through_a_new_account` and `one_who_leaves`.

**Cost.** Messages there are queued until one of the channel's members who may edit channels and rotate comes online. A member of the channel can bring that about once, by leaving the community.
