# A materialized view stores only what has expired

## The problem

Hourly figures should last ten years while raw rows last months. They must be current, take late rows, and count each row once, and no commit spans two tables.

## The options

Only the last was built. The others fail on their face.

| | against |
| --- | --- |
| let summaries outlive their files | they are a cache: small files have none, and a damaged one is made again from its rows |
| recompute recent hours on a schedule, as TimescaleDB does | retention goes by the time of commit, so an hour can be half expired, and recomputing it loses that half |
| add to the view at every commit | a second commit for each, and `DELETE` and corrections would have to subtract from a minimum |
| **aggregate files as they expire, and merge with the live rows at each query** | a query of recent hours is no quicker than a plain view's |

Summaries already make that query quick, so nothing is lost. Writers do no more than before, and nor does an idle swarm.

## Counting once

`table/src/materialized/mod.rs` has the three steps. The first sketch marked the expiring files in the ledger so that nothing else could replace them. That needs a rule in every rewrite,
and a `DELETE` would wait for a dead node. Here an attempt holds nothing: if a file is replaced, the last step fails, and the next attempt discards the figures.
An expiry is two commits to the table, and one to each view, in place of one.

Because readers go by a number in the table's definition, `RESTORE` only has to put that number back.

A query reads the two ledgers side by side, so the view's may be from before an expiry that the table's has. It sees that from the numbers and starts again. Reading them in turn would
cost every query a round trip. A backup does copy them in turn.

## What is refused, and why

Figures are worked out once, by some node, so they must not depend on the reader. Rather than list the expressions that follow a session's time zone, the query is planned in two zones and the
plans are compared. The query is cut in two on the syntax tree, so that the live half reaches the optimiser as any other aggregate does.

## What is left

A key is forgotten with its row, so a point that is sent again after it has expired counts twice. Refusing writes into expired time would close that, and would also refuse honest late rows.
Keeping each expired file's key ranges would too, since a range covers the times that a series lacks. An exact test needs every expired key, which is a list as long as the rows that retention is meant to remove.
A correction would need the old values besides, to take them out of a sum or a minimum. So it is a known issue, with a test that is expected to fail.
Figures of one hour from several expiries are never merged with each other. With rows that mostly come on time there are one or two.

## Remembering expired rows

We came back to that, and measured the lists that a cure needs. These are bytes a row in Parquet with zstd, for 250 made-up series of 3,600 times each, a second apart.

| times | keys | keys and a 32-bit hash of the values | the whole row, with one rounded reading |
| --- | --- | --- | --- |
| exactly regular | 0.02 | 4.02 | 0.68 |
| off by up to 200 whole milliseconds | 2.43 | 6.44 | 3.10 |

| cure | against |
| --- | --- |
| A write leaves out the rows whose keys have expired. | Keys cannot tell a repeat from a correction, so an acknowledged correction would be lost. So would an archive that is loaded again to be looked at. |
| It is refused instead. | A backlog that overlaps expired rows also has new ones, and agents drop a batch that gets 4xx. |
| It leaves out only the rows whose values are the same too. | That is exact, but the hashes are larger than narrow rows, and over a quarter of the farm's 15 bytes. Kept for the view's ten years, they take five times the room of six months of rows. |
| The table takes every row, and each query of the view leaves out those with expired keys. | Summaries cannot do that. One late row keeps its whole file live among expired times, so each query would read such files raw, with their keys. |

Only the sizes were measured; none of these was built. With times that jitter, even keys alone for ten years take three times the room of the farm's six months.
A longer `retention` costs no more than the exact cure for narrow rows, and also takes corrections. So the issue stayed, until [the third was built](bugs/R29-a-materialized-view-misses-an-expiry.md#a-reading-that-is-sent-again).
