# The check after the changes to packs, partials and jobs

Some seventy commits had changed packs, kept partial results, series order, jobs and loading since [the last check](the-last-check-of-format-2.md).
An independent check, made from the documents, `checker/` and the binaries, put [the promises](../docs/internals/promises.md) first to `655e372d` and then to `4c37937c`. It read none of the product's source.
Every run is below, and a later run cancels no earlier one. All ran on one machine of 32 cores. Runs of random faults are `python -m checker --store-first`, and all have keyed tables and transactions.

## Random faults on `4c37937c`

Each was run once. They ran beside each other, the large runs below, builds and other long runs, at a load of 150 to 460. So a wait says little about a sound machine. It counts as a violation all the same.
"Store" is the store's own median time in its worst ten seconds.

| flags | faults | writes | answers | longest wait | store | checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| `--full --nodes 12 --duration 10m --seed 9301` | 192 | 1,816 | 524 | 204 s | 3.46 s | **3** of 39 |
| `--nodes 8 --duration 10m --seed 9302 --links rural --format-1` from `e253b37` | 159 | 7,629 | 2,071 | 119 s | 0.05 s | **1** of 36 |
| `--packs --nodes 12 --duration 10m --seed 9303` | 161 | 9,646 | 1,965 | 76 s | 0.18 s | **2** of 36 |
| `--nodes 40 --duration 2m --seed 9305 --faults pause,zombie-carrier,disk-stalled` | 9 | 1,856 | 484 | 137 s | 0.62 s | **1** of 36 |

In none was a write lost, doubled or half applied, an answer wrong or stale, or anything counted after a fence. The counts of writes and answers leave out the census's.

- **Late queries (P11):** 4 on seed 9302, 5 on 9303 and 18 on 9305. Each was answered in the end. They were not traced.
- **Seed 9303: a poisonous file killed five nodes, and not three** (P68). Three held a claim. The other two died within 2 s of being sent the query's id by the client, and held none. See [reads outside a task](#reads-outside-a-task).
- **Seed 9301 was starved:** 49% of requests took the store itself over half a second. 25 queries were late, and 112 of the census's. It got through about a third of the work of seed 9204, so it proves less.
- **Seed 9301: one `DELETE` never got an outcome** (P13). It was of 1,219 rows of the table with 107 columns. No fault held its nodes, and its client gave up after 304 s. The 1,000 nodes were running for most of that time, and the next such `DELETE` took 23 s. It was not traced.

## Scenarios on `4c37937c`

