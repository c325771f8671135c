# K11: a repair gave up objects that the store had only mislaid

**Status:** fixed

**How it showed.** MinIO with drives away said that acknowledged objects were missing. `apiary repair` gave up their rows, which stayed lost when the drives came back.

**Cause.** The new ledger knew nothing of them, so to a check they were litter, and the collector deleted them.

**Fix.** A repair that loses something writes a record, which the table's state names (`repair/given_up.rs`). The record has the lost versions and files, and a hash of each file that the repair did see,
because the names of a lost version's files are unknown. The collector spares every older object that is not accounted for. A check reports those that can be read again, and a repair takes them back (`repair/take_back.rs`).

Clients are told to send lost rows again, some under new keys, so keys cannot say what would be doubled. Rows are compared instead: by key if the table has one, and otherwise each equal row in a file written since cancels one.

**Options that were not built.** Replaying the old ledger once it is whole gives the true old state, but the difference from the repaired one runs through compactions whose inputs have since been collected.
Keeping the record in the state would put a hash of every file in every checkpoint.

**What is left.** If the store let a mislaid object be replaced, its bytes are gone. A returning row that equals an old row by right is left out, and counted in the report, if that old row has been compacted since.
An upload that landed during the first repair is kept until the loss is made good or the table is dropped.

**Test.** `crates/table/tests/ledger/returns.rs`, and `a_second_repair_takes_back_what_the_store_had_only_mislaid` with real nodes. MinIO itself was not run again.

**Cost.** Nothing for a table that no repair has lost anything of. Otherwise two GETs in a round of collection that meets objects from before the repair.

**Review.** An independent review took away a file of an upsert. The repair went back to the files that the upsert had replaced, as it does for a compaction, and called that an undone DELETE.
The new rows were lost without a word, and no record waited for the file. Such a change is now reported as lost, and the record keeps its files and awaits the missing ones.
Calling the file simply lost was not chosen: it is mostly a copy of rows that the replaced files still have. On a running swarm those files are soon compacted,
so the change is then applied row by row (`repair/old_rows.rs`). Test: `an_upsert_that_is_given_up_is_reported_and_comes_back_whole`.

Still left: a sound upsert of rows from a lost version is left out whole, and reported, until that version returns.

Rows that were sent again and then updated came back beside their new values, and deleted ones came back too. We had held that nothing shows the two to be one row, but the history does: the update's inputs have the row, and its outputs do not.
A repair now counts such rows as sent again (`rows_that_were_sent_again_and_then_changed_do_not_come_back`). Once the change has left the history, the old row is nowhere. Keeping it longer would keep deleted rows
past the `history`, for ever if the loss is real, and a list of their hashes would grow with each `DELETE`. So that case stays, with a test that is expected to fail.

It also lost the version of an `ADD COLUMN`, and added the column again with another type. No later repair could read the files in between. A repair now takes such columns from the newest files,
and sets aside a returning file that no longer fits.
