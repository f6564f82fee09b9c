# Pardoned members waited as long as puppets do

**How it showed.** An admin lifted twelve bans. The first to ask was let in at once, and the rest after 38 s.

**Cause.** That wait keeps accounts from forcing rotations by leaving and returning. But nobody can lift their own ban.

**Fix.** The pardoned share a rotation in 12 s.

The lab had three faults of its own here. Each of its errands asked for the whole approval queue, which starved the admin. Its members never asked again if they had asked before the ban was lifted. And its checker did not time the join of a member who had stayed connected, so a run passed although nobody came back.

**Tests.** `hostile::churn::members_who_are_pardoned_together`, and `scenarios/faults/pardon-*.toml`.

**Cost.** Up to one epoch in 12 s, for as long as staff keep lifting bans.
