# New: an outer join with a random condition reads each key only once

**Status:** fixed

**How it showed.** On c3ca109, with a summarised table `w`. `SELECT count(*) FROM b LEFT JOIN w ON b.k = w.k AND random() < 0.0005 WHERE w.k IS NULL` was 200. Postgres and DuckDB gave 0 or 1.

**Cause.** A join that asks only whether a match exists reads the distinct keys from rollups. With a random condition, every copy of a key is another chance.

**Fix.** Such a join reads its rows (`optimizer/summaries/existence.rs`).

**Test.** `a_random_condition_of_a_join_is_drawn_for_each_row_and_not_for_each_key`.

**Cost.** That query reads raw rows.
