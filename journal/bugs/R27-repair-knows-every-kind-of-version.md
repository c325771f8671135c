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
