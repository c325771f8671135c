# Scheduling without a scheduler

## The problem

A scan's tasks must reach up to 1,000 nodes that share only a bucket. Each way of telling somebody something is a
PUT and a poll, so it costs two round trips, and polls cost money. We need a job's own overhead to be a few round
trips, each node's requests not to grow with the swarm, tasks to return to the node that has their data, and no node to
be needed.

All figures here come from the shipped code on the simulated store (25 ms a request, simulated time, so the load on
the machine does not matter), with tasks that only sleep. Each is one seed unless it says otherwise. They are printed
by `cargo test --release -p apiary-swarm --test jobs -- --nocapture`. The variants were one-line changes, named below.

## Who knows that a stage is over?

**A steward for each job**, elected by a slot, could read every task and write a digest for the rest. This is Ballista's
and Spark's shape. We did not build it, for reasons of arithmetic: a stage boundary is four round trips (publish, read,
digest, read) rather than two; one small board reads 4,000 chains in each round; and its death stops the job for a lease time.

**Every node scans for free tasks** is nodes times tasks in GETs, and a claim storm. Not built either.

**Dataflow**, which we chose: the job says who is first in line for each task, and that node polls the task's own inputs.
What a node reads depends on its share of the work alone. A scan of four 3 s tasks for each node, sent to an idle swarm,
counted over 45 s, with heartbeats and the roster:

| nodes | idle, a month | wait | GETs a node | PUTs a node | claims lost |
| --- | --- | --- | --- | --- | --- |
| 10 | $0.92 | 11.0 s | 351 | 15.8 | 1 of 44 |
| 100 | $0.92 | 12.5 s | 338 | 14.7 | 10 of 424 |
| 1,000 | $0.92 | 13.0 s | 294 | 14.6 | 62 of 4,192 |

The tasks write no rows; real ones add a PUT each. On a warm swarm of 8, a job of 16 tasks that each make one GET takes a
median of 244 ms from submission to results: that GET, the seven round trips that the design needs, and two of polling.

## The choices inside it

These were measured on an earlier version (39ff9cd and just after), which ran a task while its claim was on its way.

| choice | kept | the alternative |
| --- | --- | --- |
| A poll reads two missing inputs, and sweeps only if both are done | 178 GETs a node on jobs' keys (1,000 nodes); 168 ms | read all each time (`SAMPLE = 64`): 506 GETs; 144 ms |
| Each place in line waits five round trips more | 14 claims lost; 14.6 PUTs a node | no turns: 104 lost; 24.1 PUTs |
| Tasks are kept for a sleeping node until it can have polled | 156 of 160 tasks of 0.3 s return to the same node; 3.5 s | steal at once: 100 of 160; 3.1 to 3.5 s; 49 claims lost in two jobs against 2 |
| Each task gains an adopter a second | half of 1,000 nodes killed: 30 s, against 13 s undisturbed; 178 GETs | only the three named nodes and the client's: 724 s; 77 GETs |

The first and the last are real prices. Sampling costs one round trip at the end of a stage and saves two thirds of
the GETs. Adoption is more than half of what is left, and buys nothing until all three of a task's nodes die. That
happens to an eighth of the tasks when half the swarm goes, and the promise is 60 s, so it stays.

## Sharing a node among jobs

Jobs first took turns, a task each. In the first full benchmark, on an overloaded machine, small queries timed out while
scans ran, and one suspect was that they queued on the board. The simulation showed that this could be so. With six scans of
2 s tasks on 8 nodes, and jobs of sixteen 50 ms tasks among them:

| | short jobs: median | longest of 9 | scans |
| --- | --- | --- | --- |
| equal turns (0545955) | 14.4 s | 15.7 s | 154 to 160 s |
| equal time | 2.7 s | 6.1 s | 157 to 160 s |
| equal time, and a new job starts 1 s ahead (kept) | 2.4 s | 6.1 s | 155 to 157 s |

What remains is the wait for a running task to end, on the slowest of 8 nodes. The cure for that is to keep small work
off the board.

## A crowd of jobs

The independent check of the promises found queries that took up to 77 s after the store had recovered, against the
promised 60 s: 19 of them in one run of 12 nodes, at a load average of about 190. No job was waiting on a dead node.
Nearly 40 were open and took turns, and nobody was refused. In one minute of that record the swarm published 20 outputs a second, with a
mean of 411 ms in the task and 549 ms from claim to publication. That fills only 11 of 22 seats, and next to nothing was run twice.

`overload.rs` reproduces it: 12 nodes, 45 ms a request (p99 400 ms), one node killed, and 36 clients that ask back to back for
three minutes. A job is 24 tasks of 0.35 s or, one time in four, 96. A refused client asks again, and its clock runs on.

