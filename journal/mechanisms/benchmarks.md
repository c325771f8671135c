# Benchmarks of the main job

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

These commands measure how long an agronomist waits. Each starts a real cluster in [the lab](../../docs/internals/lab.md), uses only its public
interface, and checks the answers.

    cargo build --release
    target/release/apiary-lab farm         the main job on uneven boards behind the farm's thin links, and where its time goes
    target/release/apiary-lab mixed        many users at once, with untidy data and questions that others wrote
    target/release/apiary-lab corpus       those questions one at a time, in each of their spellings
    target/release/apiary-lab standard     many users at once, with tidy data and questions that we wrote
    target/release/apiary-lab operators    rows a CPU second of raw scans, beside ClickHouse and DuckDB
    target/release/apiary-lab windows      CPU seconds of windows in tasks, beside one node's
    target/release/apiary-lab series       a narrow table of 200,000 series or more, with a late backfill

[The farm run](#the-farm-run) is the nearest to a real farm, and has flags of its own. The rest use warm nodes near the store, and most time DuckDB in the same run: quote the ratios, not the seconds.
The journal has the figures of [the mixed run](../the-mixed-run.md), and of [the others](../where-the-main-job-stands.md).
For those others, allow about as long for the check as for the timed part.

The defaults want an idle machine with 32 cores, 64 GB of memory and 20 GB under `TMPDIR`, plus the nodes' caches. On a laptop:

    target/release/apiary-lab standard --rows 20000000 --nodes 2 --users 10 --duration 30s

| flag | |
| --- | --- |
| `--binary PATH` | measures another build, such as an older commit's |
| `--data-dir DIR` | keeps the generated history and the oracle's totals, and uses them again |
| `--kept NAME` | keeps the loaded and tidied bucket there too, and starts from a copy of it |
| `--round N` | asks other questions of the same farm |
| `--report FILE` | writes everything as JSON: waits by shape as well as by class, every kind of error, every wrong answer |
| `--rows`, `--nodes`, `--threads`, `--memory`, `--cache-size`, `--profile`, `--seed` | the size and the setting |
| `-- FLAGS` | passed on to every node |

Progress goes to standard error. The figures go to standard output as soon as they are known, and the verdict on the answers
follows. The exit status is 0 only if every answer was right. A query that fails makes the figures bad, not the status.

## Loading once

Loading and tidying a billion rows takes longer than any of the benchmarks, so do it once:

    apiary-lab load --data-dir /dev/shm/farm --kept new          prints how long it took, and where the bucket is
    apiary-lab standard --data-dir /dev/shm/farm --kept new
    apiary-lab cluster --nodes 8 --store-from /dev/shm/farm/farm-*/bucket-new
    apiary-lab load-mixed --density real --data-dir /dev/shm/farm --kept new     the same for `mixed` and `corpus`
    apiary-lab load-mixed --density real --data-dir /dev/shm/farm                and their peer's own tables

The bucket is kept once the nodes have come to rest. Each run starts new nodes with empty disks on a copy, which is made of hard links if `TMPDIR` is on the same file system. The bucket is
as the build that loaded it left it, so give each build its own name. One from before compaction needs `--env APIARY_NO_UPKEEP=true`.

## The farm

2,500 sensors in 120 fields report moisture, temperature and battery voltage. The history is six months, thinned to `--rows`,
and is loaded as Parquet bodies of half a million rows in order of arrival. Then the clock runs on at full density, 2,500 rows
a second. Three small tables describe the fields, the sensors and the crops.

| unevenness | how much |
| --- | --- |
| busy sensors | 1% read 25 times as often as most, and 9% three times |
| busy fields | the largest has some 190 sensors, the smallest about a dozen; questions favour the large ones |
| late rows | 2% by a minute, 0.7% by two hours, 0.3% by three days; all are shuffled by up to 5 s |
| NULLs | 1% of moisture, 2% of temperature, 75% of battery; a few sensors have no field |
| changes | 5% of sensors move to another field, 2% fall silent |
| absurd times | one row in five million, and at least about 20 in all, is dated 1970 or 2036 |

## The farm run

    apiary-lab farm --data-dir /dev/shm/farm                        the main job, on 16 cores or more
    apiary-lab farm --data-dir /dev/shm/farm --size desk            scans and a power cut, on four
    apiary-lab farm --data-dir /dev/shm/farm --acts stalled-cards,outage,lost-shed,slow-store,crowd --duration 30s

The whole farm is 700 boards and 39 billion rows. This is a slice of it, with the tables of [the mixed run](#the-mixed-run), on [`rural-queued`](lab.md#profiles).
The first run loads the history through the nodes' HTTP interface and keeps the bucket; `--only-load` stops there. Later runs start from a copy.
A build that stores its data in another way (`--binary`) needs a bucket of its own, which `--kept NAME` gives it.

| `--size` | boards | each has | history | acts | for |
| --- | --- | --- | --- | --- | --- |
| `main` | 14 sheds of 3 | a quarter of a core | six months of every reading: one a second for 26 hours, and one in 3 minutes before | `scans,peak,power-cut` | the main job |
| `quick` | the same | the same | eight days of two readings, one in 4 s | `scans,power-cut` | comparing two builds' scans |
| `desk` | 4 sheds of 3 | 0.3 of a core | as `quick`, with 30 writers | the same | trying a change |
| `seldom` | 4 sheds of 17 | a core | as `main`, padded to 17,600 files | `probes,corpus` | rounds and bytes of light questions |

A size only sets defaults, and any flag overrides its own. Each board has four threads, 640 MiB, and a card of 40 MB/s, or 20 on one in ten.
**Just under a tenth of the boards are slow,** with a quarter of the core and of the card: one shed in twenty if a whole one fits, and single boards. `--even` has none.
Cores are limited by control groups. On a machine that allows none, every act says so, and slow boards have only slow cards.

| dimension | true in `main`? | |
| --- | --- | --- |
| series, span and readings | yes | 2,500 sensors for six months |
| density | for a day | A question about a shorter period is placed within the 26 hours. Before them every sensor still has every hour, but raw rows and counts of values are fewer |
| ingest and users | yes | 300 writers every 5 s, 27 users and three who scan. With fewer boards, each takes more of both |
| memory, cards, slow boards | yes | |
| processors | no, but in time | The farm's boards had one core at most, and 0.46 when a whole shed was busy. These have less, to match their rows, so that a scan's tasks take about as long |
| a board's share of a scan | no | a fifth |
| a board's share of a link | no | Three boards share one, so fetching is up to six times cheaper. `--scaled-links` narrows it to their true share |
| boards | no | 42, so a job's own objects are small, and each board is asked every 10 s, not every 160 |
| files | no | About 300 of 17,600. `--files` adds *padding*: small files of rows dated from 2046 on. The ledger then has its true size, but the six months still have few files and packs, so planning is too cheap. Spellings that name no end of time are left out |

The report ends with this list, as the flags made it. A true share takes `--size quick --span 9d --thinned-to 1s --sheds 2 --boards 17 --cores 0.5`.

### The acts

[The whole farm](whole-farm.md) has the same ones. Every board first opens the tables and fetches its share, with no limits but the store's latency. The sensors write during each act, from `--lull` before it.

| act | |
| --- | --- |
| `users` | For `--duration`, 27 users think for 5 s and ask a board drawn at random: one time in four a value question, and otherwise look-ups, routine questions and dashboards as 2 to 2 to 1 |
| `peak` | the same, and three more run scans back to back |
| `crowd` | the peak, with 300 people |
| `stalled-cards` | the peak, in which a quarter of the cards stall for 45 s |
| `outage`, `slow-store` | the peak, in which for a minute the store answers 503, or takes a second over each request |
| `lost-shed` | the peak, in which the last shed is killed. Its clients go to another shed. It is started again after the act |
| `scans` | A correlation of every row, a `lag` and the correlation again, each by itself. Then each scan of the corpus, three at a time, each on another board |
| `even-scans` | the same questions with no slow boards |
| `power-cut` | The correlation twice. Then every board is killed and started again with its card, and it is asked as soon as all serve, and again after `--later` |
| `empty-disks` | the correlation once every cache has been deleted, with look-ups and routine questions beside it |
| `probes` | the named questions of `corpus/probes.sql`, once in each shed at the same time, on idle boards that take no writes |
| `corpus` | Each light question once (`--passes`), and some dashboards, at random moments, so that each board is asked once in 90 s |
| `steady` | No questions. It counts requests by kind of key, for idle boards, writers and upkeep apart. Boards that have just started look at everything more often, so give it `--lull 8m` |
| `bill` | the month's steady traffic with 40 writers and with 300, flushing every 10 s, and what a routine question and a scan add to it |

The same `--round` asks the same questions of the same boards. `--only` picks questions by name, and `--held-out` asks `farm-held-out.sql`. In a history shorter than six months, each scan's period is shortened to match.
Scans that are not a user's do without kept partials. Questions go by HTTP with a query id, or with `--postgres` by that protocol, each on a new connection. Such an answer names no version, and
is right if it is that of any version between its sending and its end. One that is refused or passes `--limit` is an endless wait. A class with under 1,000 samples is held to its target by its longest wait.

### What an act prints

**Where the time went** comes from the nodes' own records, in [`GET /v1/queries/{id}`](../../docs/http.md#following-and-cancelling-a-query) and `Server-Timing`. Older builds record less, and have thinner tables.

- Each job has a line, and the wide ones a table: when half of the tasks had ended, 90% and all; what the time up to the 90% went on; and why the last three were last.
- A job's *limit* is five round trips, and then the longer of two times: all cards reading its bytes, and all cores doing the computing that it did. So it does not show computing that could be saved.
- Time in which a board has used up its share of a core counts as *waiting for a core*, so read that and *computing* together.
- Each light class has the parts of `Server-Timing` for its typical questions and its slowest.

**What each question took of the store** comes from the proxy.

| column | meaning |
| --- | --- |
| rounds | Requests of the asked node that came one after another. `--report FILE` lists them as `critical_path`. They are inferred from timing alone. `--trace FILE` lists every request of each question, with its times, and each job's record. |
| new conn | Connections that the asked node opened during the wait. They cost time only with `--profile rural-tls`, which `whole-farm shed` takes too |
| requests | All that the node began during the wait, except heartbeats, commit requests and the like, and second copies of a request that is under way |
| MB down, up | Bodies that passed the link, copies included. A job (`j`) also has those of the nodes that helped, shared equally with other jobs of the moment. `ledger` is a part of MB down |
| least | One round on a node in use, and two on an idle one; the size of the answer as compressed Parquet; nothing up. These are floors, and a total of many rows needs more |

A question is charged with all that its board did meanwhile, so take these from `--size seldom`. On a line marked `s` the board also wrote or had another question. One marked `t` may reach the thinned months.

**The answers** are checked after the last act, by [the oracle that generates the rows again](large-histories.md#checking), for at most `--check-for`. The last line sums up the run, as `act.figure=value`.
A class has its median and its p99 or longest wait. `tail` is the last scan task's time over the 90% mark, in the median job and the worst.

### Figures of the slice

[The journal](../uneven-boards-on-one-machine.md) has one run of each size but `seldom`, on a busy machine, and says where the slice is kinder than the farm.
Loading `main` takes about two core-hours and 27 GB, and a run 15 GB more for cards. For `quick` and `desk` that is 45 core-minutes, 5 GB and 5 more.

## The whole farm on separate machines

    apiary-lab whole-farm run --sheds ... --dir runs --name main --acts peak --duration 150s --limit 90s --corpus FILE --corpus FILE ...

This is one run of `fc00dd9f` on [40 sheds](whole-farm.md): 700 boards of 640 MiB, 39.6 billion readings and 9.5 billion metrics. Meanwhile 300 writers flushed, 27 people asked and three more ran scans back to back.
Each shed was a virtual machine with eight cores. A board had one core at most, and 0.46 when all were busy, and 68 boards had a quarter of that. No question was held out, and the highest packs were still being made.

**Every class of question misses its target at the peak.** Only writes have enough samples for a p99. Waits are in seconds, and rounds and bytes are medians, which include whatever else the board did meanwhile.

| class | target for p99 | n | over the target | median | p95 | longest | rounds | MB down |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1 | 183 | 25 | 0.63 | 1.2 | **2.2** | 5 | 1.3 |
| routine | 2 | 164 | 4 | 0.75 | 1.7 | **22** | 5 | 2.3 |
| value | 3 | 160 | 9 | 0.97 | 3.1 | **40** | 5 | 4.2 |
| dashboard | 3 | 96 | 10 | 1.5 | 3.6 | **4.6** | 8 | 7.9 |
| scan | 30 | 52 | 3 | 6.8 | 33 | **46** | 32 | 137 |
| write | 2 | 9,601 | | 1.1 | 1.4 | 2.3, and p99 1.6 | | |

On `rural-tls`, with nobody scanning, boards that had just started had medians of 0.9 to 1.8 s for the four light classes. With 300 users their p99s were 3.4, 4.7, 14 and 7.3 s, and no question passed 60.

### Faults at the peak

This is `--acts outage,stalled-cards,lost-shed,power-cut --duration 45s --limit 90s`, once. No write or query failed, and no live board was declared dead.

| fault | seconds | target |
| --- | --- | --- |
| one shed is killed | the scans under way ended within 15, and a percentile within 28 | it adds 10 |
| a quarter of the cards stall for 45 s | the longest query took 45 | 60 |
| the store is away for a minute | light questions had cleared **5.3** after its return, writes 9.9 and scans 14 | 5, 10 and 30 |
| every board loses power | a scan of 10 took 19.6 as soon as they served, and then 14 | twice the usual |

[The journal](../the-farm-a-third-time.md) says where the time goes and how many answers were checked. [sizing.md](../../docs/sizing.md) has the storage, the load and the bill.

## The mixed run

The standard run is kind to Apiary: its rows take 2.4 bytes, and its questions were written beside the optimiser. The mixed run has the same
sensors, lateness and writers, but its tables and its questions are those of [the corpus](../../crates/lab/corpus/README.md): a wide table
and a narrow one with jitter, noise, error codes, stuck sensors, counters and repeated rows, and questions by an author who saw only the schemas.

    apiary-lab mixed --rows 1000000000                       six months, thinned to that many rows
    apiary-lab mixed --rows 1000000000 --density real        a reading a second, for under four days
    apiary-lab corpus --nodes 1 --threads 8                  one question at a time, with no ingest
    apiary-lab mixed --corpus crates/lab/corpus/unseen.sql   the other third of the corpus

Every user thinks for 5 s on average. One draw in four is a question of the value or the scan class. The rest are look-ups, routine
questions and dashboards of five of those, as 2 to 2 to 1. Each asking takes one spelling at random, and fresh parameters. A spelling that Apiary
refuses to `EXPLAIN` is counted and then put to neither engine, so compare the count when you compare builds.

The peer is one DuckDB process with the rows in tables on its own disk, with the threads, memory and cache of all the nodes together,
and no ingest. `--bucket-peer-duration` adds DuckDB on Apiary's files. Afterwards the first of these judges every answer at the versions
that it names. It has the history from the generator and the live rows from the writers, and never sees the bucket.

That check is slow, since DuckDB has no summaries: under a second an answer for 200 million rows on 8 cores, and about two for a billion on 32, where the
users get nine answers a second. `--check-for 5m` checks in random order until the time is up, and says how many it left. `corpus` reuses the answers that DuckDB gave while it was timed.

This is one run of `0411698`, with a billion rows on 8 nodes of 4 threads and 1 GiB, `near`, and 32 idle cores of an AMD EPYC. Waits are in seconds, and a query fails at 60.

    apiary-lab mixed --density real --duration 300s --peer-duration 45s --check-for 45s --round 5

| class | target | n | median | longest | DuckDB: n | median | failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1 | 481 | 0.09 | 0.36 | 14 | 3.3 | 1 |
| routine | 2 | 390 | 0.11 | 0.53 | 25 | 15 | 2 |
| value | 3 | 213 | 0.12 | 1.2 | 11 | 5.0 | 0 |
| dashboard | 3 | 208 | 0.17 | 0.63 | 10 | 36 | 2 |
| scan | 30 | 177 | 1.0 | 16 | 6 | 9.5 | 0 |
| write | 1 | 18,000 | 0.32 | 0.94, and p99 0.65 | | | |

Nothing of Apiary's failed, and its largest node took 734 MiB. **That run was stopped before its check had ended.** [Smaller runs](../the-final-timings.md#the-mixed-run-on-near) found no wrong answer, and show that later code takes about 30 ms more for a light question.

A billion rows at real density take 13 GB in the table and 22 in DuckDB. The bucket has 46 GB just after the load, with summaries, copies and the files that tidying replaced.
Look-ups and routine questions need about `--duration 15m` for 1,000 samples each.

`corpus` reports, for each spelling, the median of `--repeats` askings of each engine and whether Apiary read raw rows. It counts the spellings
that take over twice DuckDB's time and 0.25 s, and the questions whose spellings are more than twice and 0.1 s apart.
Those askings neither read nor keep [partial results](partials.md), so each is as a first one would be but for the cost of keeping.

`corpus --twice` then asks each spelling with partial results on, and three times more on another node: with its range moved by a tenth, as when "the last
ten days" is asked again the next day; with a range that is drawn by itself, and need not overlap the first; and with all its parameters new. It reports how many need no raw scan
each time, their bytes against a raw scan's, and what keeping added to the first. An asking counts as a raw scan if the nodes read over 10 MB for it, summaries and planning included, and over a quarter of what they
do without summaries. The figure in brackets has no such 10 MB. `--span 36d` spreads the rows over another time than `--density` does. `--without histograms` and
`--without partials` show what each of those adds, here and in `mixed`. In every other benchmark the nodes keep no partial results, since those repeat
their questions in order to time scans; `-- --keep-partials auto` turns them on.

## The standard run

A billion rows; 8 nodes of 4 threads and 1 GiB; `near`; 300 writers flushing every 5 s; 30 users for `--duration`.
One pass over every column warms the caches, and the users' first 15 s with Apiary (`--lead-in`) do not count. Every user and writer has its own
address and connections, and the writers' beats fall at random.

Three users run scans back to back. The rest think for 5 s on average, then send a look-up (40%), a routine query (40%) or a
dashboard of five panels at once (20%). There are 28 shapes, in
[`questions.rs`](../../crates/lab/src/bench/questions.rs), with fresh and ragged parameters each time. One time in twenty a user
sends the last question again; whatever has been asked before, word for word, is timed apart as a `repeat`.

- `--overload`: nobody scans back to back, and everybody draws a scan one time in six.
- `--fault kill`, `pause` or `slow`: it befalls one node from half-way through, and the longest waits before and after are reported.
- `--rehearse`: every shape is asked once before the timed part.

**Waits** run from sending a query to holding its last row, and include retries: after a 429, a 503 or a broken connection a
user waits as long as `Retry-After` says and sends the same query id to the next node. So does one whose node, asked after 2 s of
waiting, does not answer `/livez` within 5 s; users keep trying their own node first, so each of their questions pays for that.
A query that is refused, or passes `--limit` (60 s), has failed, and its wait is
infinite (`inf`, or `null` in JSON). Writers do not slow down when the table does. A class with fewer than 1,000 samples shows
no p99; look-ups and routine queries need about `--duration 9m` for one. `apiary-lab pool REPORT...` sums up several runs together.

**Costs** are those of the lead-in and the timed part: requests as the proxy counted them, failed ones included, at $5 a million for PUT and LIST
and $0.40 for GET and HEAD; bytes; processor time. Peak memory is the largest resident size of each process since it started.

**The peer** is one DuckDB process with all the nodes' threads, and their memory and cache together. It starts when the nodes have
stopped, reads their table through the proxy with the same profile, and gets the same warm-up (one pass over every column) and the
same questions. It has the easier job: the table stands still, so it lists the files once and keeps footers and columns in memory
without asking whether they have changed. On `rural` it is one site, with one site's bandwidth.

## One query at a time

**`operators`** gives rows a CPU second on one node for six raw scans: a filter and grouping, `corr`, `lag`, islands, an exact percentile and an as-of join. The rows are the
mixed run's at the real density, with their NULLs, repeats and late arrivals. ClickHouse and DuckDB have them in their own tables, in order of sensor and time, and take turns with Apiary. Every answer is held to DuckDB's.
These are millions of rows a CPU second, the best of three turns, from `apiary-lab operators` at `0411698`. Each engine had 4 threads of an idle 32-core AMD EPYC.

| | Apiary | ClickHouse | DuckDB |
| --- | --- | --- | --- |
| filter and grouping | 238 | 55 | 49 |
| `corr` | 141 | 48 | 60 |
| `lag` | 47 | 8.3 | 5.6 |
| islands | 19 | 3.6 | 0.8 |
| exact percentile | 38 | 31 | 22 |
| as-of join | 59 | 8.1 | 3.9 |

That is 3.9 times ClickHouse and 6.3 times DuckDB by geometric mean. **That is ClickHouse with its default way of reading files.** With `local_filesystem_read_method = 'pread'`, on a busy machine, the ratio was 2.7 and it won the percentile. On rows without NULLs it won the filter too.
[The journal](../what-is-left-of-a-scan.md) has those figures, and a profile of each scan.

**`windows`** gives the CPU seconds of five windows and one aggregate in tasks, beside a lone node that has as many threads, and the bytes that the tasks upload. Give it `--store-from` a bucket whose dense rows span a midnight, such as
`history load --dense 26h` leaves. The two sides take turns, and every answer is held to the lone node's. The seconds are those of the nodes' whole processes, so they include the job's coordination.
[The journal](../halos.md) has figures from a busy machine.

## How answers are checked

After the timed part, each answer is compared with DuckDB's at the version that the answer names. That DuckDB never sees the
bucket. It has the files that were loaded, and each live batch with the version in which it was acknowledged; so a ledger that
loses, doubles or misplaces a batch is caught like any other fault. An answer is right if

- it names a version no older than any that had been acknowledged when it was sent, and
- it has the same columns, and the same rows in the same order. Floats may differ by one part in a billion, for the order of
  addition; nothing else may differ at all.

The run ends by counting every row, absurd ones included. Then it takes one row away from the oracle and checks that count again,
to prove that the check can fail.

To be affordable the oracle works from exact hourly totals, or daily tallies of each value, where a query allows, and opens only the files that hold a query's
hours. A test holds these short cuts to a plain pass over all rows for every shape, and so does each run, since the peer's answers
come from raw rows and are checked too.

A history that is too large for a second copy has [an oracle of its own](large-histories.md).

## Adding a shape

Write a method in `questions.rs` and list it under its class. It must order its rows completely, must not sort or filter on a sum
of floats, and should count its rows. Changing the shapes or the farm changes the benchmark: measure the older build again with
`--binary`.
