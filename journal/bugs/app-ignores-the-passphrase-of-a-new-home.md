# The app ignored the passphrase for a new home

**Found by** a model that tested the local API from outside.

**How it showed.** With `MOOT_PASSPHRASE` set, or `passphrase` given to `start`, the new key was stored bare.

**Cause.** Both served only to open an encrypted key.

**Fix.** `Account::to_store` protects every key that is made, imported or linked.

**Test.** `homes.spec.ts`.

**Cost.** None.
