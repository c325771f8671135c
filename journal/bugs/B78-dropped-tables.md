# B78: dropped tables are polled for ever and count towards the limit on tables

**Status:** partly fixed

**How it showed.** Found by reading. After 10,000 names no table could be created, however many had been dropped.

**Cause.** The catalog keeps every name, and upkeep follows every name in it.

**Fix.** At the limit, `CREATE TABLE` now counts only tables that exist. The earlier, unlanded work spaces the polls so that all
quiet tables together cost what four would, and gives keys an index so that a new carrier need not read them all; the 65 s with 26
million keys were not measured again. The polls do not stop, because a late upload can leave litter at any time, and lines still
count every name. There was no time to retire names.

**Test.** `names_whose_tables_are_gone_do_not_keep_a_new_table_from_being_declared` in `crates/table/tests/ledger/definitions.rs`.
`a_table_that_was_dropped_long_ago_is_no_longer_polled` in `crates/upkeep/tests/rewrites/stewards.rs` is expected to fail.

**Cost.** Past 10,000 names, each new one has a node read ledgers until it has found enough dropped tables, which can be slow.

**Meanwhile.** Use the same names again for scratch tables.
