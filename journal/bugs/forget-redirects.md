# After a `forget`, commands went to another community

Found by a model that tested the clients from outside.

**How it showed.** A member of two forgot her default one. Her script's next `moot send` posted in the other.

**Cause.** `forget` cleared the choice, and a lone community needs none.

**Fix.** The choice stays while others are left, so commands fail until `moot use`.

**Test.** `e2e::bad_day::a_missing_folder`.
