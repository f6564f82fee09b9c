# A byte order mark became part of a passphrase, or spoilt a key

**Found by** a model that tried the command line with everyday input.

**How it showed.** A key exported under a passphrase file with the mark did not open with the same words. A key file with the mark was refused.

**Cause.** Only white space was trimmed.

**Fix.** The mark is dropped before sealing, and opening tries with it too, for keys made before. A key loses all that is not a letter or digit at its ends.

**Test.** `e2e::passphrases`, and `homes_under_an_empty_passphrase…` in `runtime/tests/home.rs`.

**Cost.** A wrong passphrase takes twice as long to refuse.
