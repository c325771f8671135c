# Generated queries, and fuzzing

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

Three commands look for wrong answers and for crashes: `answers` and `fuzz` of [the lab](../../docs/internals/lab.md), and `apiary-sqllogictest`. They know a
node only as a program, so `--binary` points them at any build. The test suite runs a little of the first two; run more, with another
`--seed`, after any change to planning, summaries, scans or a parser. The journal lists what they found
[at first](../generated-queries-and-fuzzing.md) and [with Postgres](../two-judges.md).

    cargo build --release
    target/release/apiary-lab answers --seed 100 --farms 16 --tables 32 --nested 10000 --ties 10000
    target/release/apiary-lab answers --farms 0 --tables 2 --nested 0 --ties 0 --many-files --load-rows 150000    # packs
    target/release/apiary-lab fuzz --seed 1000000 --duration 10m

## The judges

The lab starts a real Postgres 18 and a real DuckDB 1.5 (`apiary_lab::peers`), which `cargo xtask tools` installs at pinned versions. Both
run in UTC and compare text by its bytes. Postgres listens only on a Unix socket, runs as `nobody` if the test runs as root, and ends with
the test however that ends. Answers are compared by value, whatever their types. The same two judge each function in
[the verdicts](../../crates/query/tests/engine/verdicts/README.md).

## Answers

