# B78: dropped tables are polled for ever and count towards the limit on tables

**Status:** fixed

**How it showed.** Found by reading. After 10,000 names no table could be created, however many had been dropped.

**Cause.** The catalog keeps every name, and upkeep follows every name in it.

**Fix.** At the limit, `CREATE TABLE` and lines count only tables that exist. The polls of all quiet tables together cost what four would, and keys
have an index so that a new carrier need not read them all; the 65 s with 26 million keys were not measured again.
Once a dropped table has nothing left to collect and has stood still for five minutes, its first steward reports that it is gone, and no node follows it any more. Whoever makes a table
on a ledger that has been trimmed adds an entry to the catalog, which every node polls anyway, and the stewards then look again. So does one whose node wins a version.

**Test.** `names_whose_tables_are_gone_do_not_keep_a_new_table_from_being_declared` in `crates/table/tests/ledger/definitions.rs`;
`a_table_that_was_dropped_long_ago_is_no_longer_polled` and `a_table_that_is_made_again_long_after_its_drop_is_tended_again` in `crates/upkeep/tests/rewrites/upkeep_owners.rs`.

**Cost.** Past 10,000 names, each new one has a node read ledgers until it has found enough dropped tables, which can be slow. Names stay in the catalog.
A table that is gone still gets a round for late uploads: once a day among four tables, and proportionally less often among more. Such litter therefore stays longer than it did.
A table that a `--no-upkeep` node makes again can wait as long, if that node dies before it has told the catalog.

**Format.** The report in `hints/<t>/upkeep` has a field `is_gone`, and the catalog can have an entry that adds no name. Earlier releases pass over both, and go on polling.

**Review.** An independent review read the change for a table that would stay untended after it is made again, and found no case but the one above.
