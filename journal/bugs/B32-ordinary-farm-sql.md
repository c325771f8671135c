# B32: moving aggregates, `corr`, local dates, `to_char`, `^` and `WITH ROLLUP` are wrong

**Status:** fixed

**How it showed.** Thirteen ordinary statements gave wrong answers, and four failed.

**Cause.** Many, all in DataFusion. Each module of `crates/dialect/src` opens with its own.

**Fix.** They were mended in the work that had not landed. Of the 18 statements of the scenario, 17 give what it expects. The other counts rows with
`CAST(ts AS TIMESTAMP(0)) >= (SELECT max(ts) ...)` for times that end in .5 s, and expects 0, as if the cast cut the fraction off. Postgres and DuckDB
both round it up, which we checked, so Apiary's 1 is right. We left the scenario as it is, and it still reports that line.

**Test.** `crates/query/tests/engine/verdicts/aggregates.txt`, `windows.txt` and `time.txt`, and the examples that open those modules.

**Cost.** We did not time them again.
