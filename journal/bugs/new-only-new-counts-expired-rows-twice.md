# `--only-new` adds expired rows again, and a materialized view counts them twice

**Status:** fixed. Found by an independent test of the loader.

A regression of e70dd2f7, in plain use. With e7b318ea the count was right, and 85effb34 refused the file.

**Steps.**

1. `CREATE TABLE t (ts TIMESTAMP, id INT, v INT) WITH (time_column = 'ts')`, and `CREATE MATERIALIZED VIEW m AS SELECT count(*) AS c, sum(v) AS s FROM t`.
2. Load `t.csv` with hours 0 to 99, each with `v = 1`. Let them expire: set a `retention` of a second, wait, and set it to ten years.
3. Insert one row with `v = 0`, so that the table is not empty. Load `t.csv` with hours 0 to 199.
4. Load `t.csv` with hours 50 to 299. It is refused, and advises `--only-new`. Give that.

The load succeeds, and the view's sum is 350 for 300 readings. Figures cannot be mended. If nothing expires, it is 300.
Any rolling export that reaches further back than the retention meets this.

The load does print that it is "adding 50 rows", and that any "changed or deleted" come back. But it does not ask, the refusal that advised the flag gave no warning, and neither it nor the manual speaks of expiry.
A corrected row is doubled in the same way: load minutes 0 to 199, `UPDATE` minute 150, and load minutes 100 to 299 under the same name with `--only-new`. There are then 301 rows. The manual allows that, but 85effb34 refused it.

**Promise.** A materialized view answers as its query would if nothing had expired. The refusal says that `--only-new` adds "only the others".

**Cause.** `past_overlap` in `cli/load_overlap.rs` refuses doubtful rows only if the earlier file's last row is itself missing. The oldest rows expire first, so it is not.
Refusing doubtful rows whenever the table has had an expiry would mend the view, and still add a new sensor or a backfill elsewhere.

**Fix.** `cli/load_only_new.rs` asks the table's history, as [the rules for overlaps](../rows-in-doubt.md) explain. A corrected row is left out. An expired or deleted one stops the load until `--lost-rows` settles it.
A table whose rows have all expired into a view no longer counts as empty, which had let a rolled log pass unexamined.

**Tests.** `test_expired_rows_count_once_in_a_view` and the three `test_only_new_*` in `overlaps.py`.
