# B12: a flipped bit in the stored keys doubles batches that are sent again

**Status:** fixed

**How it showed.** With one bit wrong in a run of keys, batches that were sent again counted twice.

**Cause.** Runs had no checksums.

**Fix.** The prefixes and each record have one. A write that needs a damaged run gets an error that names it, and upkeep then makes the run again if it can (B69).

**Test.** `a_damaged_run_of_keys_doubles_nothing_and_stops_only_writes_with_keys` in `crates/table/tests/ledger/damage.rs`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** Four more bytes for each key, at the end of the run. Runs that the first release wrote are checked only against their own prefixes, until they are merged or expire.
