# B5: a DROP TABLE IF EXISTS that is sent again destroys the next table of that name

**Status:** fixed

**How it showed.** A statement that found nothing to do was sent again under its id after a CREATE, and dropped or altered the new
table. A relative was found now: a statement whose first attempt got no answer was applied, when sent again, to a table that had
replaced its own.

**Cause.** A statement that changed nothing recorded nothing, and an id was tied to a name rather than to a table.

**Fix.** The earlier, unlanded work already recorded every final answer under the id. Now the first attempt also records the id of
the table that it finds, and no attempt may change another: it gets 409, or does nothing if it says `IF EXISTS`.

**Test.** `a_drop_that_stalls_before_any_request_spares_the_table_made_after_its_retry` in
`crates/table/tests/ledger/statements.rs` (earlier), and
`a_statement_that_is_sent_again_spares_the_table_that_has_replaced_its_own` in `crates/query/tests/engine/changes.rs`.

**Cost.** A statement with an id reads the ledger once more before it runs, which is two round trips. The objects in `statements/`
gain a field; 674a16c does not read them. A request that no node has looked at yet cannot be told from a new one, and goes to the
table that exists when it is read.
