# A promotion brought back a removed post

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A moderator removed a post, its author was made a moderator, and everyone saw it again.

**Cause.** The remover had to outrank the author now as well as then.

**Fix.** For a removed message only the ranks at the time count. An edit that cites an old past to get round that is concurrent with the grant, which still shields.

**Test.** `hostile::lost_powers::a_promotion_brings_back_no_removed_post`.
