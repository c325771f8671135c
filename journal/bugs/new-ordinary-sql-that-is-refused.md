# New: some ordinary SQL is refused

**Status:** not reached

**How it showed.** Independent reviews met these, which Postgres and DuckDB both answer. Each gets 400, and none is answered wrongly.

| Refused | Meanwhile |
| --- | --- |
| `x IN ((SELECT 1), 2)` | Put a plain value first. |
| `sign(x)` | Write `signum(x)`, which gives a double. |
| `lag(x, 1, y)`, with a column as the default | Write `coalesce(lag(x) OVER ..., y)`, if `x` is never NULL. |
| `SELECT *, id` | [Name the second `id`](new-columns-of-one-name-are-refused.md) with `AS`. |
| `FROM generate_series(1::int, 3)` | Cast to `BIGINT`. |
| `INSERT ... VALUES (DEFAULT)` | Write `NULL`, or leave the column out. |
| `unnest` beside `GROUP BY` and `v + 1 AS v` | [Choose a new name](new-queries-refused-by-their-own-plan.md). |

**Cause.** The parser takes a list that opens with a subquery for that subquery alone. The rest are limits of DataFusion's planner and functions.

**Fix.** None was tried.

**Test.** In `crates/query/tests/engine/differences.rs`, the six tests of `refused!` and `a_column_can_be_listed_beside_a_star` are expected to fail.

**Cost.** None, since nothing changed.
