# How a query is spread over nodes

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

A small query runs on the node that took it. A large one is cut into *stages*, each stage runs as *tasks* on whichever nodes claim
them, and the tasks pass rows to each other through the bucket. This page is about the SQL side: the cutting, the exchange, and the
proof that no row was lost or counted twice. The code is in `crates/query/src/distributed`. Who runs which task, and which attempt wins,
is in [jobs.md](../../docs/internals/jobs.md); what one node does with SQL is in [sql.md](../../docs/sql.md).

## What stays on one node

A query is spread if there are other nodes and it has more than five million rows to scan for each of this node's threads, after
pruning. That is about what the trip through the bucket costs. Rows that it would only pass on, as in `SELECT * FROM readings`, do
not count. `EXPLAIN ANALYZE`, a query that reads `information_schema` or a table's history, and one of more than 48 stages are never spread. A cell of a [summary](../../docs/internals/summaries.md) counts as one row. `--spread always` sends every table of two files or more, or with a copy by series,
through many small tasks, for tests; `--spread never` does the opposite.

A query of fewer rows, but over a million, is spread as well if this node would have to fetch more than 64 MiB for it. That is the case for a few series
over months: they are a part of every column chunk, and the chunks are cached by the nodes that scan them. And one of up to four times as many rows stays here
if it reads under 4 MiB for each thread, as when it needs only the columns that name a series. Both go by the footers of a few files.

If those rows are all under a limit, as in `WHERE sensor = 'a' ORDER BY ts DESC LIMIT 100`, the scan may stop at its first row group or its last.
Such a query is tried on its own node for half a second, and spread only if it has no rows by then.

## Stages

DataFusion plans the query for one node's threads. Wherever that plan has threads swap rows, tasks must too, so we put a mark there.
The plan is otherwise left alone. `EXPLAIN` shows the result, here shortened, for hourly moisture by field:

    Stage 0: 16 tasks
      AggregateExec: mode=Partial, gby=[hour, field], aggr=[avg(moisture)]
        Some files to each task
          ScanExec: table=readings, files=500, partitions=4, columns=[ts, field, moisture]
    Stage 1: up to 64 tasks, or on the answering node if its input is small
      SortPreservingMergeExec: [hour, field]
        SortExec: expr=[hour, field], preserve_partitioning=[true]
          AggregateExec: mode=FinalPartitioned, gby=[hour, field], aggr=[avg(moisture)]
            RepartitionExec: partitioning=Hash([hour, field], 4), input_partitions=4
              Shuffle of stage 0
    On the answering node
      SortPreservingMergeExec: [hour, field]
        Runs of stage 1
    Estimate: 4.1 s
      stage 0: card 1.9, processor 0.8, down 0.0, up 0.3, trips 2.0
      stage 1: card 0.0, processor 0.1, down 0.2, up 0.0, trips 0.0
      answer: card 0.0, processor 0.0, down 0.0, up 0.0, trips 0.0

