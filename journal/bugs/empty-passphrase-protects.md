# An empty passphrase passed for protection

**Found by** a model that tried the command line with everyday input.

**How it showed.** With an empty `--passphrase-file`, `init --protect` reported `protected: true`, and `export --encrypt` gave a key that anyone could open. So did the call `protect`.

**Cause.** Only the prompt and the variable were checked.

**Fix.** `Identity::ncryptsec` and `StoredKey::new` refuse a blank one. A home that has one still opens, loses it with a warning, and then reports that it is unprotected.

**Test.** `e2e::passphrases`, and `homes_under_an_empty_passphrase…` in `runtime/tests/home.rs`.

**Cost.** `Identity::ncryptsec` returns a `Result`.
