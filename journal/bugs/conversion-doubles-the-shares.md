# A conversion doubled the shares

Found by a model that tested the operator's tools from outside.

**How it showed.** A full share took as much again at a second process.

**Cause.** The converted process appended its listings, and not its counts. The test of conversions asserted that.

**Fix.** It appends each share's total too. Readers raise theirs to it, so a repeat after an interruption changes nothing.

What the processes of a cluster on 0fc936e had each counted is not added up. The log does not say who paid for it.

**Test.** `a_converted_relay_serves_the_whole_under_its_name_with_its_listing_and_one_share`, in `crates/relay/tests/relay/cluster/operating.rs`.

**Cost.** One new kind of record.
