.PHONY: test lint test-nostr-tools

test: lint test-nostr-tools
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

# A stock Nostr client against our relay.
test-nostr-tools:
	cargo build --locked -p moot
	cd crates/relay/tests/nostr-tools && npm ci --no-audit --no-fund && MOOT=$(abspath $(or $(CARGO_TARGET_DIR),target))/debug/moot npm test
