# R9: a `COMMIT` of several tables could stay half applied

**Status:** fixed

**How it showed.** Independent tests of writes and of histories cut a `COMMIT` between two tables, by killing the node or by changing the second table. Sent again under its id, the transaction counted its own rows twice, deleted rows that it had never copied, or was refused for good. A backup could have half of it.

**Cause.** Each table was committed by itself, and could refuse after an earlier one had accepted.

**Fix.** Two phases, decided by one version of one of the tables. [The protocol](../../docs/internals/protocol.md#several-tables) has the steps, and `table/src/commit/joint.rs` the rules.

| choice | what was rejected | why |
| --- | --- | --- |
| Reserve, and then decide. | Have a resend complete the rest if its counts match. This was built first. | Nobody may resend, a later table can go on refusing, and equal counts do not prove equal rows. |
| A version of the lead decides. | A slot of its own, which saves one commit. | The version also records the id, so resends, cancelling and fencing work as for any statement, and a backup's cut has the decision. A slot would need rules for each of those, and for its own deletion. |
| The lead remembers a commit until the other tables have it. | Going by the id's key. | Keys expire, and a table can be out of reach for longer. |
| Writers wait outside the ledger, in `Writer::submit`. | The committer holds their requests back. | The request that ends the reservation may be behind them in the same write queue. |
| The watermark spares prepared files. | Holding the watermark back. | A repair has to raise it. |
| The other tables prepare side by side, and the older of two rivals wins. | Preparing in order of name. | A transaction on many tables would outlast its rivals' patience every time. |
| Readers wait for a part that is decided. | Letting them see the old rows. | Tables used to be committed in the order of their writes, and a program may rely on that. |
| Format 3. | A switch for when the last older node has gone. | A paused node of b51c7532 would commit past a reservation. The step between formats already shuts it out. |

**An independent attempt to break the fix** found four bugs in it, each of which now has a test.

- A row that equalled one which a decided commit was about to delete was taken for stored, and so lost. The reservation had left out the files in which a write finds its rows.
- Sixty clients on `rural` waited up to 44 s, since each last step took a commit request of its own. Those of appends now share one.
- The catalog lacked a decided table. Every reading for a client now goes through `Table::latest`, which waits for decided parts.
- After a repair had lost one table's version, a resend doubled the other's rows or stored nothing. Only the lead had recorded the id; now each table does.

**What is left.** A transaction whose id was first used under format 2 is still committed table by table, since some of its tables may have their writes (`transaction/completion.rs`).
While the lead's ledger is damaged, a part cannot be finished: writes that need its keys or files get that error, and readers go on without it. A repair that loses a part's file or version says so, and the other tables keep their writes.

**Test.** `a_commit_of_two_tables_ends_in_both_or_in_neither` and `a_backup_has_a_commit_of_two_tables_in_both_or_neither` were expected to fail. They called a method for each table, which is gone, so they now stop the node's requests instead.
`joint_commits.rs` in `table/tests/ledger` stops the node at each step, beside a fencer, a resend, a reader, a writer, the collector and a repair. The model checker has `model/joint.rs`, with four flaws that it must find, and the simulation has the mode `joint`.

**Long runs of `interleavings.py`,** each of 31 minutes on new seeds, on a crowded machine.

| seeds | code | result |
| --- | --- | --- |
| 710000 to 710449 | f851d74f | Three stories failed, all by one fault of the model. It had a `COMMIT` refused whose table was replaced after a write that changed nothing. Postgres would have put that transaction first, so the model now allows it. |
| 720000 to 720279 | 88c4a46e | Nothing was found. |
| 730000 to 730479 | 85effb34 | Nothing was found. |
| 730000 to 730499 | 9a9a6a2a | Only the last 20 seeds were new, by a mistake. Story 730484 failed: a transaction that had lost a race to add a column got its 42701 early, from an `ALTER TABLE` of another table. It could not have committed, and nothing was applied. That is open: `test_a_lost_race_for_a_column_fails_no_statement_on_another_table`. |
| 940000 to 940599 | 19534a48 | 30 minutes. Story 940353 failed in the same way, and the other 29 batches of 20 passed. |

**Cost.** A write to one table makes the same requests as before. A `COMMIT` of two tables waits for four commits in turn instead of two. Each table gains two versions instead of one, and the lead a later one that forgets all its recent commits.
A few inserted rows take a file of their own. A query of a table that has a part also reads the lead's ledger. The upgrade from b51c7532 stops the swarm for about a minute.
