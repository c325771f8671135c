# R29: a materialized view loses or doubles expired rows

**Status:** partly fixed: a keyed row that is sent again after it has expired still counts twice

Independent tests of histories and of the operator's tools found the first three. The last two were in the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| A new view lost the rows of an expiry that was under way. | Only its maker ended that attempt, after the commit, and it had died. The resent statement was answered from the ledger. | A view records that this was done. Whoever acknowledges or reads one without that record does it first. |
| A restored view had missed its first expiry, and answered. | A view with no figures passed every check. | The same record has the number that the attempts had reached. `RESTORE` also tells the table of the view. |
| A restored view took another expiry's figures for the one that it had missed. | A table that was made anew used its numbers again. | It skips a random count of up to 2^40, and a view remembers every gap. |
| One row for which the query failed kept all the table's rows. | An attempt takes many files at once. | After such a failure each file is tried alone, and the sound ones go. The view itself gives the error. |

`table/src/materialized/joining.rs` has the first three. The tests are `materialized_views::missed_expiries`.

Making a view costs one more commit. A dropped view can now be restored only after its table.

## Left open

A key is forgotten with its row. No cure was built this time: [the earlier study](../materialized-views.md#remembering-expired-rows) stands, and an exact one needs a new kind of object with every expired key.
Refusing all writes into expired time would also refuse honest late rows, which the manual promises to count. Test: `a_key_that_is_sent_again_after_it_has_expired_counts_once`.
