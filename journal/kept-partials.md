# Keeping partial aggregates

## The problem

Summaries are made before anybody asks. On 84bc760 every question of the corpus's value and scan classes read raw rows, and read them all again when it was asked a minute later with another
range. Histograms answer what depends on one reading. Nothing made in advance can answer `corr(x, y)` under a condition, or a formula that somebody thought of this morning.

## Decisions

**What a result is of.** The plan was one result for each file. We keep one for each *period of time*, with the list of files that went into it.

| unit | for | against |
| --- | --- | --- |
| a file | No key is added but a constant. | The scan needs a column for the file. A file of the thinned farm spans four days, so the two ends of a month are a quarter of it. Tasks share files in pieces, so no task has a whole one. |
| a span of time, keyed by all the files in it | Simple, and would serve windows too. | One late row spoils the span, and late rows never stop. |
| **a period, with its own list of files** | It is an ordinary `GROUP BY` key, so the first asking is spread and proved as any query is. Scans could already read a file for some stretches of time only. A late file is read beside it. | One more key to group by. A replaced file spoils the periods that it shared with others. |

That last point bit in a test: one sparse file that spanned the month was in every period, and a `DELETE` that touched it left 1 of 500 questions anything to read. Files under an eighth of the usual size
are therefore never kept, except under `--keep-partials always`.

**Who computes it.** The query itself, in passing. Building in the background would leave the first asking untouched, but reads everything twice, and on one node what was large enough for the swarm. The cost of
computing in passing is in the table below.

**One object for a query,** not for a file or a task: the cells are gathered by the operator that keeps them. Two to six months of one question were 7 to 300 kB, one PUT, and one GET to read back.

**Finding them** is by a listing, made beside the read of the ledger. An index that writers overwrite would lose entries in every race. The key says the shape and the periods, so only objects that may help are opened.

**Joins stay below the aggregate,** and the small table is part of the shape. Aggregating below the join would let `crop = 'leek'` and `crop = 'beet'` share cells, but cannot do `moisture < wilting_point` or a join on
a range of time, and makes a cell for each sensor where the question has eight groups.

**A field or a sensor in `WHERE` is part of the shape.** Leaving it out means computing all 120 fields for somebody who asked for one: 0.5 CPU seconds becomes 3. That pays only after many askings with other fields, and narrow questions are the quick ones anyway.
Thresholds are in the shape too. `corpus --twice` has a column for askings whose parameters are all new, which shows what these two cost.

**Use is shown by writing again.** An object dies 16 days after it was written, and a query that reads an ageing one, or more than four, writes what it used as a new one. That needs no marks of use, which would be a PUT for each query,
and it merges small objects with the same code.

## What it adds, beside histograms

These are of the thinned farm at 200 million rows, on one node of a 32-core machine with a load of over 100, each asked once by a script. The first range was 60 days, and the second 50 days
**inside** it with the same field and thresholds, which is the kindest case. `corpus --twice` draws its second range freely; its one whole run was stopped for want of time. Run for the correlation alone, on two nodes, its second asking read 23% of a raw scan's bytes, since the ranges overlapped only in part.

| CPU seconds | nothing kept | the first time | the second |
| --- | --- | --- | --- |
| `moisture-salinity-correlation` | 1.58 | 1.23 | 0.04 |
| `net-moisture-change` | 6.93 | 8.37 | 0.50 |
| `lowest-battery-moment` | 2.55 | 1.85 | 0.11 |
| `blight-hours` | 0.35 | 0.35 | 0.04 |
| `battery-drain-rate`, whose formula has the start of its range in it | 3.32 | 3.54 | 2.99 |

The first column was asked first, on colder caches, so it flatters the second. Before scans aggregated by runs and before there were histograms, 17 questions with warm caches took 29.4 s in all with nothing kept,
34.5 s the first time (17% more, and 69% at worst), and 0.94 s the second.

Here a question needs no raw scan if `EXPLAIN` says that it reads at most 10 MB, or a quarter of what it would without summaries. The work on joins and latest rows had not yet landed.

| of so many spellings | all | rollups alone | and histograms | and partials, the second time |
| --- | --- | --- | --- | --- |
| look-up | 42 | 34 | 34 | 34 |
| routine | 71 | 53 | 53 | 64 |
| value | 65 | 28 | 42 | 48 |
| scan | 54 | 4 | 4 | 11 |
| all | 232 | 119 (51%) | 133 (57%) | 157 (68%) |
| GB read, of 47 without any summary | | 21.0 | 20.3 | 15.8 |

**The target was nine in ten, and we missed it** ([measured again since](fewer-raw-scans.md), and better). Five spellings with joins on ranges of time would have been kept, and were not asked, being too slow on that machine. Most of the rest are windows, return single rows,
or have groups of a few rows at this thinning, such as each sensor's hours. Two are our own fault: `salinity-alarms` and `first-warm-soil` have summaries for some of their files, and so are not offered to this rule, although they read
80% and 40% of a raw scan.

Histograms and partials do different work. Histograms help the first time and for any threshold, but cost room whether or not anybody asks. Partials cost nothing until somebody does, and help only the same question. Both stay.

## Not done: windows

`lag` by sensor is a tenth of the corpus and its heaviest part. It could be kept as each period's matching rows and the first and last row of each series. But then a period holds only if *no other* file has a row in it, and on a live
table some fresh file nearly always spans everything, since a few rows say 1970 or 2036. It would have looked good in `corpus`, which has no ingest, and done nothing on a farm.

## Wrong guesses

- We hashed the plan operator by operator, with columns by position. A query with no range has no time column in its scan, and so had another shape than the same query with one. A column is now hashed by how it is computed, and projections vanish.
- To make an empty state for an aggregate without `GROUP BY`, we merged no states into one group. DataFusion takes that to mean that every group has been seen, and `min` of no rows came out as NaN. The generated questions found it in their first run.
- Our first two planted bugs did not give wrong answers, but made the choice among results loop for ever, and one took 50 GB before the kernel ended it. Those that replaced them are caught at seeds 5 and 140.
- We expected an unknown operator to stop filters from being pushed down. One that names no column, such as `(SELECT ...) > 0`, passes through anything, and would have had an empty result kept as the truth. We found that by reading.

## What keeping cost on the farm

On [70 boards](a-smaller-farm-on-separate-machines.md), each sensor's regression slope over 17 days took 71 s alone, where five other scans took 3 to 9. Its cells were 2 million, of which one result holds a sixteenth.
The other fifteen sixteenths were grouped by period all the same, and the tasks sent them through the bucket. It was charged with 96 to 145 MB up, for an answer of 2,500 rows. Writes waited up to 52 s beside it.

Now rows whose cells are not kept have no period, and a query whose cells would fill over four results neither keeps nor reads any. One node reads a cell of 80 bytes over a rural link in 6 µs, and 70 boards scan its thousand rows in well under 1.
What is lost: a small swarm no longer collects such a range over five or more askings.
