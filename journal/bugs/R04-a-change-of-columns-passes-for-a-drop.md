# R4: a change of columns passes for a drop

**Status:** fixed

**How it showed.** Independent tests of writes and of histories renamed a column while another statement was under way. `UPDATE` and `DELETE` were refused for good as "dropped". `ALTER TABLE IF EXISTS` and `DROP TABLE IF EXISTS` were acknowledged and did nothing, so rows expired, or a key was not added.

**Cause.** A table gets a new id when its columns are changed. Of two functions that compared a statement's table with the present one, and of two that turned the ledger's `TableGone` into an error, one each knew that. Three statements then took the wrong error for success under `IF EXISTS`.

**Fix.** A table is the same if its first id is. There is one `IdempotencyKey::for_table` and one `Table::acknowledge`, and both go by that. The slot of a statement's id records it, so any number of changes may lie between two attempts; the list of earlier ids, which is cut at 32, serves only for the slots of earlier builds.
`IF EXISTS` is in one place, `write/if_exists.rs`, and looks whether the table was absent before the statement, or its history shows a drop since. If it was replaced in one step, the client gets 429, or with an id 409. Looking only at whether a table is there afterwards failed two tests, in which it is dropped and created again.
An `INSERT` that joins the job of an earlier attempt, whose rows have other columns, was also told "dropped". It now gives that job up and runs again.

**Test.** `races.rs` in `query/tests/engine`.

**Cost.** One more read of the ledger for a statement with `IF EXISTS`.
