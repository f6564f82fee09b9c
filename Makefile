TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
MOOT := $(TARGET)/under-test/moot
MOOT_WITH_KAFKA := $(TARGET)/under-test/moot-with-kafka
KAFKA := .tools/kafka
NOSTR_RS_RELAY := $(abspath .tools/bin/nostr-rs-relay)
WASM_BINDGEN := $(abspath .tools/wasm/bin/wasm-bindgen)
CADDY := $(or $(shell command -v caddy),$(abspath .tools/caddy/usr/bin/caddy))
PLOTTER := .tools/plotter
CARGO_FUZZ := .tools/bin/cargo-fuzz
LINTERS := .tools/linters
export SIMULATED_SUITES := hostile simulate
# Longest first.
STAGES := test-blackbox test-site test-rust test-simulated test-web test-cluster test-wasm test-checker test-nostr-tools test-nostr-rs-relay
PROGRAMS := test-programs browser web $(NOSTR_RS_RELAY)-dev $(CADDY) $(KAFKA)
# One stage at a time for every eight cores.
STAGES_AT_ONCE ?= $(shell echo $$(( ($$(nproc) + 7) / 8 )))
QUICK_SUITES := wire pool fold keys vectors home hostile replay
# The relays of tests and benchmarks are on this machine, whatever proxy its user has.
export no_proxy := localhost,127.0.0.0/8,$(or $(no_proxy),$(NO_PROXY))

.PHONY: bench plots bench-relay bench-relay-link build demo faults overload test lint test-rust test-nostr-tools test-nostr-relay-builder test-nostr-rs-relay tools
.PHONY: relay-stalls blackbox under-load test-blackbox web test-web bench-web bench-files bench-search bench-opening bench-direct bench-reports browser screenshots fuzz
.PHONY: demo-cluster test-cluster bench-cluster kafka-moot lint-kafka
.PHONY: install dist check-install page test-site test-wasm lint-wasm
.PHONY: test-programs test-simulated test-checker debug-moot check lint-rust lint-web lint-python

# Builds bin/moot, with the web app inside it. With FEATURES=kafka, its relay can be one of a cluster.
build: tools page
	cargo build --release --locked -p moot $(addprefix --features ,$(FEATURES))
	mkdir -p bin && ln -sf $(TARGET)/release/moot bin/moot

# Puts `moot`, with its app, in PREFIX/bin.
install: build
	install -Ds $(TARGET)/release/moot $(or $(PREFIX),$(HOME)/.local)/bin/moot

# Packs `moot` and the static site into target/dist.
dist: build web
	scripts/dist $(TARGET)/release/moot $(TARGET)/dist

# Installs from that archive and from this repository's last commit, and runs the demo of each.
check-install: dist
	@scripts/need curl curl
	scripts/check-install $(TARGET)

# Eight relays and a small community with bots, open in your browser until Ctrl-C.
demo: build web
	@exec bin/moot demo --site web/site

# One relay as three processes and three Kafka brokers, until Ctrl-C.
demo-cluster: $(KAFKA) $(CADDY)
	@scripts/need curl curl
	$(MAKE) build FEATURES=kafka
	@exec scripts/with-brokers scripts/demo-cluster bin/moot $(CADDY)

$(KAFKA): deploy/kafka/pom.xml
	scripts/broker install

# Everything. All is built first, so that no compiler competes with a test that has a deadline.
test:
	@scripts/need python3 python3
	scripts/name_failures.py $(MAKE) --jobs $(STAGES_AT_ONCE) --output-sync $(PROGRAMS) lint
	scripts/name_failures.py $(MAKE) --jobs $(STAGES_AT_ONCE) --output-sync --keep-going $(addprefix --assume-old ,$(PROGRAMS) debug-moot kafka-moot) $(STAGES)

test-programs: kafka-moot
	cargo test --workspace --locked --no-run

# A copy, since `cargo test` puts a build with its own features at the usual path.
debug-moot: tools page
	cargo build --locked -p moot
	install -D $(TARGET)/debug/moot $(MOOT)

kafka-moot: debug-moot
	cargo build --locked -p moot --features kafka
	install -D $(TARGET)/debug/moot $(MOOT_WITH_KAFKA)