All 394 were played once, with `--format-1` from `e253b37` and `--upgrade-from` `655e372d`, and all held. The load was 60 to 210.
Among them is `many_idle_tables_cost_what_four_do`, which [was broken](#why-the-idle-tables-cost-more) on `655e372d`. That build [drops the extra round](quiet-tables.md#four-hundred-dropped-tables) for tables without packs. The scenario held again when it excused only 450 probes.
The scenes and the other engines' opinions were not run on either build.

## The brief's three failures, on `4c37937c`

| failure | run | result |
| --- | --- | --- |
| 300 writers | `queues/three_hundred_writers`: 300 nodes flat out for 45 s, with stale listings and 1% of requests throttled | Held. All 7,841 batches were acknowledged at the first attempt and count once. The p99 was 4.2 s, and there were no orphans among 543 files. |
| 1,000 members under stale listings | `apiary-lab fleet --nodes 1000 --rows 3000000 --memory 512MiB --cache-size 8MiB --acts peak --profile stale --duration 120s --check-for 15s --seed 9304 -- --heartbeat 5s` | **The first try did not start.** Beside all four runs above, at a load of 460, a node's heartbeats got no answer from the store in 15 s, and the lab gave up after 200 s. |
| | The same again, at a load of 200 to 310 | Held. All served after 74 s. Nobody was declared dead, none of 9,616 writes failed, and all 363 answers were right. But the p99 of writes was 52 s, and a dashboard took up to 111 s. No query was spread. |
| a stall of 45 s | Seed 9305, on 40 nodes: 3 paused nodes, 2 frozen committers and 1 stalled disk of that length | Nothing counted after a fence, and nothing was lost or wrong. **18 queries were late.** |

## Random faults on `655e372d`

Builds kept the machine at a load of 130 to 200.

| flags | faults | writes | answers | longest wait | store | checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| `--full --nodes 12 --duration 10m --seed 9201` | 188 | 1,491 | 445 | 116 s | 2.24 s | **no verdict:** the checker itself failed |
| `--packs --nodes 12 --duration 10m --seed 9202` | 148 | 11,219 | 2,124 | 70 s | 1.30 s | **1** of 36 |
| `--nodes 8 --duration 10m --seed 9203 --links rural --format-1` from `e253b37` | 162 | 9,153 | 2,373 | 81 s | 0.06 s | **4** of 36 |
| `--full --nodes 12 --duration 10m --seed 9204` | 222 | 5,095 | 1,502 | 137 s | 1.53 s | **3** of 38 |

In the three that were judged, no write was lost, doubled or half applied, and no answer was wrong or stale.

- **Late queries (P11):** 3 on seed 9202, 3 on 9203 and 17 on 9204. The store was well on 9203, where each client left three or four nodes after 20 s each. Seed 9204 may have had more, for the reason given [below](#the-checks-themselves).
- **Seed 9203, in the step from format 1:** the older node that woke gave the two errors that the last check saw. It had taken a new lease, and was fenced 4.35 s after its last beat, where the check wants 6 s. The step was still under way.
- **Seed 9203: a poisonous file killed seven nodes of eight, and not three** (P68). See the next section.
- **Seed 9204 swept no job while faults went on,** so `the_run_proves_something` failed.

### Reads outside a task

The checker's poison kills any node that sends a GET for one file. On seed 9203 the task that reads it was claimed by three nodes, which died, and it then failed in quarantine, as promised.
But four more nodes read the file just after the third death, and none of them held a claim. One had just been sent the query's id by the client. Why the other three read it was not found.

The same poison was then tried alone: eight nodes on `rural`, no other load, and four askings on each of three swarms.

| swarm | nodes killed in each asking | |
| --- | --- | --- |
| seed 9210 | 3, 3, 3, 3 | |
| seed 9211, with the table's summaries deleted | 4, 4, 4, 4 | The node that took the query died before the task was claimed. |
| seed 9212 | 6, 7, 6, 6 | Three nodes died before the task was claimed. |

In the eight askings that were traced to their end, exactly three of the dead held a claim. We infer that the others read the file's footer to plan the query, which queries.md describes, and which nothing counts as a death.
So quarantine bounds what a file's rows can kill, but not what opening it can. It is not mended. The record now has the time of each such read.

## Scenarios on `655e372d`

383 of the 394 were played, all but eleven of `queues/`. The other build of `builds/` was the same one. 381 held at their first play.

| scenario | result |
| --- | --- |
| `jobs/one_small_worker` | It could not run, since `APIARY_UNDERSIZED` was not set. It now sets that for its one small node, and held. |
| `operations/many_idle_tables_cost_what_four_do` | **Broken** twice, before and after the change below. |

### Why the idle tables cost more

The scenario compares 150 idle seconds with 4 tables and with 120, and allows a half more. Its failure [on the merged harness](one-checker.md) had not been explained. The requests were now listed by key. There are two causes, and neither is the harness.

| play | 4 tables | 120 tables | allowed |
| --- | --- | --- | --- |
| as it was | 589 | 1,375, of which 410 were under `probes/` | 883 |
| without counting `probes/` | 537 | 892 | 805 |

1. **The races that test the store** make 410 requests every ten minutes, however many tables there are. They fall in the second period only if making the tables takes over a minute or so, as it does on a crowded machine. That was the scenario's mistake, and the plays here after the first left them out of both periods. `3d786897` has since limited that to one round of them, and was not played here.
2. **Quiet tables get one more round some five minutes after their write,** with reads of the ledger, a GET of the index of packs and a LIST of `packs/`. That is the product's, and it alone breaks the limit.

A third swarm of 120 tables was watched for 17 minutes. In each 75 s from the end of the writes, without probes, it made 17,256, 1,684, 316, 555, 279, 297, 163, 187, 159, 192, 200, 220, 1,037 and 238 requests. Four tables had made 270 to 295.
So after the first 150 s the mean is 320, which is near the promise, but the looks come in bursts.

## The checks themselves

`655e372d` was to make `--full` as strict as the former black box. It was read beside that code, and does the five things that it says. On seed 9204 `apiary check` passed before the repair.
Two things are still weaker: a stalled disk blocks only reads and writes, and a node that got SIGTERM always returns with its own disk. `--full` refuses `--packs`, since they need nodes of different sizes.

| change | why |
| --- | --- |
| The order for a profile is given again if the store was killed meanwhile. | The rig lists the store when `hostile` begins. On seed 9201 `store-restart` had it down just then, which ended the run. |
| A first mend, `2ca2ebb3`, made the kill wait for the listing, and was replaced. | The wait was recorded as an outage, which excuses late queries. On seed 9204 it lasted 146 s. |
| `disk-unwritable` makes the cache directory if it is gone. | `cache-deleted` may have removed it. This was found by reading. |
| `many_idle_tables` and `one_small_worker` | See above. |

An independent review found these as strict as before, except that `many_idle_tables` excused any number of probes. It now excuses one round.

| check that had gone slack | now |
| --- | --- |
| `tight_joins` | Strict: any 422 fails. 15 were checked on seed 9204. Nothing confirms that they were short of memory. |
| `local_days` | Strict. `local_dates` asks its first question, and both were asked on seed 9204. |
| `queues/heavy_queries` | It fails unless some wait. Nine of 14 did, and got 429 after 60 s. |
| `ledger/a_bad_read_of_its_own_version` | It reaches its fault: a read after the 412 was garbled, and the write got 500 and then 200. |
| `mistaken/a_checkpoint_that_holds` | It reaches its fault: the wrong checkpoint was read four times, and the answer was right. |
