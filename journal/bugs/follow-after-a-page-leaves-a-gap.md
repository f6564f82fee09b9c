# A follow just after a page left a gap

Found by a model that tested the local API from outside.

**How it showed.** A caller fetched the newest page and then followed. A firm gap of 16 s stayed, and live replies to older posts were pushed as `unchecked`.

**Cause.** A page leaves its last 15 s open, a first follow begins only now, and nobody asked for what lay between.

**Fix.** The follow has that fetched in the background, about 4 s later.

**Test.** `crates/runtime/tests/first_follow.rs`.

**Cost.** One small page.