# The lints and the quick tests: about two minutes on a warm build.
check: lint-rust lint-web lint-python
	@cargo test --workspace --locked --lib --bin moot $(addprefix --test ,$(QUICK_SUITES)) --quiet -- \
		--exact $(addprefix --skip ,$(shell grep -v '^#' scripts/slow-tests.txt))

lint: lint-rust lint-web lint-python lint-wasm lint-kafka

lint-kafka: tools
	cargo clippy --locked -p moot --features kafka -- -D warnings

# Also forbids the calls that compile for a browser and then fail there. What it allows depends on the target.
lint-wasm: tools
	CLIPPY_CONF_DIR=$(abspath crates/browser) scripts/wasm-cargo clippy -p folkmoot-browser -- \
		-D warnings -A dead_code -A clippy::drop_non_drop -A unfulfilled_lint_expectations

lint-web: web/node_modules/.package-lock.json
	cd web && npm run check

# Stories and plots are tests, and need no annotations.
lint-python: $(LINTERS)
	$(LINTERS)/bin/ruff check --quiet
	$(LINTERS)/bin/ruff format --quiet --diff
	$(LINTERS)/bin/mypy $$($(LINTERS)/bin/ruff check --show-files | grep -vE '/stories/.*/play\.py|/plots_')

$(LINTERS):
	@scripts/need python3 python3-venv
	python3 -m venv $@ && $@/bin/pip install --quiet ruff==0.17.9 mypy==2.5.0 || { rm -rf $@; exit 1; }

lint-rust: tools
	@cargo fmt --version >/dev/null 2>&1 && cargo clippy --version >/dev/null 2>&1 || rustup component add rustfmt clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

test-rust: tools
	cargo test --workspace --locked --no-fail-fast --config 'target."cfg(unix)".runner="$(abspath scripts/unless-simulated)"'

# These run on a virtual clock, so they give way to the tests that do not.
test-simulated: tools
	nice -n 19 cargo test --workspace --locked --no-fail-fast $(addprefix --test ,$(SIMULATED_SUITES))

# A cluster on the real engine, while brokers and relay processes are killed.
test-cluster: test-programs $(KAFKA)
	@scripts/need java default-jre-headless
	MOOT_WITH_KAFKA=$(MOOT_WITH_KAFKA) cargo test --workspace --locked --test relay -- --ignored --nocapture cluster::

# A stock Nostr client against our relay.
test-nostr-tools: debug-moot
	cd crates/relay/tests/nostr-tools && npm ci --no-audit --no-fund && MOOT=$(MOOT) npm test

# Tests from outside, on real processes: each plot in blackbox/plots.py whose fault is fixed.
test-blackbox: debug-moot
	@scripts/need python3 python3
	python3 blackbox/suite.py --moot $(MOOT) --reports $(TARGET)/blackbox

# Shows that each check of `make under-load` can fail, and that `make test` names what fails.
test-checker:
	@scripts/need python3 python3
	python3 scripts/test_name_failures.py
	nice -n 19 python3 blackbox/under_load.py --self-test

# Random faults from outside, for SEEDS=0..30 or SEEDS=4,9. Each takes about 90 s; AT_ONCE sets how many run together.
blackbox: tools
	@scripts/need python3 python3
	cargo build --release --locked -p moot
	python3 blackbox/suite.py --moot $(TARGET)/release/moot --reports $(TARGET)/blackbox \
		--seeds '$(or $(SEEDS),0..30)' --at-once $(or $(AT_ONCE),$$(( ($$(nproc) + 3) / 4 )))

# Every promise in blackbox/PROMISES.md, under load and faults, for SEEDS=16000..16030 or SEEDS=4,9. Each takes about three minutes.
under-load: tools $(if $(filter kafka,$(FEATURES)),$(KAFKA))
	@scripts/need python3 python3
	cargo build --release --locked -p moot $(addprefix --features ,$(FEATURES))
	python3 blackbox/under_load.py --moot $(TARGET)/release/moot --records $(TARGET)/under-load \
		--seeds '$(or $(SEEDS),16000..16030)' $(if $(AT_ONCE),--at-once $(AT_ONCE)) \
		$(if $(filter kafka,$(FEATURES)),--broker scripts/broker)

