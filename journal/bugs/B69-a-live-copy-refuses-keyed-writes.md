# B69: a copy of a live bucket refuses writes with a key for ever

**Status:** fixed

**How it showed.** The bucket was copied in order of key while nodes wrote. The copy's ledger named a run of keys that the copy lacked, and every write with a key got an error.

**Cause.** Nothing but `apiary repair` made a lost run again.

**Fix.** When a version has refused a write for want of a run, upkeep gathers that run's keys from the ledger's history and from the runs that were merged into it. It puts the run back only if they match its length and checksum. Collection keeps replaced runs while a live one is missing.

**Test.** `a_run_of_keys_that_stops_writes_is_made_again_from_the_ledger` and `a_run_that_a_live_copy_missed_is_made_again_from_the_run_before_it` in `crates/table/tests/ledger/damage.rs`. Both show the refusal first, and then its cure.

**Cost.** Writes with a key get 500 for some seconds, until upkeep comes round. A run whose keys are nowhere else, and other objects that a live copy missed, still need `apiary repair`; `apiary backup` is the way to copy a live bucket.
