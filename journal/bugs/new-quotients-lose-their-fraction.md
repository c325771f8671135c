# New: `extract(minute FROM ts) / 60` and `sum(ticks) / count(*)` lose their fraction

**Status:** fixed

**How it showed.** Expressions were put to Postgres, DuckDB and Apiary. `extract(minute FROM ts) / 60` was 0 at half past, where both peers have 0.5.
The sum of a `BIGINT` column, or of counts, was divided in the same way, and so were `round(n)` and `factorial(n)`.

**Cause.** Apiary divides integers as Postgres does, but to Postgres these are `numeric` or doubles. DuckDB keeps the fraction of every quotient.

**Fix.** Each side of a quotient of integers is followed back through the statement, to find what Postgres would take it for. If that is no integer,
the division is in doubles (`dialect/workarounds/quotients.rs`). The values keep their own types.

**Test.** The last lines of `crates/query/tests/engine/verdicts/numbers.txt`, and the statement that opens that module.

**Cost.** A query that relied on the old answer changes: for blocks of six hours write `floor(extract(hour FROM ts) / 6)`, as in the peers.

**Review.** An independent review put some 60 such quotients to both peers, and found no difference where they agree. It found one more cost: the quotient is no longer
taken where an integer is needed, as in `make_date(2026, (extract(month FROM ts) - 1) / 3 * 3 + 1, 1)` or the index of an array. DuckDB refuses those too. Write `extract(...)::int / 3`.