# One address tries to stall a relay. These measure time, so they need an idle machine. About four minutes.
relay-stalls: tools
	@scripts/need python3 python3
	cargo build --release --locked -p moot
	python3 blackbox/suite.py --moot $(TARGET)/release/moot --reports $(TARGET)/blackbox --at-once 1 \
		$$(awk '/^by-hand.*relay-stalls/ { print "relay/" $$2 }' blackbox/stories/relay/list.txt)

# Our client against relays that others wrote. Both are part of `make test`.
test-nostr-relay-builder: tools
	cargo test --locked -p moot --test e2e on_stock_relays

test-nostr-rs-relay: $(NOSTR_RS_RELAY)-dev
	NOSTR_RS_RELAY=$< cargo test --workspace --locked --test e2e -- --exact story::on_stock_relays \
		stock::a_community_moves_onto_them

# The runs behind docs/performance.md, or those that match ONLY='members-*', and its plots. Over an hour on 32 cores.
bench: tools $(PLOTTER)
	cargo build --release --locked -p moot -p moot-lab
	scripts/bench $(TARGET)/release '$(or $(ONLY),*)'
	$(MAKE) plots

# Redraws docs/plots from results/.
plots: $(PLOTTER)
	$(PLOTTER)/bin/python scripts/plot

$(PLOTTER):
	@scripts/need python3 python3-venv
	python3 -m venv $@ && $@/bin/pip install --quiet 'matplotlib>=3.7,<4' || { rm -rf $@; exit 1; }

# Our relay beside two others, on 4 cores each. About six minutes; ARGS='--help' lists the choices.
bench-relay: build $(NOSTR_RS_RELAY)
	cargo bench --locked -p folkmoot-relay --bench relays -- --moot $(abspath bin/moot) --nostr-rs-relay $(NOSTR_RS_RELAY) $(ARGS)

# Deliveries a second on 1, 2 and 4 processes with one core each. It needs 12 cores, and takes about two minutes.
bench-cluster: $(KAFKA)
	$(MAKE) build FEATURES=kafka
	cargo bench --locked -p folkmoot-relay --bench relays --no-run
	BROKER_CORES=0-1 scripts/with-brokers taskset -c 2-11 cargo bench --frozen -p folkmoot-relay --bench relays -- \
		--moot $(abspath bin/moot) --cores 1 --processes 1,2,4 --workloads ten-tags-each $(ARGS)

# The relay on a slow link that it is not told of, in a network namespace of its own.
bench-relay-link: build
	cargo bench --locked -p folkmoot-relay --bench relays --no-run
	unshare --map-root-user --net sh -ec 'ip link set lo up; \
	  cargo bench --frozen -p folkmoot-relay --bench relays -- --moot $(abspath bin/moot) --workloads narrow-link $(ARGS)'

$(NOSTR_RS_RELAY): crates/moot/tests/nostr-rs-relay/Cargo.lock | tools
	scripts/build-nostr-rs-relay release $@

# Unoptimised, which takes under four processor-minutes.
$(NOSTR_RS_RELAY)-dev: crates/moot/tests/nostr-rs-relay/Cargo.lock | tools
	scripts/build-nostr-rs-relay dev $@

# Every scenario in scenarios/faults/, or those that match ONLY='staff-*'. Each takes about a minute, six at a time on 32 cores.
faults: tools
	cargo build --release --locked -p moot -p moot-lab
	scripts/faults $(TARGET)/release $(TARGET)/faults '$(ONLY)'

# Every scenario in scenarios/overload/, or those that match ONLY='surge*', one at a time. The tidewater-* ones need 32 cores.
overload: tools
	cargo build --release --locked -p moot -p moot-lab
	AT_ONCE=$(or $(AT_ONCE),1) scripts/faults $(TARGET)/release $(TARGET)/overload '$(ONLY)' overload

