# A damaged table looked healthy

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** Queries and backups failed while `/health` was 200, and `export` ended at the damage.

**Cause.** Only failed writes were counted.

**Fix.** Any read that meets damage counts, for `/health` and the alert `RelayStoreDamaged`. A stopped relay's `export` goes on past bad blocks, and exits with 1.

**Test.** `a_damaged_table_does_not_look_healthy_and_an_export_goes_on_past_the_damage`, in `crates/relay/src/store/tests.rs`.

**Cost.** None. After a restart the alarm is off until the block is read again.
