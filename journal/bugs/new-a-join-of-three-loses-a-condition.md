# New: a join of three tables loses a condition

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504. `a JOIN b ON a.id < b.id JOIN c ON a.k = c.k AND a.i + b.i = c.h` had 19,857 rows for 355.
A `DELETE` with such a subquery took 60 rows for 43.

**Cause.** DataFusion puts inner joins in a new order, and gives each the keys that suit it. A key that is of two tables may suit none, and is then dropped.

**Fix.** A join with such a key keeps its place (`dialect/workarounds/null_keys.rs`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`, and `no_part_of_a_condition_is_lost_as_it_is_planned` in `deletes.rs`.

**Cost.** Such a join is not reordered. Not measured.

**Review.** An independent review read the rule of DataFusion, and put 28 joins to DuckDB and Postgres, with keys of two tables in `ON`, in `WHERE`, under `OR` and in outer joins. None was wrong.
