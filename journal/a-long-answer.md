# Half a million groups, and the round trips before them

## The problem, and how we knew

With summaries in place the standard run met its targets, and one shape was its whole tail. Hourly moisture by field took 0.57 s alone
on an idle machine and up to 1.3 s under load, against 0.16 s for ClickHouse on a hand-made rollup. Every other shape sat on a floor of 0.11 s.

We expected to find the reading of summaries. `EXPLAIN ANALYZE` and the node's log showed three other things.

1. **The query ran twice.** It outgrew a light query's 60 MB, and began again as heavy work.
2. **Its sort spilled 14 MB of rows to disk.** An aggregate emits slices of one large batch, and each slice is charged for the whole:
   614 MB on paper.
3. **Stray rows.** Four files of late readings, 0.5% of the table, were too sparse for an hourly rollup, and were nine times as many rows as
   all the cells. That was mended in [compaction](compaction-levels.md), and is in all the figures below.

## The options

One node of 4 threads, a billion rows, busy machine, so CPU seconds a query; medians of five, two rounds.

| | CPU | memory |
| --- | --- | --- |
| as it was (04624c4) | 1.50, 1.45 | 1 GiB |
| the same, with enough memory not to start again or spill | 0.76, 0.77 | 8 GiB |
| and freed pages kept for a second | 0.71, 0.72 | 8 GiB |
| **in bulk** (0373bce) | 0.66, 0.57 | 1 GiB |

More memory is the simple cure, and a board has none to give. In bulk, the final aggregate gathers its input, deals it into piles of a few
thousand groups, and runs DataFusion's own operator on each, so no large hash table ever exists. The sort compares the first sixteen bytes of
each key as one integer. Either hands its input to the ordinary operator if it is small or does not fit, so nothing that could spill before fails now.

We thought of cutting the query by time instead, which would stream any number of groups in order. Packs are sorted by series first, so
each piece would decode them again. It was not built.

Keeping freed pages gains 6%, and costs [a hundred megabytes in a flood](allocator.md). It stays as it was.

## The floor

A small query made four trips: the ledger's new versions, the ledger's floor, then footers and columns. The floor must be read *after*
the versions, or a node that slept through a trim takes an old version for the newest. We looked for a way to skip it, and each needed a
clock. But nothing has to wait for it: the query now starts on the unchecked snapshot, and shows nothing, and posts no job, until the
check has passed. If it fails, the query starts again in the slow way.

## The way out

Text is written and compressed on all threads. Each part is compressed by itself; for gzip the parts are joined inside one member,
because browsers stop after the first. On loopback, compression can only cost time and libraries ask for it unbidden, so there a client must name
one encoding.

## Taking turns

The queues were first come, first served, so one script could put 500 queries ahead of everybody. Now whoever holds the fewest places goes
next. A fixed share for each user would have been simpler, but behind a proxy thirty people have one address, and must still get the whole node.
A user is an address; tokens are often shared more widely than that.

## What went wrong

The first bulk operators also ran in the last resort, where a query has the node to itself, and took the memory that a merge join's sorts needed.
The test of spilling caught it.
