# Health under a path was always 200

**Found by.** A model that tested the relay behind reverse proxies.

**How it showed.** `/relay/health` said 200 for a full relay.

**Cause.** The whole path was compared.

**Fix.** Its last part is. `/metrics` stays exact, since proxies block only that path.

**Test.** `a_damaged_table_does_not_look_healthy_and_an_export_goes_on_past_the_damage`, in `crates/relay/src/store/tests.rs`.

**Cost.** None.