| | jobs done | median | longest |
| --- | --- | --- | --- |
| before | 218 | 13.2 s | 166.3 s |
| oldest first, alone | 191 | 38.9 s | 68.0 s |
| twice the seats for brief tasks, alone | 376 | 6.0 s | 92.9 s |
| both, with refusal, and a look before queueing to take over a task | 420 | 16.4 s | 25.3 s |
| that, without the look | 385 | 17.1 s | 32.5 s |
| that, without refusal (which it never came to) | 420 | 16.4 s | 25.3 s |
| that, without oldest first | 383 | 11.9 s | 59.4 s |
| that, without the extra seats | 199 | 35.5 s | 82.1 s |
| that, and small jobs first on the shared seat | 387 | 17.3 s | 26.5 s |
| that, refusing when jobs are 10 s old rather than 20 s (kept) | 400 | 17.2 s | 37.2 s |

Neither order nor throughput is enough alone. Oldest first costs the median, which we accept since it is the slowest that matter.
The extra seats flatter the simulation, whose tasks only sleep: a real node still lets at most three compute at once. If they
then queue for the processor they stop being brief, and the seats go back to two.

We did not claim tasks ahead of their seat. A claimed task that waits looks like a straggler and is raced, and would share the
blame if its node died.

Two guesses were wrong. **Refusal does not shorten the longest wait** of clients that insist, as they lose their place in line:
the two rows that came to 82.1 s and 68.0 s differ in that and in the look. It is there to bound the queue and to tell the
client the truth. And **one shared seat did not by itself let short jobs through**: their median went from 1.4 s to 11.4 s, because every
new job has the same head start and there were too many of them. Putting those with fewer tasks first brought it to 1.2 s. That
also cut the longest wait among six scans, above, from 6.1 s to 2.8 s. Upkeep has its own seat, and took 7.1 s in the crowd before and 8.2 s after.

The same check on real processes (41d5c53 but without f6b23c9, so the table was still never compacted; load average about 110, so
not like for like) then had one wait over the limit rather than 19: 61.4 s, then 57.0 and 55.8. That query had no id, and its client hung up
after 20 s three times, each time cancelling the job and starting at the back. Such jobs never grow 20 s old, so they never counted
as late. Refusal must come well before a client's patience ends, and now begins at 10 s. That has been measured only in the simulation.

The tests found two more faults. A client that timed out and came back every 20 s never renewed its job, since each wait
began the minute afresh. And a client that joined a job was refused if the board was full. A job that nobody asks after now
stops within three minutes rather than ten; it cannot be much less, as it must outlive its client's node.

## With real processes

On 8 nodes of 2 threads and versitygw at 20 to 30 ms, a filtered GROUP BY over 128 million rows in 16 tasks took 0.49 to 0.77 s
in seven runs, of which all but 0.35 to 0.42 s was its slowest task (load average 45 on 32 cores). That remainder is
everything else: the snapshot, the roster, planning, the job and the last merge.

The same query sent to the *idle* swarm took 3.0 s, because the client's node took the sleepers' tasks one at a time. It
now uses both seats until the others can have woken. Simulated, such a job went from 2.5 s to 1.9 s (median of 9 seeds), and
149 rather than 153 of 160 tasks stay with their data. An idle swarm's first small scan is still slow, and that is the price
of one GET every 2.5 s.

## Wrong guesses

- We expected the wait for sleeping nodes to show in the scan above, and it made no difference there, since nobody is
  idle enough to steal in the first 2.5 s of 3 s tasks. We nearly removed it. It shows only with short tasks, and only
  if one counts the *winners*: our first test counted runs, and a node also starts tasks that it then loses.
- **Running a task while its claim travels** (39ff9cd) saves a round trip: 168 ms against 192 for the small job, and 9.66 s
  against 10.04 for 128 tasks of 1 s on 8 nodes (mean of 20 seeds). We thought the price was a rare extra death from a task
  that kills its node, since the claim would nearly always get out first. The first run on real processes lost four nodes
  instead of three, and the simulation did too once its killer struck at once. A bound that holds is worth 25 ms, so a task
  is now claimed first. It is also less code.
- `tokio::sync::watch` wakes its receivers in a random order that cannot be seeded. With one hold for each task, a seed
  stopped replaying. `apiary_bucket::Watched` replaces it.

## What is left

At these rates a scan on all of 700 nodes cost about 13 cents, so 200 a day would be $800 a month, against a target of $500
for everything. Slower adoption, slower beats and one task a node have since brought that to 3 to 5 cents: see
[the bill](the-bill.md) and [a thousand nodes](a-thousand-nodes.md).