# Every fuzz target, or those that match ONLY='relay_*', for TIME=600 seconds each and JOBS=6 at a time.
fuzz: $(CARGO_FUZZ)
	CARGO_PROFILE_RELEASE_LTO=off $(CARGO_FUZZ) build --sanitizer none --debug-assertions -O --codegen-units 16 --target-dir $(TARGET)/fuzz
	scripts/fuzz $(TARGET)/fuzz/*/release/fuzzer $(TARGET)/fuzz '$(or $(ONLY),*)' $(or $(TIME),600) $(or $(JOBS),6)

$(CARGO_FUZZ): | tools
	cargo install cargo-fuzz --version 0.13.2 --locked --root .tools

# Builds web/site: the whole client as static files, for any HTTPS host.
web: tools web/node_modules/.package-lock.json
	scripts/wasm-cargo build --profile browser -p folkmoot-browser
	@scripts/need-wasm-bindgen
	$(WASM_BINDGEN) --target web --no-typescript --remove-name-section --remove-producers-section \
		--out-dir web/wasm $(TARGET)/wasm/wasm32-unknown-unknown/browser/folkmoot_browser.wasm
	cd web && npm run build-site
	@cd web/site && find * -type f ! -name SHA256SUMS | LC_ALL=C sort | xargs sha256sum >SHA256SUMS
	@sha256sum web/site/SHA256SUMS

# The app as `moot app` serves it.
page: web/dist/index.html

web/dist/index.html: web/node_modules/.package-lock.json web/index.html web/vite.config.ts $(shell find web/src web/public)
	cd web && npm run build

web/node_modules/.package-lock.json: web/package-lock.json
	@scripts/need npm npm
	cd web && npm ci --no-audit --no-fund

# Chromium drives the app against real relays. CHROMIUM names another browser binary.
test-web: browser
	cd web && MOOT=$(MOOT) npm test

# Browsers run the site against real relays, beside native members.
test-site: browser web $(CADDY)
	@[ -n "$$FIREFOX" ] || scripts/need firefox-esr firefox-esr
	cd web && MOOT=$(MOOT) CADDY=$(CADDY) npm run test-site

# Unpacked and not installed, since Debian would start it as a public server.
$(CADDY):
	mkdir -p .tools/caddy && scripts/own-apt get update
	cd .tools/caddy && ../../scripts/own-apt get download caddy && dpkg -x caddy_*.deb . && rm caddy_*.deb

# The protocol's vectors, in WebAssembly under Node.
test-wasm: tools
	@scripts/need node nodejs
	@scripts/need-wasm-bindgen
	CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_RUNNER=$(WASM_BINDGEN)-test-runner \
		nice -n 19 scripts/wasm-cargo test --tests -p folkmoot-protocol -p folkmoot-hash

# Frame times and waits in a community of 40,000, in `moot app` and in the site on a slow line.
bench-web: browser build web
	cargo build --release --locked -p moot-lab
	cd web && MOOT=$(TARGET)/release/moot MOOT_LAB=$(TARGET)/release/moot-lab npx playwright test --project measure --workers 1

# The time to send and to fetch a file, small and of 100 MB, by each way in. It takes 4 GB of disk while it runs.
bench-files: browser build web
	cd web && MOOT=$(TARGET)/release/moot npx playwright test --project measure-files

# A newcomer's first search of 200,000 messages, in the site.
bench-search: browser web
	cargo build --release --locked -p moot -p moot-lab
	cd web && MOOT_LAB=$(TARGET)/release/moot-lab npx playwright test --project measure-search

# From opening the site again until stored messages show, and until a new one is saved.
bench-opening: browser web
	cargo build --release --locked -p moot -p moot-lab
	cd web && MOOT_LAB=$(TARGET)/release/moot-lab npx playwright test --project measure-opening

bench-direct: browser build
	cd web && MOOT=$(TARGET)/release/moot npx playwright test --project measure-direct

bench-reports: browser build
	cd web && MOOT=$(TARGET)/release/moot npx playwright test --project measure-reports

# Retakes the pictures in docs/screenshots.
screenshots: browser
	@scripts/need pngquant pngquant
	@fc-list | grep -qi emoji || { echo "error: reactions need a font with emoji, such as fonts-noto-color-emoji" >&2; exit 1; }
	cd web && MOOT=$(MOOT) npx playwright test --project pictures
	pngquant --force --ext .png docs/screenshots/*.png

browser: debug-moot
	@scripts/need ps procps
	@[ -n "$$CHROMIUM" ] || scripts/need chromium chromium

# SQLite, libsecp256k1 and ring are built from C.
tools:
	@scripts/need cc build-essential
