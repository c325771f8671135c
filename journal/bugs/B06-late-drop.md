# B6: a DROP with no id that lands late drops the next table

**Status:** fixed

**How it showed.** A reload script hung on one node and was run again on another. The first DROP landed at last, and took the new
table with its rows.

**Cause.** The request named no table, so the ledger applied it to whichever was there.

**Fix.** It carries the id of the table that its node read. The ledger refuses it for any other, and the client is told that the
table does not exist.

**Test.** `a_drop_without_an_id_that_lands_late_spares_the_next_table` in `crates/query/tests/engine/changes.rs`.

**Cost.** A request in a ticket gains the field `premise`. A node of 674a16c ignores it, so the bug remains for a ticket that such
a node commits.
