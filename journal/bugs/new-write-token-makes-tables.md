# A write token can use up every table name

**Status:** fixed

**How it showed.** Suspected from reading. There was a limit, of 10,000 names, but lines could reach it, and then nobody could
ever create a table again.

**Cause.** Dropped tables went on counting (B78).

**Fix.** Lines still stop at 10,000 names, and an administrator can make room for `CREATE TABLE` by dropping tables. A swarm was
not run with that many tables.

**Test.** `names_whose_tables_are_gone_do_not_keep_a_new_table_from_being_declared` in `crates/table/tests/ledger/definitions.rs`.

**Cost.** That of B78.
