# A second opinion on every answer, and fuzzing

Summaries had been compared only with our own raw scan, on one table, and the swarm only with DataFusion. Both judges share
most of their code with what they judge. [docs/internals/testing-answers.md](mechanisms/testing-answers.md) says what was built instead.

## Choices

**Real processes, not the engine in a test.** The older test compacts by hand into a few small files. Here upkeep chooses the files,
so they come in shapes that nobody planned, and the same command can question any build. The price is that a seed fixes rows and
questions but not the files. The worst bug below showed in one run of a table and not in the next, and was found by reading.

**One text with two halves where the dialects differ**, not a translator. Each difference is then a line in the generator, and a
row in [docs/sql.md](../docs/sql.md#deliberate-differences). DuckDB also makes the rows, from formulas, which is shorter than building them.

**Mutation without coverage.** libFuzzer needs a nightly compiler and a second, instrumented build of DataFusion, an hour of CPU.
Damaging well-formed input and sending it to a real node also tests what coverage cannot see: memory, the child process
for Parquet, and whether a refusal left rows behind. It will miss what lies behind several unlikely conditions at once.

## What was found

| by | what | cause | fix |
| --- | --- | --- | --- |
| time series: 2 of 3,200 | **Whole weeks missing from an answer** | Parquet's statistics are looked up by a column's *position*. A rollup is scanned with only some of its columns, so its time was pruned by the statistics of its first dimension. With a string or an `INT` there, nothing was pruned. With one that is all NULL, such as a column just added, everything was. | Prune by the file's own schema. |
| time series: 12 of 3,200, in the next run | 500 for a filter on an added column | That fix. DataFusion also takes positions from the filter, and an older file is too narrow for them. | Our own statistics of row groups, by name. |
| time series: 5 of 3,200 | `count(DISTINCT x)` one too high | DataFusion counts -0.0 apart from 0.0, though only there. | `dialect/workarounds/zeros.rs` |
| nested: 9 of 700 | A correlated `(SELECT max(x) ... HAVING count(*) < 3)` is not NULL when it should be | DataFusion's decorrelation | `unknowns.rs` |
| nested: 1 of 700 | `NOT (k IN (1, 2, 3, NULL) AND k NOT IN (2, 9))` loses rows | DataFusion merges lists as sets of constants | `unknowns.rs` |
| fuzzing SQL | `lpad` and `rpad` panic on a negative length, and `array_resize` answers 500 | It is read as unsigned. | It is raised to zero. |
| reading, while writing the fuzzer | A ticket damaged before it was sealed would have crashed every carrier in turn | Arrow's reader trusts lengths. | Such a ticket is refused; a test damages every byte. |
| the history checker | A cancelled join kept its threads for minutes | A join yields only between batches. | `dialect/limits/tripwire.rs` |

Two differences were DuckDB's mistakes. It takes `date_trunc('hour', ts) = '... 00:17'` for false where `ts` is NULL, and does not
with its rewriter off. And once, after a `DELETE`, an `ORDER BY ... LIMIT` gave it a row three weeks outside the `WHERE`; I suspect
its late materialisation, which is now off too, but did not reproduce that.

Wrong guesses: I expected the summary planner's reasoning about time zones to give way, and it never did; and I took the first
bug for a race, because the same rows gave the right answer when loaded again.

Not fixed: a list given to `list_sum` or `LIKE` where it does not belong is answered 500, not 400. DataFusion refuses about one
generated query in a hundred over a clash of its own names, nearly all with `unnest` or with two groups that differ only in a zone.

## What was run

On a machine with a load of 100 to 300 on 32 cores, while planning and scans were being changed, so on several builds. These
are the runs after the last fix above. Each query was asked in two or three ways.

| `apiary-lab answers` | build | agreed | from summaries | refused | wrong |
| --- | --- | --- | --- | --- | --- |
| the suite's own: 8 tables, 2,000 nested | df3cda9 | 5,158 | 1,184 | 42 | 0 |
| `--seed 500 --tables 6 --questions 300 --nested 600 --load-rows 35000` | 0373bce | 2,391 | 743 | 9 | 0 |
| `--seed 600 --tables 6 --questions 300 --nested 0 --load-rows 35000` | about fbadcbb | 1,798 | 757 | 2 | 0 |
| `--seed 200 --tables 3 --questions 240 --nested 0 --many-files --load-rows 150000` | df3cda9 | 708 | 302, 181 of them packed | 1 | 0, but 11 failed |

Ten of those eleven were tasks too large for the run's node of 128 MiB, so that mode no longer forces queries through the swarm. The
other was a window over 570,000 wide rows whose answer broke off. I take that for the node's memory too, but its log was gone. It has since been [reproduced](bugs/new-a-window-by-series-breaks-off.md).

Fuzzing found nothing more in 63,391 cases on the last two builds: 8,654 bodies of rows, 8,227 of lines, 12,257 requests, 17,337
Postgres conversations, 16,477 statements and 439 damaged caches. From 8% (rows) to 38% (requests) were accepted. A last run found what is
still open: **one slow call of a function cannot be cancelled.** `regexp_instr` of a text and a pattern of 200 kB each was still running half a minute
after its client had gone. An earlier finding of the same kind blamed an endless join, which alone does not do it again.

## What reading found that generating had not

A reviewer read the engine and then tried about a hundred statements by hand beside DuckDB. The generators write none of these forms.

| symptom | cause | cure |
| --- | --- | --- |
| `CAST(price AS INT) = 1` misses 1.25; so do `TRY_CAST`, and a wall-clock time `AT TIME ZONE` | DataFusion moves the cast to the constant, whatever it loses. | `dialect/workarounds/casts.rs` |
| `INSERT ... SELECT x * 2 FROM (VALUES (1.5))` stores 2 in an `INT` | Every `VALUES` in an `INSERT` is given the table's columns. | `dialect/workarounds/values.rs` |
| `k IN (...) AND NOT (k IN (3, NULL))` keeps rows | The guard against merging lists knew only two bare lists side by side, and not `DELETE`'s subqueries. | `dialect/workarounds/unknowns.rs` |
| `x IN (0, ...)`, `nullif(x, 0)`, `CASE x` and windows miss -0.0 | They go by bits, as `count(DISTINCT x)` did. | `dialect/workarounds/zeros.rs` |
| `ORDER BY x, id` puts every -0.0 before every 0.0, whatever its `id` | We had left sorts to go by bits, so that a scan could stop early on a bare column. That is harmless only in the last key. The others now have zero added, and the scan sees through that. | `dialect/workarounds/zeros.rs`, `scan/leaders.rs` |
| `count(DISTINCT float)` had stopped spilling | The first cure for -0.0 hid it from the rule that makes it a grouping, and its test had been moved to the frugal plan. | The cure now comes after that rule, and the test is back. |
| `NOT EXISTS` on a key with many copies goes on after its client has left | It visits every pair, emits nothing, and had no condition in which to lay the wire that stops a join. This may be the endless join above. | `dialect/limits/tripwire.rs` |

Such a join can now be stopped, but still takes time by the pairs of equal keys.
