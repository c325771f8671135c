# A resent transaction did not count its own row

**Status:** not a fault of Apiary's; the checker was wrong

**Found by** an independent checker of histories, with seed 9101. It requires that a query within a transaction finds the rows that the transaction has written.

**Reproduced** without faults: commit an `INSERT` under an id, remove its row with `RESTORE` or `DELETE`, and send the transaction again. The `INSERT` is told its old count and is not run. The query then counts 0.

**Why that is right.** The transaction was committed before the removal. Showing the row would show one that no table has, and storing it would apply the id twice. The manual said only that such queries see the first attempt's writes, and now says that they see the tables as they are.
That run's record was not kept, so this is the one way that is known to give its complaint, and not a proof that it was this.

**Test.** `test_a_resend_neither_sees_nor_brings_back_a_row_that_has_been_removed_since`.
