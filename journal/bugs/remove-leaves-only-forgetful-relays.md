# Removing the one relay that kept old chat lost it

**How it showed.** Found by a model that tested retention from outside. `relays remove` exited with 0, and a new device read none of twenty old posts.

**Cause.** Only new relays were tried with old dates, and a copy passes over what its target would delete.

**Fix.** Before any relay is retired, one that stays and is in reach must keep chat as long, or as long as the community is old.

**Tests.** `remove_leaves_only_forgetful_relays` in `runtime/tests/home.rs`.

**Cost.** Such a removal needs `--anyway`.
