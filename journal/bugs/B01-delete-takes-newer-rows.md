# B1: a DELETE with now() or a subquery removes good rows that were written while it ran

**Status:** fixed

**How it showed.** `DELETE ... WHERE ts > now()` beside a writer removed twenty readings that never lay in the future. "Delete all
but the newest" removed the newest.

**Cause.** After losing a file to compaction or to another DELETE, it tested the rows of a newer version against constants from
the older one.

**Fix.** After a conflict the statement is parsed and planned again on the newest version. Work already done is kept only if the
condition comes out the same. A DELETE that has had to start over twice asks upkeep to wait for as long as it runs, so that a long
one can end under steady writes.

**Test.** `a_delete_that_loses_a_file_takes_what_its_condition_selects_in_the_newer_version` in
`crates/query/tests/engine/changes.rs`, with `now()`, subqueries and a window. `a_delete_removes_the_rows_that_postgres_removes` in
`deletes.rs` there compares 200 generated conditions with Postgres. In a quarter of them a rival inserts and deletes first.

**Cost.** A DELETE whose `now()` or subquery has changed does its work again after a conflict. One that has started over twice can
hold back compaction for up to six hours rather than two minutes. Old nodes wait two minutes.

**Review.** An independent review ran 40 DELETEs with subqueries and windows on three nodes, beside writers, ALTER and compaction, and
each removed what its condition selects in one version. Parameters across a conflict and `random()` were right too. It found two
faults in the longer wait: see `new-long-delete-waits.md`.