| mark | meaning |
| --- | --- |
| `Some files to each task` | Each task scans the [tiles on its node's card](placement.md), or pieces of files that the node is likely to have cached. |
| `Some days of some series to each task` | The same tiles, each with the late rows of its series and time. |
| `Some stretches of time to each task` | The same with all series, for files without a copy by series, or keys that the copies are not ordered by. |
| `Some series to each task` | Each task has a share of the series for all time. Up to 64 download their own shares of the copies. Without copies, up to four each read every file. |
| `All but the boundaries`, `All but the open groups`, `Boundaries of stage N`, `All but the margins` | How a window deals with [the ends of its stretches](series-order.md#in-the-swarm). |
| `A few stretches at a time` | A join, an aggregate or a sort on time runs on about half a million rows at a time, so that it holds little. One on buckets of time takes up to eight million. |
| `Shuffle of stage N` | Rows with equal keys go to the same task. |
| `All of stage N`, `Runs of stage N` | The reader gets all rows: in no order, or as one sorted run from each task. |
| `In every task` | The small side of a join, or a scalar subquery. A small table is simply read by each task. Anything that could come out differently twice (a limit, `random()`, a sum of floats) is computed once, as a stage. |
| `For each tile`, `Parcels of stage N` | The small side of a join, of which each task fetches [only what its tiles can match](#parcels). |
| `Read twice` | A `WITH` or a subquery that [must have the same rows](#rows-that-are-read-twice) for all its readers. |
| `In the first task only` | A branch of a union that cannot be shared out. |

Filters, projections, aggregates, `DISTINCT`, joins on equal keys, as-of joins that have keys or a small right side, gap filling by series, other inner and one-sided joins, partitioned windows, sorts, top-k,
unions and subqueries run in many tasks. **Any other operator runs in one task**, with the stages below it still spread: `NOT IN`
over nullable columns, a window without `PARTITION BY`, a recursive query, an outer join without equal keys that keeps the rows of
its smaller side, and whatever a later DataFusion adds. The list is the function `need` in `need.rs`.

### What needs no shuffle

A shuffle is left out if the scans below it can be shared by one of its keys (`colocation.rs`). That goes for any aggregate, window or join, and for several on top of each other.

| a key is | the scans are shared by | for example |
| --- | --- | --- |
| the time column | tiles, or stretches of time | a self-join on sensor and time, duplicates |
| a bucket of it that divides a day in UTC, unless that leaves so few totals that shuffling them costs next to nothing | the same | each sensor's minutes, its daily median, `ntile` within its day |
| either of those with a fixed interval added | the same, and one side is read for other times. What its card lacks is fetched. | a join of each reading to that of a day before |
| the series column that the copies are ordered by | whole series | a ranking by an unrounded reading for each sensor |

Two shuffles on top of each other become one if both have a key of at least 128 values. A key may come by way of a small table that is joined on it. Whole series must be downloaded, so rows are shuffled instead if few seem to be left by then: after an aggregate, an equality, a condition on what a window or a join has found, or if `WHERE` names series that have under 50,000 rows a file.

### Parcels

If a key of a join is the series or follows from the time of a large scan, the other side is stored in up to 1,024 buckets by the same (`parcels.rs`). A task runs the join for a few of its tiles at a time,
and fetches only the buckets that those touch. So that side may have hundreds of millions of rows, and no row of the large scan moves. The time may be put in buckets that divide a day, and then shifted.
With a key of time alone, each row is fetched by the 32 tiles of its day.

### Rows that are read twice

A [`WITH` that has one result](../../docs/sql.md), or the outer query of a correlated subquery, is a stage that all its readers share (`held.rs`). If its rows are many they are stored by the hash of one column,
and a join or an aggregate that has this column among its keys needs no other shuffle. The node that answers may run a small one itself, once, unless another stage has already read it.
The query stays on one node if the rounds of a recursion read such rows, or if that is estimated to be twice as quick, as it can be with few uplinks.

## Choosing a plan

The node that takes a query cuts it in each way that could make a difference, and takes the one with the least estimate (`choice.rs`). The job says which that was.

| it tries | if |
| --- | --- |
| [two passes](series-order.md#in-the-swarm) | a window or an as-of join has such a form |
| parcels | a join's smaller side has at most a quarter of the other's rows |
| shifted tiles | a join's key is a time with an interval added |
| a shuffle among 256 tasks | one among 64 would give each over 96 MiB |

It stops at a plan of under six seconds. A stage is taken to last as long as its busiest card, processor, downlink or uplink, and two seconds more for its trips to the store (`estimate.rs`).
The speeds are fixed, at those of the [reference farm](../../docs/sizing.md): 30 MB/s for a card, and 12.5 down and 1.9 up for a site. So the estimate ranks plans, and foretells the wait only on such a farm.

Rows and groups are counted from the ledger's rows, series and times (`counts.rs`). The values of a reading that a window ranks by are counted from its dictionary in the table's largest file.
A condition on a reading is taken to keep every row. `distributed/tests/farm_scans.sql` pins the estimates of 25 scans on 700 boards.

## Tasks

A task uses all of a node's threads, and a node runs two at once. Every node that has tiles of a scan gets a task. Otherwise a scan gets two tasks for each node (one, if more than 32 scan), fewer if they would have under
a million rows, up to six if they still have four million for each thread, and more if they would have over 20 million for each thread, up to 1,024. The number of tasks after a shuffle is settled only
when its size is known, at 16 to 96 MiB each, and they are dealt the 64 hash buckets by size, so that a busy key does not drag others
along. Such a stage has at most 64 tasks, unless its shuffle was [planned for 256](#choosing-a-plan).

A scan of more than 64 tasks is read through a stage of *relays*. Each reads 4 to 32 neighbouring tasks, merges their partial
aggregates or sorted runs, and writes one output. They pass on the boundaries of windows too. So a small shuffle of P producers and C consumers takes at most P + 64 C reads, not P × C.
A task with over 256 KiB of rows in one thread sorts them into buckets itself. Its relay only says where they are, so they are uploaded once.
Relays and the tasks of later stages go to one node at each site in turn, so that all uplinks carry about as much.

Once the rest of a query has no large scan, and so little to read that one node is done before another stage would be (about 54 MiB), no more tasks are run: the node that streams the answer
does the rest. The usual `GROUP BY ... ORDER BY` therefore makes one trip through the bucket. Any node can be that node.

Workers are not sent a plan. They get the statement, its settings, its start time (so `now()` is the same everywhere), a reference to
each table's snapshot, which a node makes up from the manifests that it holds, and an index of only those packs that the plan reads, which points into the snapshot for the names of their files. They run the same optimiser again. A step of planning that runs a part of the query or asks the store is not
repeated: its outcome travels with the job (`optimizer/facts.rs`). So tasks use summaries and every other rewrite, and no rewrite has to know of the swarm.
A node plans once for each task that it runs at the same time, and later tasks of the job reuse those plans. A worker whose operators, files, DataFusion version or hash function differ refuses the task.

What takes long is done only on the node that took the query. The job says which rewrites changed nothing there, and tasks skip those. It also has the *deal*: the number of the task
that reads each tile or piece (`deal.rs`). A task still goes through its scan's list of files, but that is quick, since each file carries the few facts that planning asks of it (`exec/src/scan/entry.rs`).

If a task finds a summary missing or damaged, its job fails, and the query is planned without it and posted again. The second job's id follows
from the first's, so a client that sends, follows or cancels its id on any node reaches the second. It reads the first job's snapshots, and has its `now()`.
Their files are kept for as long as the job can be joined, and [one id has one answer](jobs.md#why-each-promise-holds).

## The exchange

A task writes one object for each 8 MiB of output, however many tasks will read it. Rows are sorted by hash bucket, and stored as
Arrow batches compressed with zstd. Times and readings are first packed as in a [copy by series](series-copies.md), if that halves them. A reader makes one ranged request for each object, up to 32 at a time for each thread. Each batch
has a checksum that covers its key and offset too. An output under 192 KiB, or [less if many nodes would fetch it](jobs.md#the-life-of-a-job), travels inside the task's result, and costs no request.

Beyond what DataFusion's operators reserve, a task holds about 12 MiB for each thread and 24 MiB more for writing, and reads 32 MiB
ahead on each input. Sorts and aggregates spill. A hash join cannot, so a task that runs out of memory is run again alone on its node, and then
with merge joins over sorts that spill (`optimizer/merge_joins.rs`). Its rows are the same, so no other task is affected. What must still fit is the rows of any
one key that is not NULL (in a `FULL JOIN`, of NULL too), a `NOT IN` over nullable columns, and the smaller side of a join without any condition.
A query that runs on one node has the same last resort, and then takes its rows in smaller batches. In either, the rows that come to a sort are then weighed, and if they are too wide
for their batches it runs once more with batches that fit (`dialect/limits/wide_rows.rs`). A join with a condition but no equal keys spills its smaller side (`dialect/limits/loop_join.rs`).

## Very many different values

`median`, the percentiles and `count(DISTINCT ...)` keep each different value of a group in one thread's memory. Sensor readings
repeat, so that is little. Unless the column's dictionary in the table's largest file shows that they do, the swarm uses a *low-memory* plan
(`crates/planner/src/optimizer/low_memory`), which gives the same answer:

| aggregate | low-memory plan |
| --- | --- |
| a quantile of a stored reading | Its *bracket* is estimated while planning, from each series' daily count, bounds, mean and variance. One pass keeps the values inside, and counts the rest. |
| any other quantile | A first pass finds the bracket, from a histogram of leading bits that quantiles of the same values share. If the tasks' rows times the quantiles pass six billion, a pass in between narrows it, unless the series and buckets among the keys leave groups of under 32 million rows. |
| a distinct count | The values become groups, which are shuffled and spill like any others. One that is its query's only aggregate is always planned so. |

A value outside its bracket becomes an infinity, so a quantile that comes out finite is exact, whatever the estimate was. If one does not, the query fails before its first row and is run again without estimates, as another job.
Brackets are estimated for a million rows or more, on one node too. They are not if they would keep over 250 values for each root of the rows, or 16 million, as for a reading that sweeps most of its range every day.
Nor are they from over 655,000 cells, under a `UNION` or a `FILTER`, or under a condition that rollups cannot test. `EXPLAIN` shows them as `are_within_brackets`.

Otherwise a query that runs on one node falls back on the low-memory plans if it runs out of memory, and begins with two passes for a quantile of such a column if it reads a million rows.
A quantile by series over at most 128 million rows takes one pass there, [a share of the series at a time](scans.md#rankings-sorts-and-joins-by-series). The low-memory plans do not apply to grouping sets, to quantiles of decimals
or by a key that is a float, or over input that may differ when it is read again: a limit, a window, another aggregate, a subquery or `random()`.
There a group whose values do not fit is refused as too large.

## The proof

Before any task starts, and before the first row of the answer, its inputs must (a relay leaves the third to those who read it)

## When a rewrite fails

Pre-evaluation, summaries, kept partial results, [folding operators into scans](scans.md), [windows without a sort](series-order.md), aggregating and sorting in bulk, the low-memory aggregates and
cutting into stages are all optional: they change the cost of a query and never its answer. A node notes which of them a query has used.
If the query then fails or panics before its first rows, whether in the rewrite itself, in the optimiser, in physical planning or while
it runs, the node starts it again without those. If that succeeds, the node logs the first error and adds one to
`apiary_failed_rewrites_total`. Every test fails if that has happened on any of its nodes.

So a rewritten query that fails by itself, such as by dividing by zero, runs twice before its error is returned. A job that fails is posted again
only if it had a rewrite of the logical plan to do without. A query that has sent rows is never started again.

## Tests

| what | in one process | with real processes |
| --- | --- | --- |
| TPC-H at scale 1 in 122 files, against the published answers | 22 queries | 22 queries on 4 nodes |
| generated queries, against DataFusion on one thread | 3,000, each with random thresholds, and 1,500 with merge joins | 400 others |
| the same in batches of 7 rows, with every operator made to spill, on 1, 2 and 5 threads and in tasks | 500 with hash joins, and again with merge joins | |
| generated rankings, joins across series and `WITH`s that are read twice, over ties, gaps, late rows and a busy sensor | `distributed/tests/across_series.rs` | |
| doubled, missing, foreign and damaged outputs | `distributed/tests/proof.rs` | |

Both take other seeds, and a failure prints its seed and its SQL:

## Not yet

- More than 64 tasks for an operator that needs whole series.
- Choosing a plan by measured sizes or speeds. A grouped subquery is taken for large unless its keys are series columns, columns of small tables or buckets of time.
