# The last check of the promises

The question: do [the promises](../docs/internals/promises.md) hold under random faults on machines that run nothing else? An independent test, by a model that wrote none of the code, chose the runs and read their records.
Each was `python -m checker --store-first`, made once, on a machine of 8 cores and 32 GB to itself. Every run is below.

**No write was lost, doubled or half applied, no answer was wrong or stale, and nothing counted after a fence. Two runs broke P11, the 60 s, and in one a well node gave up its lease.**

| build | flags | faults | writes | answers | median load | longest wait | checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4bf78805` | `--full --nodes 8 --duration 9m --seed 62471` | 216 | 3,856 | 1,245 | 22 | 44 s | all 39 passed |
| `4bf78805` | `--nodes 8 --links rural --duration 10m --seed 62472`, upgraded node by node from `bcca14fe` | 180 | 10,224 | 2,979 | 8 | 39 s | all 37 passed |
| `4bf78805` | `--nodes 8 --duration 10m --seed 62473`, with `APIARY_SHARE_REWRITES_ABOVE=0` | 193 | 12,241 | 3,718 | 16 | 24 s | all 37 passed |
| `5d8e5575` | `--nodes 25 --packs --duration 28m --seed 61394` | 435 | 30,341 | 4,931 | 92 | **218 s** | **1 of 37 failed** |
| `b8fd5145` | `--full --nodes 8 --duration 6m --seed 60391` | 153 | 2,698 | 828 | 19 | 46 s, and **63 s** in the census | **2 of 39 failed** |
| `b8fd5145` | `--nodes 8 --links rural --duration 6m --seed 60392`, upgraded likewise | 131 | 4,681 | 1,382 | 7 | 37 s | **1 of 37 failed** |
| `b8fd5145` | `--nodes 8 --duration 6m --seed 60393`, with `APIARY_SHARE_REWRITES_ABOVE=0` | 117 | 6,402 | 2,052 | 18 | 31 s | all 37 passed |

The counts leave out the census's, whose longest waits in the first run, with the store well, were 51 s for a read and 73 s for a `DELETE`. In the first four runs the only answers of 500 to the other clients were those that poison must give.
A rehearsal on a crowded machine, of 45 s on five nodes with an upgrade to `7c8117ef`, passed all 37.

## The 17 late queries

`queries_finish_in_time` failed for 17 of the long run's queries. Fourteen waited 60 to 70 s, two about 115 s, and one 218 s. All were answered rightly in the end. The checker judged them rightly too.

**The machine was overloaded.** We had guessed that 8 cores bear 25 nodes, and they do not: the load was 92, the host took 12% of the processors' time, and the store itself needed 0.9 s a request in its worst ten seconds.
Tasks with 20 ms of work took 4 s. A client leaves a node after 20 s, so three silent attempts are enough to be late. Four of the 17 had no id, and began anew each time.

**But the product made the worst ones worse.** The 218 s is only the longest stretch between excused faults: that client tried 36 times in 698 s. Its job was begun again at least five times, as the names in the logs show.
Eight of the 13 with ids were begun again, and at least 116 queries in the run. Two of that client's attempts were told that the job had been deleted before its answer was read.

A job is begun again when its pins came too late to keep its versions. The checker's tables have a `history` of 10 s, and on this machine pinning presumably often took longer, so that each new job could fail as the last had.
That is inferred: the store's requests were too large to fetch. A table with the default history should not meet it. Nothing was mended, and P11 stays broken.

## The failures on the final build

**Two of the census's reads took 61 and 63 s. The product broke P11.** The store was well, but the 8 cores had hardly any idle time, at a load of 30, and one node was frozen. One read was a job that its first node answered after 61 s.
The other waited 60 s for its turn at one node, got 429, and was answered by the next in 3 s. So a node that makes a query wait a full minute leaves no time to ask another. Why its turn did not come was not traced.

**A well node gave up its lease, by the product's design.** Node 5 had restarted with a copy of node 4's disk. Of two nodes with one disk's number, the one with the greater id draws another number and joins again, and here that was the original.
Its log says so, 2 s after its last heartbeat, and node 5 fenced the old id 10 s later. Nothing was lost, but a write of its collection was left in doubt, and its work was interrupted for another node's fault.
`well_nodes_keep_their_lease` is right by its own words, and we left it alone. The rule of the greater id is as it was in `bcca14fe`. The mend is for the node that started later to give way.

**The rural run failed `the_run_proves_something`,** since in six minutes no answer counted expired rows. That is no breach, but the run says nothing about expiry. The one of ten minutes had 108 such answers.

## The mends between the last two builds

`b8fd5145` differs from `4bf78805` by three mends and one line of a test. They were read, and no fault was found.

| change | what was looked at |
| --- | --- |
| A silent sensor's last rows are read of that sensor alone | Rows are still counted within one unbroken stretch that ends with the group's last row, and each series gets all of a stretch or none. So no gap can lie among the rows that are taken for the last. |
| A change of definition is called a write only if it changes the lineage | It narrows a case that was new, so any other change is called an `ALTER`, as before. |
| The runner of rewrites is made by a method | Code was only moved. |
| `window_forms.rs` breaks one window's ties by `ts DESC` | As strict. The question had two right answers. It must still be planned with its windows because of `z = 9`, and `EXPLAIN` shows that with `z = 1` the new spelling is planned without them. |

## What these runs do not show

- **Unasked help,** which needs relays and so more nodes, and **gathered batches,** which only a forwarder sends. [Another test](testing-unasked-help-and-the-changed-tests.md) has the first, and found that a poisonous tile now kills five boards.
- That rewrites were all jobs where they were meant to be. The record does not say what a job was for, though the third run had twice as many as the second.
- An upgrade from format 1 or 2, for want of those builds; the scenes; the hour on 100 nodes; and any run of over ten minutes on a machine that is not overloaded.

The verdicts on the page of promises are still those of `19534a48`. These runs are too few to clear one that is listed as broken. P17 is listed as held, and one of its rules failed above, though for none of the three causes that it names.
