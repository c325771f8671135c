# `RETURNING` gave a neighbour's values beside `JOIN ... USING`

**Status:** fixed

**Found by** an independent test of writes.

**How it showed.** `DELETE FROM t USING a JOIN b USING (site) WHERE site = 7 RETURNING height, owner` gave the site and the height. With `RETURNING *` the worker panicked.

**Cause.** The condition and the `RETURNING` are planned as two queries of the same tables, and matched by position. A join got a merged column in front only if its query had a `*` or named that column bare, so the two differed in width.

**Fix.** In a write, such a join always gets its merged column.
At first it did in any query with a second table, and an independent test showed that `SELECT site ... GROUP BY sensors.site` was then refused.

**Test.** `returning_has_the_right_columns_of_a_join_that_merges_some`. **Cost.** None.
