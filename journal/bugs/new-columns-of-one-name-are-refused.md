# Ordinary queries are refused because two columns would have one name

**Status:** fixed

**How it showed.** An independent review got "Projections require unique expression names" for `SELECT ts, ts::date`, for
`SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b)`, and for `big IN (SELECT n FROM u WHERE n = t.k)` where `n` is an `INT` and `big` a `BIGINT`.
Other engines' suites then showed `SELECT *, id`, `SELECT a AS x, b AS x`, `SELECT ts::date ... ORDER BY ts`, `sum(x)` beside `sum(x::int)`, and
`sum(k) AS k ... ORDER BY sum(k)`. It was the cause of every refusal in our sample of SQLite's suite.

**Cause.** DataFusion finds a column by its name, and allows no name twice. It names a cast after what is cast and a subquery after its column, and
leaves brackets out. In the third, it casts `n` itself, and then puts `n` beside that cast for the correlation.

**Fix.** Where the text shows that formulas have one name, all but one are named for their positions, as `column 2`. The cast in a correlated `IN` is given a
name. A statement whose names still clash is planned again (`dialect/workarounds/name_clashes/`): each `*` is written out, repeats go by other names until the
answer is made, and then casts and brackets are put into the names. So the answer to `SELECT *, id` has two columns `id`, as that of a join can have.

**Test.** `crates/query/tests/engine/verdicts/names.txt`, three lines of `clauses.txt`, and `a_column_keeps_its_name_however_often_it_is_listed` in
`tests/engine/ordinary.rs`.

**Cost.** Every statement's syntax tree is copied once more. One with a clash is planned up to three times, and each `FROM` in it once more, 64 at most.

**Review.** An independent review put some 90 such statements to Postgres and DuckDB too, on one node and spread over two. It read repeated names as JSON, CSV and Arrow, by
psycopg, asyncpg and pandas, and stored them by `INSERT ... SELECT`. No column was lost or swapped; Polars refuses such a table. It found
[one wrong answer](new-a-repeated-name-hides-no-outer-column.md), which is fixed.
