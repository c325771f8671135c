# R29: a materialized view loses or doubles expired rows

**Status:** fixed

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

A key was forgotten with its row, and refusing all writes into expired time would lose late readings. Each expiry now adds the keys, with a 32-bit hash of the values, to a hidden table (`materialized/expired_keys.rs`).
A repeat is left out, a correction is refused, and a new reading is taken. The tests are `materialized_views::expired_keys` and `lines_that_come_again_after_they_have_expired_count_once`.

Two other places were considered. Files without rows in the table's own ledger would need a rule in every reader and rewrite. Rows among the figures would need a filter in every query of the view.

**Cost.** The room that [the earlier study](../materialized-views.md#remembering-expired-rows) measured, and summaries and copies besides. An expiry reads its files whole, and makes one more commit.
A write at a time at which rows have expired reads the ledgers of the views and the keys; with a key that has no time, every write does. None of this was timed. One correction in four billion passes for a repeat.

## A table that has forgotten its view

An independent test of the operator's tools found two ways. A dropped table was restored to before its view, or an older copy stood in for it in a backup. Its rows then expired unnumbered, and the view answered without them.
A table that is restored after a drop now always numbers its expiries, a restore tells a stand-in of its views, and a view that its table does not list refuses to be read. Columns that are added to a stand-in, or after a lost definition, are marked, so that no view takes one for a lost column.
Tests: `a_restored_view_refuses_if_its_table_has_gone_back_to_before_it` and `views_stay_right_beside_an_older_copy_that_stands_in_for_their_table`.
