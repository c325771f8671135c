# Four small nodes against one large one

## The problem

[The corpus's scans](the-mixed-run.md) took twice as long by geometric mean on four nodes of 2 threads as on one of 8, and three times as long in all. Eight spellings were over twice
DuckDB's time and 0.25 s. We put that down to the trips of a job and to planning in every task.

All figures are from one virtual machine of 8 cores, with the store at `near` and the corpus's 200 million thinned rows unless it says otherwise. **That machine's speed wandered:** one warm
scan of one build cost from 18 to 31 CPU seconds. So bytes are exact, and times good to about a third. "Before" is `932f5b6`. "After" is `d9e4dbc` as it was a few commits earlier, built incrementally.

We asked each value and scan question twice, and noted its wait, its CPU and what it fetched. That showed five causes, and planning was the least.

| cause | how it showed |
| --- | --- |
| Tasks that share a window by series each read every file | `battery-changes` fetched 3.9 GB from a table of 2.8, after a pass that had warmed every cache |
| A query of few rows runs on one node, which has cached a quarter of its chunks | `time-weighted-moisture`: 160 MB and 1.2 s the first time, 0.2 s the second |
| The swarm dozes between jobs | `blight-hours`: 0.74 s in the swarm after a few seconds of local queries, and 0.27 s straight afterwards |
| A job is about eleven round trips, with the ledger's two | 0.30 to 0.37 s for next to no work |
| One node has a quarter of the threads | 0.5 CPU s is 0.1 s on the large node, and 0.3 s on a small one whether it spreads or not |

## Windows: by series or by time

The plan was to give each task a range of series, and have it read only their pages. **We dropped it on paper.** Rows are stored by field and then sensor, so a sensor that has
moved is in another's pages. Checksums and the cache go by column chunk. And at the farm's size, 52,000 row groups times 64 tasks times three columns is ten million requests, at the least, for one scan.

[We had rejected](series-order.md#threads-and-nodes) sharing by time, since a task would need the rows before its range from however far back. It need not have them. It can put aside the
few rows of each series that it cannot finish, with their neighbours, and the same window over only those [seams](mechanisms/series-order.md#in-the-swarm) finishes them.

| way | |
| --- | --- |
| Each task reads backwards until it has a predecessor for every series | One new sensor sends it to the start of the table. Not built. |
| A first stage finds each series' last rows in each stretch | Two passes, and the two might order equal times differently. Not built. |
| **One pass with a second output** | Kept. |

For a stretch to be in its node's cache, a piece of a file had to become a run of row groups, where it was every fourth. Threads still take turns within a piece.

| four nodes; two alternating runs | before: first asking; second | after | fetched at the first, MB |
| --- | --- | --- | --- |
| `battery-changes` | 6.8 to 8.2; 4.5 to 4.8 | 2.1; 1.7 to 1.9 | 3,940 to 34-75 |
| `station-restarts` | 1.7 to 2.5; 1.1 to 1.3 | 0.9 to 1.1; 0.8 to 1.1 | 460 to 2-10 |
| `breakdown-frequency` | 0.9 to 1.2; 0.9 to 1.1 | 0.5; 0.5 | |
| `rain-from-tips`, which was shuffled and sorted | 0.6 to 0.7; 0.5 to 0.6 | 0.4; 0.3 | |
| `battery-changes` at real density, 100 million rows, one run | 4.6; 3.4 | 1.7; 1.7 | 2,475 to 406 |

Such a window now has as many tasks as any scan. **We have run it on four nodes and no more.** Running sums, `row_number`, `RANGE` frames and windows over windows are still shared by series among at most four.

We were wrong twice. The first version dealt stretches as other scans do, with slack for the sake of the cache, and one node got about three times another's work: a row costs a window more than it costs to fetch. And a window
with no `PARTITION BY` could not be sorted for its seams. The same code was a task's last resort when short of memory, where a check had been silently undoing it.

## When to spread

Rows alone misjudge both ways. A few series are a part of every chunk, and the columns that name a series are hardly any bytes. Where rows leave it in doubt, the node now makes `EXPLAIN`'s forecast from up to twelve
footers, and looks in its cache.

| first asking; second | before | after |
| --- | --- | --- |
| `time-weighted-moisture`, now spread | 1.2 to 1.3; 0.15 to 0.25 | 0.37; 0.31 |
| `station-minute-peak` at real density, now spread | 0.79; 0.14 | 0.32; 0.32 |
| `dropped-out-since-last-week` at real density, now kept here | 0.36; 0.31 | 0.20; 0.14 |

The price is plain: what is spread never warms the asking node, so a repeat is slower than it was. The limit of 64 MiB suits a quick link, and is too high for a thin one.

## Dozing, and the size of a job

A node polled the board at a tenth of the time since it last changed. In a swarm of up to 32, one that has run a query's task now stays at 20 ms for 5 s, which costs about 250 GETs for each node after the last job.
It is not done after upkeep, which would keep an ingesting swarm awake all month. The first job after 25 s of quiet still waits for up to 2.5 s.

The stages are now planned while the roster is read, and a job that reads no summaries does not carry their descriptions. For 68 files it was 52 kB, and is 15. It still grows with the table.
Naming a version, and letting each node read the ledger, would end that, and was not built.

## Where that leaves it

    apiary-lab corpus --rows 200000000 --density thinned --nodes 4 --threads 2 --memory 1GiB --repeats 3 --limit 20s --round 1

| one run each; DuckDB in brackets | before | after |
| --- | --- | --- |
| those that read raw rows, geometric mean | 0.105 (0.133) | 0.111 (0.145) |
| scans, geometric mean | 0.259 (0.210) | 0.276 (0.206) |
| scans, all together | 25.2 (33.7) | 23.7 (34.8) |
| the windows that take DuckDB half a second or more, all together | 13.0 (22.8) | 10.3 (24.6) |
| over twice DuckDB's time and 0.25 s | 1 | 2 |
| questions with spellings over twice apart | 5 | 4 |

**The means did not move,** and four nodes still take twice as long as one. Most scans are a few tenths of a CPU second, for which the last two causes above remain. The median of three askings also hides the
first, cold one, which is most of what we mended, and is why the old build has one miss here and had eight. The two misses are `rain-from-tips/1` (0.48 s, where 0.41 is allowed) and `battery-drain-rate/2` (0.45, and 0.43).

Windows by series were to take half of DuckDB's time. Asked once each, the 22 spellings with `lag` or `lead` took 27% of its time together on one node, and 58% on four. By geometric mean that is 61% and 121%,
since half of them take DuckDB about 0.1 s. For the nine that take it half a second or more, it is 18% and 40%.

The judge ran out of memory in all these runs, so DuckDB did not check their answers. We compared all 120 value and scan answers of four new nodes with those of one old one instead, and they agree.

## The slow node

It had only been simulated. With real processes, `apiary-lab scans --rows 400000000 --nodes 8 --threads 1` printed +9%, but that was the median of three scans. The first took 43% longer. It now prints that one too.

The proxy's record showed the other nodes idle from 0.46 s, and taking the slow node's tasks only at 0.68 s: a stand-by first looked after half a second. It now looks when it starts the last of its own tasks, and
allows two round trips where it allowed 0.25 s. They claim at about 0.53 s. Each figure is a fresh swarm's first scan of every row with one node stopped for 45 ms in every 50:

| | a healthy scan, s | the first with a slow node, % longer |
| --- | --- | --- |
| before | 0.63 to 0.83 | 28, 29, 59 |
| | 1.0 to 1.05 | 20, 23 |
| | 1.1 to 1.5, a heavier scan | 0, 9, 11 |
| the smaller margin alone | 0.66 to 0.86 | 42, 59, 61, 70 |
| | 1.0 to 1.15 | 5, 21, 25 |
| and the early look | 0.67 to 0.84 | 22, 24, 29, 31, 53, 61 |
| before, a scan of one round of tasks | 0.44 | 359 |

So the limit of 30% held for scans of a second or more in eight trials of nine (the ninth is the 43%), all before the early look. With it, it holds half the time for those of 0.7 s. The gain is within the noise of these figures, and we believe it only from the record. What is left is a claim, a cold
read and a publication, about 0.25 s. **A scan of one round still loses 1.6 s once,** since a task is left to its cache for a second. We kept that: on a thin link a second node would take longer still.

## Spellings

Three pairs were apart for a reason that could be stated without the question. Seconds, warm:

| | rewrite | before | after | the other spelling |
| --- | --- | --- | --- | --- |
| `first-warm-soil/2` | the first value of a key in its own order is its minimum | 0.71 to 0.88 | 0.28 to 0.31 | 0.31 to 0.37 |
| `stuck-stations/1` | `count(DISTINCT x) = 1` is `min(x) = max(x)` | 0.50 to 0.77 | 0.09 to 0.12 | 0.08 to 0.15 |
| `station-against-neighbours/2`, real density | a total over a bucket of time is a join | 0.68 | 0.09 | 0.09 |

`station-moves` stays twenty times apart. Its quick spelling takes each sensor's first time in each field, which is another question as soon as a sensor moves back, so no rewrite may turn one into the other.
The three others that missed in the last run are 0.1 to 0.26 s apart. Which they are changes from run to run, and in each it is the spelling asked first that is slower, most likely because it fills the cache for the next.
