# K27: after a broken Postgres connection there is no safe way to send a write again

**Status:** fixed

**How it showed.** [B67](B67-the-look-after-40003.md): a client whose connection broke had to look for its write, and the write could land after the look.

**Cause.** A write by Postgres had no key.

**Fix.** `SET apiary.query_id` gives it one, with the meaning that it has over HTTP. For a transaction, the id is bound to a hash of all its writing statements. Each table is committed under a key of
its own that is made from the id, so a second attempt completes a COMMIT that was interrupted between tables (`table/src/transaction/id.rs`).

A second attempt meets the first one's work: its `CREATE TABLE` finds the table, and its `INSERT` finds its keys. A statement that is refused is therefore passed over if the ledger says that this id has
committed that table. The transaction is then tied to that id, since otherwise a stale id could hide a real error from a commit under a new one.

The setting stays until it is changed, like any other. Clearing it after one write was considered, but a retry on the same connection would then silently run without it. A stale id fails loudly, unless the writes are the very same.

**Test.** `after_a_connection_breaks_its_write_is_sent_again_under_its_id`, `an_interrupted_commit_names_its_tables_and_is_completed_under_its_id` and
`test_a_transaction_or_a_statement_with_an_id_is_applied_once` in `tests/clients`; `a_commit_that_stalls_at_any_request_...` in `table/tests/ledger`.

**Cost.** With an id, each table's commit reads the ledger and claims the id first, as over HTTP. Without one, nothing. The statements of a second attempt run on the tables as they are then, so one
that copies rows to one table and deletes them from another can delete newer rows that the first attempt did not copy; give such statements a range of time.