`answers` has four generators. Each query is put to two nodes with summaries, without, and (one in five) cut into tasks for the swarm.
The nodes keep every [partial result](partials.md) that they can, and a query that keeps or reads one is also asked without, and a second time.
A query that is refused in one way must be refused in all, and none may get a 500. An [optional rewrite that fails](queries.md#when-a-rewrite-fails)
counts as a difference, although the node then answers without it. Each generator ends with a line of counts:

| count | queries that |
| --- | --- |
| `agreed`, `with_both_peers` | had the judge's answer in every way; and of those, the answer of both Postgres and DuckDB |
| `undecided` | had one answer in every way, but a judge refused them or the two disagreed |
| `refused` | the nodes refused in every way. These and the undecided are listed by reason, with the shortest of each |
| `summaries`, `packs`, `histograms`, `partials`, `spread`, `by_series` | read summaries, packs, histograms or what another query had kept, were cut into stages, or read rows in [series order](series-order.md), according to `EXPLAIN` |
| `differences` | went wrong. They are printed in full, the shortest first, and the command fails |

**Everyday SQL** (`--farms`) goes to the nodes, Postgres and DuckDB as one text. Where the two peers agree to nine digits, the nodes must agree
with them to six, and exactly in all that is not a float. A farm is a table of 21,000 readings that upkeep has summarised, some late rows,
and a dozen events. One farm in eight has 101,000, where pre-evaluation begins. Its readings straddle a change of the clocks in one of 14
zones, or the end of a month. They have stuck sensors, nights of zeros, NaN, infinities, 3.4e38, a straight line and epoch-sized counters.
A typed grammar makes totals, rows, windows of every kind of frame, joins on time and latest readings, out of time zones, date and interval
arithmetic, casts, `FILTER` and statistical aggregates.

Only the set-up differs. The peers' time columns are `TIMESTAMPTZ`, which is what Apiary's `TIMESTAMP` columns mean. Postgres is taught
`time_bucket` and the name `DOUBLE`, and DuckDB `date_bin` and seven patterns of `to_char`, so for those the two are not independent.

To cut a finding down, ask about its farm and see all five answers:

    target/release/apiary-lab answers --tables 0 --nested 0 --ties 0 --farms 1 --seed 3 --ask "SELECT avg(air) FROM readings3"

Farms are numbered from `--seed`, so a long run is shared out by giving each process its own range of them. It answers about ten queries
for each second of CPU, counting the peers and the store.

The other three generators use forms that Postgres lacks, and DuckDB alone judges them, to nine digits.

**Time series.** A seed makes a table of one to three series columns of any type, with measures from `TINYINT` to `DECIMAL(24, 4)`,
text and booleans. It has NULLs, NaN, infinities, negative zeros, sums that overflow, equal and NULL times, stray years, and
series that move or fall silent. Its rows are minutes or months apart, around changes of the clocks in six zones, a leap day, or
the start of 1970. Between four rounds of questions it gets late rows, two `DELETE`s and a new column, and real upkeep compacts it.
One question in six is in [the SQL of time series](../../docs/time-series.md), which DuckDB is asked in plain SQL where it lacks that.
Each shape of question comes twice with other constants, and some come again after a write and in the next round.

**Nested queries** are joins, set operations, windows, subqueries and recursion, in any order, over small tables of many files.

**Queries with ties** (`--ties`) nest the same operators over four small integers, which change places, repeat each other, and are constant or NULL.
That tempts an optimiser to spare a sort, a limit or a join. The test `queries_full_of_ties_agree_with_duckdb` runs them in one process, where they
get plans that small tables do not get on a node: one to four threads, partitioned and merge joins, batches of seven rows, and many stages.
`APIARY_TEST_QUERIES=FIRST..END` gives it other seeds.

Where the two dialects [differ by design](../../docs/sql.md#deliberate-differences), DuckDB is asked for Apiary's meaning in other words. A report
quotes both texts. `--seed N --tables 1` gives one table the same rows and questions again, though upkeep may cut other files.

## Transactions

In each story two or three connections to two nodes take 60 turns at random: statements, transactions, savepoints, upserts, views, changes of columns, drops, resends and hang-ups.
A real Postgres runs each statement on the rows that its connection should see, and [a model](../../crates/apiary/tests/clients/ideal.py) keeps what each transaction holds.
Every reply must be Postgres's, and after every commit every table must be the model's. A refusal is excused only if another client has committed to a table that the transaction has written.
Only a `COMMIT` whose client hangs up runs beside other statements; the [history checker](history-checker.md) has real races. CI plays 60 stories.

## DataFusion's own tests

`apiary-sqllogictest` runs DataFusion's sqllogictest files, which are not part of this project. Run it after upgrading DataFusion, on a
checkout of the same release with its `testing` submodule. It takes about a quarter of an hour on a busy machine.

    target/release/apiary-sqllogictest path/to/datafusion/datafusion/sqllogictest [--only window] [--show deliberate]

A plain DataFusion in the same process runs each statement that is not a query. The tables that a query names are copied to the nodes,
as one file for a node that works alone and as three for the swarm. A `WITH` clause gives them their names and types again. Each query
that does not get the file's answer in both ways is given a cause, and the command fails if one has none.

| cause | how it is found |
| --- | --- |
| `set-up` | A plain DataFusion does as the node does, once it too lacks the file's settings, the runner's own functions and tables, or a file of data. |
| `order` | The rows are the same and no order was asked for; or a plain DataFusion's answer changes when the tables' rows are shuffled. |
| `deliberate` | Postgres, DuckDB or both give the node's answer. |
| `refused`, `known` | By reading. [causes.txt](../../crates/sqllogictest/causes.txt) has patterns for each. |
| `not run` | It is an `EXPLAIN` or a `SHOW`, a test of Spark's functions, or its table is too large to copy. |

An expected error is met by any refusal, whatever its words.

## Fuzzing

A case is a number, from which something well formed is made and then damaged. `--seed N --cases 1` replays one. Whatever it is
sent, the node must answer, never with a 500 (but for the few mistakes of type that DataFusion calls internal errors), stay within its `--memory`, and stop working when its client hangs up.

| `--target` | what is damaged | what else must hold |
| --- | --- | --- |
| `rows` | NDJSON, CSV, Arrow and Parquet, inside or outside gzip and zstd | the table gains just the rows acknowledged, and can be read |
| `lines` | line protocol | a refusal adds no row |
| `http` | methods, paths, parameters, headers, framing | |
| `postgres` | messages, their lengths, and parameters in text and binary | no internal error, and no panic but those of the decoder, which are answered |
| `sql` | statements; every function is also called with absurd arguments | |
| `cache` | the files on a node's disk | the answer is the same |

Objects in the bucket are fuzzed by [the simulation](simulation.md#the-vandal).
