# Ordinary queries are refused because two columns would have one name

**Status:** partly fixed

**How it showed.** An independent review got "Projections require unique expression names" for `SELECT ts, ts::date`, for
`SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b)`, and for `big IN (SELECT n FROM u WHERE n = t.k)` where `n` is an `INT` and `big` a `BIGINT`.

**Cause.** DataFusion names a cast after what is cast and a subquery after its column, and allows no name twice. In the third, it casts `n` itself, and
then puts `n` beside that cast for the correlation.

**Fix.** All but one of such columns are named for their positions, as `column 2`. The cast in a correlated `IN` is given a name. `SELECT *, id` and
`SELECT t.ts, ts::date` are still refused, since the text alone does not show that the names are equal.

**Test.** Three lines of `crates/query/tests/engine/verdicts/clauses.txt`. `a_column_can_be_listed_beside_a_star` in `tests/engine/differences.rs` is
expected to fail.

**Cost.** None that we know of.

**Meanwhile.** Give one of the two a name with `AS`, as the error says.
