# R29: a materialized view loses or doubles expired rows

**Status:** fixed, but a repeat is refused after `DROP COLUMN`

Independent tests of histories and of the operator's tools found the first three. The last two were in the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| A new view lost the rows of an expiry that was under way. | Only its maker ended that attempt, after the commit, and it had died. The resent statement was answered from the ledger. | A view records that this was done. Whoever acknowledges or reads one without that record does it first. |
| A restored view had missed its first expiry, and answered. | A view with no figures passed every check. | The same record has the number that the attempts had reached. `RESTORE` also tells the table of the view. |
| A restored view took another expiry's figures for the one that it had missed. | A table that was made anew used its numbers again. | It skips a random count of up to 2^40, and a view remembers every gap. |
| One row for which the query failed kept all the table's rows. | An attempt takes many files at once. | After such a failure each file is tried alone, and the sound ones go. The view itself gives the error. |

`table/src/materialized/joining.rs` has the first three. The tests are `materialized_views::missed_expiries`.

Making a view costs one more commit. A dropped view can now be restored only after its table.

## A reading that is sent again

A key was forgotten with its row, and refusing all writes into expired time would lose late readings. Each expiry now adds the keys, with a 32-bit hash of the values, to a hidden table (`materialized/expired_keys/`).
A repeat is left out, a correction is refused, and a new reading is taken. The tests are `materialized_views::expired_keys` and `lines_that_come_again_after_they_have_expired_count_once`.

Two other places were considered. Files without rows in the table's own ledger would need a rule in every reader and rewrite. Rows among the figures would need a filter in every query of the view.

**Cost.** The room that [the earlier study](../materialized-views.md#remembering-expired-rows) measured, and summaries and copies besides. An expiry reads its files whole, and makes one more commit.
A write at a time at which rows have expired reads the ledgers of the views and the keys; with a key that has no time, every write does. None of this was timed. One correction in four billion passes for a repeat.

## A table that has forgotten its view

An independent test of the operator's tools found two ways. A dropped table was restored to before its view, or an older copy stood in for it in a backup. Its rows then expired unnumbered, and the view answered without them.
A table that is restored after a drop now always numbers its expiries, a restore tells a stand-in of its views, and a view that its table does not list refuses to be read. Columns that are added to a stand-in, or after a lost definition, are marked, so that no view takes one for a lost column.
Tests: `a_restored_view_refuses_if_its_table_has_gone_back_to_before_it` and `views_stay_right_beside_an_older_copy_that_stands_in_for_their_table`.

## What independent tests of the expired keys found

The tests are in `materialized_views::expired_keys`.

| how a reading counted twice, or was lost | cause | fix |
| --- | --- | --- |
| The key or its time had changed, or a column had become a tag. | Rows were hashed by the present key. | The table records the key of each run of expiries (`era.rs`), and a row is looked for by each. If only a wider key could make it new, it is refused. A line is also looked for without its bucket, where rows of format 1 may be; that case has no test in the project. |
| A `REAL` or a double had become a decimal. | The conversion takes the digits that it prints as. | So does the hash. A whole `REAL` beyond 2^24 still changes: to hash it as it prints would make distinct integers equal. |
| It came while its view was dropped. | Nothing is refused then, and nothing should be. | `RESTORE` looks for the table's rows among the keys, and the view refuses if it finds one. A write that is under way just then is missed. A stored row goes before an expired one. |
| The view was restored with its table. | An expiry without views forgot the keys, and a table of the same name shortened their retention. | The record is kept, and so are the keys while the history may have their table. |
| A repair had lost some keys. | They were an ordinary table to it. | It adopts the files of lost versions, and rows at the times of lost files are refused until those are back. If a version and its file are both lost, or the key has no time, it can only report that. No statement can change that table. |
| A transaction's upsert was redone over an expired row, or it saw its own row beside a rival's that had expired. | Only stored rows were looked at. | It gets 40001. A row that had expired before its statement is left out again. |
| By reading: keys could expire before their figures. | Each is merged by itself, and outstays its retention by up to an eighth. | Keys are kept a quarter longer. |

A transaction could also drop a table under its own view, or one that was made meanwhile. It now looks at both, and again at its commit (`no_transaction_drops_a_table_under_a_newer_view`).

**Still open.** After `DROP COLUMN`, a repeat is refused as a correction, since the one hash of its values includes the dropped one. `a_repeat_is_known_after_a_column_has_been_dropped` is expected to fail.
Nothing that is stored can tell the two apart. The hash is a sum of 32 bits over the columns, so for nearly any corrected row, some value of the dropped column gives the stored sum.
A second hash, of the columns that views read, was designed and not built. It would take a correction of any other column, or a late field of a point, for a repeat, and acknowledge what it drops. Only a hash for each column is exact, which is as large as the row.
