# B38: = and IS NOT DISTINCT FROM in joins get one rule for NULL

**Status:** fixed

**How it showed.** Joins that mixed the two invented rows or lost them.

**Cause.** A join has one rule for NULL among all its keys. DataFusion reorders inner joins and adds keys to them whatever their rules.

**Fix.** Earlier work that had not reached users had fixed it, in `dialect/workarounds/null_keys.rs`. Here 2,000 generated joins of two to
four tables that mix the two were compared with DuckDB and SQLite. Five differed, from another cause: see [the wrong one of two
columns](new-columns-of-one-name.md).

**Test.** The SQL that opens `null_keys.rs`, which a test runs with the workaround and without, and `verdicts/clauses.txt`.

**Cost.** Such joins are not reordered.
