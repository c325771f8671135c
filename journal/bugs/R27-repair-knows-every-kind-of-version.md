# R27: a repair doubles or loses rows beside a change of columns, a RESTORE or an expiry

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** One lost version and a later rename turned 600 rows into 1,100. A lost `DELETE` that a `RESTORE` had undone doubled the table. A lost expiry left its rows in the table and in the view's figures.
A lost widening gave 30 for 30.75. A file that came back after a rename was called unreadable. `apiary check` passed each time.

**Cause.** The replay was written when versions only appended and rewrote. It told later kinds apart by comparing operation names, applied the head hint's definition at the hole though it came from much later, and read every file with the present columns.

**Fix.**

- `check/effect.rs` gives each version a `Kind`, by matches without a default. A new operation or change does not compile until it has one.
- A create, a drop, a change of columns and a `RESTORE` account for every file, so the replay begins afresh there. A `RESTORE` now lists the files that it kept, in its `commitInfo`, which earlier releases ignore.
- After a loss the definition is unknown until the next version or hint that has one (`check/past_a_loss.rs`). That shows whether the earlier files have other columns or are of another table.
- `recovery/columns.rs` notes what each file was written for, and converts it by the columns' numbers. That serves a lost change, a lost copy whose original is there, and a file that returns.
- If rows may have moved between a table and its figures unseen, the view refuses to be read until the loss is made good or accepted (`materialized/doubt.rs`).

**Options that were not built.** Comparing rows instead of listing a `RESTORE`'s files would set aside a large sound file for one row that rightly equals another. Versions of b51c7532 have no list, so there a copy replaces the file with its checksum, and the `RESTORE` is left out and reported if its inputs are not live.
Where only the newest file tells of other columns, guessing a rename would put old values under a new name after a lost `CREATE OR REPLACE`. So the lost version's own files are adopted instead.
A lost expiry could be redone exactly if its first step named its files. It matters only until the next checkpoint, so the view refuses instead.

**What is left.** What a lost version did is still unknown, so a `DELETE` there is undone, and an upsert of its rows is left out until it returns. The report names both. [`--adopt-files` after a lost `UPDATE`](new-adopting-a-lost-update.md) is separate.

**Test.** `crates/query/tests/engine/repairs.rs` builds histories of every kind of change, loses each object, repairs, brings it back and repairs again.

**Cost.** A `RESTORE`'s version is 70 bytes longer for each file that it keeps. A repair converts a file each time that it reads it, which is at least three times, and the table is out of use for two of them.

## Later finds

The first two were known issues, and an independent test of the operator's tools found the others. The seeded test now also empties, cuts, flips and garbles each object.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A second repair brought back a row that had been sent again and changed. | Only the history showed the change. | While a loss is on record, whoever gives up history first notes hashes of the rows that it removed (`repair/removed.rs`). Past 200,000 the report says that it cannot know. | `rows_that_were_sent_again_and_changed_before_the_history_do_not_come_back` |
| A view was missing after a second repair. | No loss was recorded for a name without a definition. | It is, and a returning definition takes the place of its stand-in. | `a_definition_comes_back_with_its_version_unless_it_has_been_replaced_since` |
| A lost `DROP PRIMARY KEY` cost a sound row. | The key was trusted across the loss. | Two later rows with one key show that it was dropped. Otherwise a lost `DELETE` looks the same, so the earlier row's file is set aside, and the plan says so. | `no_row_vanishes_with_the_version_that_dropped_the_primary_key` |
| A renamed column was NULL in an original that stood in for its copy. | Files after a lost version were taken to have the next known columns, even those of the rename. | They are not. | `an_original_is_converted_though_a_version_before_it_is_lost_too` |

Until a loss is made good or its note is full, the collector reads each version that it trims, and the files from which those removed rows.

## What an independent test of those fixes found

The tests are in `repairs.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| A repair dropped a primary key that nobody had dropped. | The `DELETE` between two rows of one key was sound, but had been left out. | A file that such a change may have read is no evidence. |
| A returning version shortened the retention, or failed to lengthen it. | A change and its reversal look like none, and an expiry looks like one. | It never shortens `retention`, `history` or `key_retention`, and lengthens them unless the options have changed. |
| Rows expired without their view. | The versions that told the table of it were lost. | A repair that is unsure of a definition looks at every other name for views. That is a request or more for each, twice. |
| `--adopt-files` doubled updated rows, or kept neither form. | Marks were not followed through replaced files or inherited by copies, and any older file passed for the old rows. | They are, and the replaced file is compared with the table. If an update is set aside, its copies give way to their originals. |
| A second repair doubled the rows of an adopted merge. | Compactions were not redone. | The inputs of an adopted merge count as adopted. |

[Losses of several objects](new-a-repair-after-several-losses.md) has the rest.
