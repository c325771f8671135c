# R11: a write that was applied is told "not applied" when it is sent again

**Status:** fixed, within the limits below

**How it showed.** Independent tests of writes, clients and histories sent committed writes again under their ids, and got:

| resend | answer |
| --- | --- |
| a transaction on two tables, whose first attempt landed just before its `COMMIT` | 23505 for its own rows, or 40001 |
| a `COPY`, after a column was renamed | 42703 |
| a transaction that catches 23505 with a savepoint | 55000, "different content" |
| a batch with a NULL, after that column became a primary key | 400 |

**Cause.** Each door asked the id after some of its failures only. A transaction also ran its statements again and guessed that any refusal was due to its first attempt, so a program could take another branch than it had the first time.

**Fix.** A transaction asks before its first write, and again before any error that says "not applied": in `write/hold.rs` for statements and `COPY` alike, and in `Transaction::unless_committed` for reads and the `COMMIT`. A write to a committed table is not run at all.
It gets the reply of the first attempt, from a transcript in the slot of the id: counts, returned rows, refusals, and the columns that a `COPY` meant. `Tables::once` asks before it passes on a call to try again, and the rows endpoint before any refusal.

Keeping the errors alone would not do. "`UPDATE`, and `INSERT` if that changed nothing" takes another branch by a count.
At first every error was kept. The history checker (5 nodes, seed 5011) then had an outage fail a statement within a savepoint, and 117 resends were told of that outage again. Only refusals are kept now; `an_outage_that_the_first_attempt_got_over_does_not_fail_the_second` shows it.
An independent attempt to break the fix found two more: a `RETURNING` whose rows were not kept got 40003 for ever, and a table that the transaction creates and drops could not be read. The first is now run and its writes discarded, and writes to the second are always run (`each_attempt_has_its_scratch_table_and_more_returned_rows_than_are_kept`).

Later an independent test of resends killed a first attempt in its `COMMIT`, let a second commit, and was given the first one's `RETURNING` rows in a third. The slot had only the first transcript.
An attempt whose replies differ now stores its own, and its commit records which (`idempotency/transcripts.rs`). Reading that code showed the reverse too: an attempt that another overtook was confirmed in counts that never came true. It now gets 40003.
A `RETURNING` that can no longer be described takes its columns from the transcript, and rows that are too many to keep no longer push out the counts. `interrupted.rs` in `query/tests/engine` has the tests.

**Replies of any size.** A `RETURNING` beyond 256 KiB was run again and gave other rows, and counts beyond 2 MiB were 0. Each 256 KiB of replies is now a page in an object of its own (`transaction/pages.rs`), which the transcript names.
A page is stored before the next write runs, since a batch that fails is sent again row by row. Raising the limits would have been simpler, but a backup holds a day's slots in memory. It takes the newest 32 MiB of pages, and a resend whose page is missing is told that it has been committed.
Tests: `a_resend_is_told_returned_rows_of_any_size`, which was expected to fail, and `a_resend_finds_each_reply_in_its_page_or_is_told_that_it_is_lost`. It costs one request for each page.

**Drivers that ask for types.** asyncpg has a statement described before it binds it, and got 42703 there after a rename. A description that is refused is now tried on the tables as the committed attempt left them.
Using those first would also keep the types of a widened column. But the driver keeps the description for later writes, and would send 0 for 0.25. Test: `test_a_driver_that_asks_for_types_is_told_those_of_the_first_attempt`.

That was tried, with such a statement stale under any other id. An independent test showed that a program which is run again from its start then never gets past its old batches, since no driver prepares again within a transaction (`test_a_program_is_run_again_from_its_start_after_a_new_column`).
So it was undone, and then [done again with a narrower rule](new-resend-with-returning-fails-after-add-column.md).

**Limits.** A program can get 55000 if it went on without a statement that met an outage, or without a `COPY` whose data could not be decoded. b51c7532 kept no transcript, and a transaction that is given its id after its writes keeps no pages.

**Test.** `resending.py` in `tests/clients`; `a_batch_is_known_again_though_it_would_break_a_key_that_was_added_since` in `tests/writes`.

**Cost.** One more request for a transaction that has an id, one more for a later attempt that runs, and a read of the ledger before a write with an id or a key is turned down.
