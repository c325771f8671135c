# Giving tasks the refined plan

## The problem

A task planned its query again from the SQL and a list of files for each scan. Only pre-evaluated values had a way to travel, so a task
read raw rows. The asking node therefore had to choose: if summaries saved a factor of four it ran the query alone, however large the rest was, and if
they saved less it threw them away. Five other rewrites were being written at the same time, and each would have needed its own way into the job.

## The options

| way | what a new rewrite must do | why not |
| --- | --- | --- |
| Send the refined plan, with a codec of our own | Write a codec for each of its functions, table providers and operators | One that is forgotten costs the query its swarm, in silence. `datafusion-proto` had [already lost](cutting-plans-into-stages.md#how-a-plan-travels) a quarter of our logical plans. Not built. |
| Record each rule's decisions, as was done for scans and pre-evaluation | Define what it decided, and a second path that replays it | Two paths for each rule, and the second is the one that is seldom run. Not built. |
| Have the task read the ledger at the pinned version | Nothing | A node that does not follow the table needs a checkpoint and the versions since: two trips or more before its first row, on each of hundreds of nodes. A task in quarantine has no tables at all. Not built. |
| **Send the snapshots, and record only what is not a function of them** | Wrap any step that runs a plan or asks the store in `learn(key, step)` | Kept. |

The choice was made by reasoning, not by measurement. The kept one deleted the stand-in table provider, which had to mirror each new property of a scan. The stored order,
histograms and kept partial results then all reached tasks without a line in `recipe.rs`.

It keeps the property that made us plan again in the first place: a node that plans differently has another right plan, and the fingerprint makes it refuse.
That now covers each scan's files and stretches of time too. The proof counts files, and would not have seen two tasks disagree about which hours of a file its rollup stands for.

## What it costs

The job carries every file of each table, and not only those that are read. On the thinned farm of 200 million rows, whose readings are in 75 files, the median of 46 jobs
was 58 kB and the largest 89 kB. That is about a kilobyte a file, so the real farm's 5,000 files would be some megabytes for each node to fetch. We did not measure that, nor the gain in any wait.

We considered sending only the files that the scans can reach. A rule may look outside the query's range, as for the reading before a gap, and on a
subset it would be silently wrong. Sending the others without their tags would be safe, and is the thing to do if the size ever matters.

## A summary that is lost

A job's outcome is for ever, and its id is the client's, so a failed job could not simply be posted again. Having a task fall back on raw rows by itself
would have given it another plan than its neighbours'. Instead the task reports the key that it could not read, and the asking node plans again under an id that follows from the first.
Any node that is sent the same id finds the same failure and comes to the same second job. Errors that a logical rewrite may have caused now take this path too.

## A test that had to change

One test of the proof slipped a wrong file into the bytes of a job's list of files. That list is gone. The test now makes the same slip in the snapshot, and requires both that the
fingerprint refuses it and that, with the fingerprint forged, the proof does.

## Planning once for a node, and not for each task

A generated query of 111 stages had no answer from the swarm in five minutes, and we capped the stages at 48. That hid the cause. The next run of the tests failed, and on 8-core virtual machines
query 415, which is under the cap, timed out in 8 runs of 8. Every task planned the whole query again, so the work grew as the square of its size.

| option | |
| --- | --- |
| A lower cap | Any cap is passed by a query that is slower to plan. |
| Keep the logical plan | The profile was mostly of physical planning. Not built. |
| One physical plan for all of a node's tasks | Copies of it share the results of scalar subqueries, and resetting one clears them under the others. Not built. |
| **A task borrows a plan, runs a copy without state, and gives it back if it succeeded** | Kept (`distributed/spares.rs`). |

`apiary-lab answers --farms 0 --tables 0 --nested 1 --seed 415`, on a busy 32-core machine, was stopped after 40 s and over 170 CPU seconds. It now takes 6 s and 21 CPU seconds, the store and DuckDB included.
The cap stays for another reason: so many stages are more trips to the store than they save.
