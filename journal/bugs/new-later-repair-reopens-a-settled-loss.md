# Any later repair makes `apiary load` ask again about a loss that was made good

**Status:** fixed. Found by an independent test of the loader.

A regression of c8c7effd. It takes two losses in one table, so it is rare.

**Steps.**

1. `CREATE TABLE t (ts TIMESTAMP, sensor TEXT, v INT) WITH (time_column = 'ts')`. Load `a.csv`, 24 hours of sensor a, and insert a row of 2020.
2. Remove the data file of `a.csv`, and repair. Load `a.csv`, which sends its rows again, and `b.csv`, a new file with the same hours of sensor b.
3. `UPDATE t SET v = v + 1000 WHERE sensor = 'b'`.
4. Insert a row of 2019 and then one of 2018. Remove the data file of the first, and repair.
5. Load both files again.

The load fails: "t lacks 24 rows that it had from this file, of times for which a repair has lost 24 rows". No row of `b.csv` was ever lost; it was first loaded after that loss.
The numbers agree, so the advised `--lost-rows send` looks right, and leaves 48 rows of sensor b. Without the second loss, or on 85effb34, the load succeeds and there are 24.

**Promise.** `cli.md`: a load asks only until the loss is settled.

**Cause.** `make_good` in `cli/load_lost.rs` takes up every old loss again after any repair, in case that lost the version of a resend. It does so also if the repair lost no version, and for files that never sent anything again.

**Fix.** The bookmark of a settled loss says between which versions its rows were sent again. It is taken up again only if a repair has given up one of those.

**Test.** `a_later_repair_reopens_no_loss_that_was_made_good`. It costs a load one more read, on a table that has lost a data file.
