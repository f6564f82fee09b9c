# An app that takes itself for removed gave a page with holes as whole

**How it showed.** In the check under load, a member was cut off from most relays. A banned moderator then signed a ban of her, which she could not yet know to be void.
Her next page lacked a saved post and a deletion, and did not say `partial`.

**The cause.** `page` in `crates/app/src/answer/read.rs` fetches only for a member. For a removed account it gave what is stored, and set no mark.

**The fix.** A page says `partial` whenever a fetch was asked for and not made.

**Test.** The story `disk/removed_device_page_is_not_partial`.

**The cost.** Someone who was removed or has left is always told that the start of a channel may lack messages.
