# B82: while the store refuses one file, the table's other files stay unmerged

**Status:** fixed

**How it showed.** With 403 or 500 for one file of 40, none of the other 39 had been merged after three minutes.

**Cause.** The error was taken for an outage, and the same merge was tried again and again.

**Fix.** If an input fails, the ledger can then be read, and the input fails again, it is left out of merges for 30 s.

**Test.** `a_file_that_the_store_withholds_holds_up_no_other_and_is_merged_later` in `crates/upkeep/tests/rewrites/upkeep_owners.rs`.

**Cost.** While the file is withheld, one merge fails for it every half minute.
