# An app that takes itself for removed gives a page with holes as whole

**This bug is open.**

**How it showed.** In the check under load, a member was cut off from most relays. A banned moderator then signed a ban of her, which she could not yet know to be void.
Her next page lacked a saved post and a deletion, and did not say `partial`.

**The cause.** `page` in `crates/moot/src/app/answer/read.rs` fetches only for a member. For a removed account it gives what is stored, and sets no mark.

**What was done.** No fix has been tried. The page could say `partial` whenever a fetch was asked for and not made.

**Test.** The story `disk/removed_device_page_is_not_partial`, which is expected to fail.
