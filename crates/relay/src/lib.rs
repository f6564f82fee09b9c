//! A Nostr relay built for fan-out. Knows nothing of communities.
