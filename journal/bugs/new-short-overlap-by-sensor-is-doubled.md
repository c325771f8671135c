# Exports that are sorted by sensor double an overlap of under 16 readings each

**Status:** fixed. Found by an independent test of the loader.

In plain use. e7b318ea had fixed it, and e70dd2f7 brought it back; 85effb34 has it too.

**Steps.**

1. `CREATE TABLE t (ts TIMESTAMP, s TEXT, v INT)`.
2. Load `export.csv`: hours 0 to 167 of sensors 0, 1 and 2, sorted by sensor, with readings that all differ.
3. `UPDATE t SET v = v + 1 WHERE s = '1'`.
4. Load `export.csv` with hours 156 to 335 of the same sensors.

It succeeds without a word, and 36 readings are there twice, 24 of them exactly. Without step 3, or with an overlap of 24 hours, it is refused.
It also shows with no `UPDATE`, if `s` is an `INT` and the table has a fourth sensor's rows of those times. The known issue of numbered sensors speaks only of idle ones; these all differ.

**Promise.** `cli.md`: a file is refused "if the table has a stretch of its rows with four different readings and few that differ". Here it has two or three stretches of twelve.

**Cause.** `is_plain` in `load_record/overlap.rs` now wants a stretch of 16, or eight stored rows for each rival. It ignores that the file has the last row of the earlier one of its name, as long as the table has that row too.
Such a seam at the end of a stretch of four different readings is no chance match.

With `INT` sensors in order of time, an overlap of 24 hours is doubled too if the second export adds four sensors. No build has refused that. The seam would show it as well.

**Fix.** Any seam now puts a file in doubt. Under another name, each sensor is judged by itself, and columns of whole numbers may name sensors (`load_record/sensors.rs`). See [the rules for overlaps](../rows-in-doubt.md).

**Test.** `test_a_short_overlap_beside_other_sensors_and_corrections`, in 16 forms.
