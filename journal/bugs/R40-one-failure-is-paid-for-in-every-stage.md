# R40: one failure was paid for in every stage of a query

**Status:** partly fixed: a swarm that is behind still answers late

**Found by** the history checker, and by a review that read the timers.

**How it showed.** Queries passed 60 s on a healthy store. These are eight simulated nodes. A *stuck* node claims tasks and sends heartbeats, but finishes nothing.

| | before, on a near store | now, near | now, rural |
| --- | --- | --- | --- |
| one task meets three stuck nodes | 118 s | 48 s | 55 s |
| one stuck node, and ten stages | 101 s | 17 s | 33 s |
| three stuck nodes, and ten stages | 367 s | under 60 s | under 60 s |
| a dead node that is still listed, twenty stages, and a busy swarm | 67 s | 11 s | |

The first column is one seed, and the others the worst of five, but for the last row.

**Causes, and their fixes.**

| cause | fix |
| --- | --- |
| The waits for three holders were 12, 24 and 75 s. | They are 12, 15 and 15 s, from `budget.rs`. A merge keeps the old ones. |
| Each stage waited afresh for a node that had been stuck in the last. | A node that was outrun is not waited for until it has won a task again. As a stand-by it goes last. |
| A busy node left an absent node's task for 3 s in each stage. | It does so only in the first. |
| A last step outlived its client only on a slow store, and never with a long answer. | It goes on for up to a minute on any store, four to a node. |

Shortening the waits alone left the third row at 74 s on `rural`. It also took the stand-by's eager poll for its inputs, and its moving up in line.

**Safety.** These waits only say when an attempt is made. Its chain takes one output, a publish needs the lease, and quarantine goes by the number of unexplained attempts and not by their times.
No lease, fence or age of collection has changed. The 75 s stay where one more death would fail the task, so that no seventeenth node is risked.
A last step that goes on claims the same slots as one that has a client.

**Tests.** `crates/swarm/tests/jobs/promise.rs`, and `a_last_step_is_finished_without_its_client_though_the_store_is_well`.

**Cost.** A sound node that loses its only task of a stage may lose its later ones in that job. A long task that reports no progress is run by more nodes, and sooner.

## A run of the history checker

The first of two was of the code before these fixes: `--links rural --seed 9203 --duration 300s`, at a load that rose from 22 to 70 on 32 cores. 35 checks passed, and three queries took 63, 65 and 70 s.

The jobs of that time were not stuck. Each stage of 16 tiny tasks took about 10 s, and some jobs had five in a row. The nodes' logs have tasks that used 0.2 s of a processor and waited 4 s for 10 KB.
We infer that the pacer's window was at its least, which let a node have three tiny reads under way. It now [lets it have six](R40-the-pacer-takes-a-slow-store-for-a-queue.md).

The second had the fixes and the same options, at a load that rose from 44 to 263. Again 35 checks passed, and one query took 65 s. It had no id, so each of four nodes began it anew, and it was refused once as the swarm was behind.
Neither run is clean, and at such different loads they do not show what the fixes gain.

### What was left of it

The query of 65 s came by Postgres, and went to three nodes in a row that spread everything. Jobs then took up to 31 s, so each was cancelled at 20 s with its client. A node that ran it by itself answered in a second.

The swarm was simply full. It finished about one job a second on `rural`, and the checker's clients kept 16 to 20 open, which is where refusals begin. A task used 0.1 s of a processor and waited up to 5 s for its inputs, as the pacer gives a board its share of a shed's link.
With a node paused or just restarted, its tasks waited 4 to 10 s more in a stage, since the others had their own to do first.

Two more runs had the same fixes, on a machine at a load of 140 to 190. Both passed all 37 checks.

| `--links rural` | the longest wait |
| --- | --- |
| `--seed 9203 --duration 240s` | 35 s |
| `--seed 9302 --duration 280s` | 44 s |

So nothing more was changed for it, and such a query can still be late by bad luck. The late queries of `--faults terminate` had [another cause](new-a-statement-that-must-run-alone-blocks-its-node.md).

### On a quiet machine

`--duration 10m --nodes 8 --links rural --seed 5313` then failed on a quiet machine, with one query of 71.6 s, and `--full --seed 5312` was clean. That query had no id.
It was refused after 15 s, timed out twice, and was answered in 16. Its record was lost, so the run was made again on the same program.

That one passed, but five queries without an id timed out twice in a row, and were saved by their third node. Of 2,459 queries 111 took over 20 s. By those odds, roughly one such run in three would fail.
A job has up to ten stages of about 15 tasks, each of half a second, and the chains of those tasks showed two waits.

| cause | fix |
| --- | --- |
| Most of a stage was done in 1.5 s, and the tasks of a node that was away or behind were claimed 4 to 6 s later. The next in line waited 3 s to be idle first, which a busy node never is. | It waits only until the task would count as slow, and for the time to fetch its data. |
| A node's two task permits were held through round trips, with its processors idle. They were doubled only once nine jobs were there at once. | They are doubled from three jobs on. A node's most tasks at once stay ten. |

These are eight simulated nodes on `rural`, with 16 clients and a node paused at all times, over three seeds. The simulation has no pacer, and its tasks use no processor.

| | median | p95 | longest |
| --- | --- | --- | --- |
| before | 8.5 s | 17.9 s | 24.2 s |
| the shorter wait alone | 8.4 | 15.9 | 20.1 |
| the task permits alone | 8.2 | 16.2 | 24.8 |
| **both** | 7.6 | 14.5 | 17.1 |
| both, with eight task permits for brief tasks | 6.2 | 11.9 | 16.9 |

The last was not kept, since a node of 256 MiB has no room for more tasks. Having the client's node run a late query itself was weighed too. That would bring a file that wrecks nodes to one more of them.

**Test.** `jobs_of_brief_tasks_end_within_a_third_of_the_promise_on_a_busy_rural_swarm`. Its longest wait was 21.7 s before, and is 16.7 s. With three other seeds it fell from 17.8 to 23.2 s to about 16.

**Cost.** A busy swarm takes small tasks off their own nodes sooner, and a node with three to eight jobs of brief tasks runs up to two more at once. The main job was not timed.

**Every run** that was made for this had seed 5313, eight nodes and `rural`. The three of 280 s ran side by side on builds of the `quick` profile, and the load was too high for them to tell the programs apart.

| program | length | load on 32 cores | verdict | longest wait |
| --- | --- | --- | --- | --- |
| before | 10 min | 2 to 7 | one late query | 71.6 s |
| before | 10 min | 4 to 87 | clean | 47.1 s |
| before | 280 s | up to 168 | five late queries | 82.0 s |
| with both changes | 280 s | the same | clean | 59.4 s |
| with eight task permits too | 280 s | the same | one late query | 86.2 s |

It is a matter of odds still: a client that gives each node 20 s, and no id, is late whenever three jobs in a row take that long. The gain has been measured only in simulation.

## The wide `DELETE`

One of 1,219 rows, in a table of 107 columns, once had no outcome after 304 s. It was slow, and not stuck. The like on one node, with no fault and no other client, took 40 s and 45 s of a processor, since it rewrites all 1.2 million rows.
That run's machine had a load of 150 to 460 on 32 cores. At a load of 40 the checker's took 53 and 106 s.

## Committers that unseat each other

`writers_do_not_keep_unseating_committers_that_are_slow_to_start` has 360 simulated writers on `rural` lose their committer. If each new one needs 4 s to read the write queues, the longest write takes 10 s, and with 12 s it takes 22 s.
So nothing was changed. Real writers have not been run again: `apiary-lab writes --scenarios rural` needs a quiet machine, and none was to be had.

## A query that is not spread

It had no slot for its answer, so a client that gave each node 20 s never got one that takes longer. It now uses the hints of a long write. Its first node goes on without the client, and leaves the answer in the bucket.

The next node does not simply wait for that, as it does for a write. The first may have a stalled disk under a live heartbeat, and waiting would turn a query of a second into a late one.
So the next waits 2 s, and then races it. Only the first goes on without a client, so the work is at most doubled.

An id of such a query used to give a fresh answer each time. It still does once it has been answered, since the node that answers says so in `awaited`.
An independent test got an older answer all the same, from a first node whose hint had been held up, so that the second knew nothing of it. A node now goes on only if its hint had landed before the hang-up,
and one that takes the lead from a silent node disowns that first. Test: `an_id_that_has_been_answered_gets_no_older_answer_from_a_node_that_was_cut_off`.
The same test found that a cancel ended only the latest attempt. It now disowns the first as well: `a_cancel_reaches_the_first_node_of_such_a_query`. Two clients that use one id at the same time can still get their answers out of order.

**Tests.** `a_query_that_stays_on_one_node_is_joined` was an expected failure. It now waits for the first node to finish before it asks the second, which would otherwise race it on a busy machine.
`a_long_answer_of_such_a_query_comes_to_the_node_at_which_its_client_waits` and `such_a_query_does_not_wait_for_a_first_node_that_is_stuck` are new.

**Cost.** One more GET for an HTTP query that has an id, beside the two that it made already. One that lasts makes a PUT every 2 s, and goes on for 30 s after a hang-up.

## Still open

**A backlog.** A burst of jobs is taken on whole, up to eight from each node. Test: `a_backlog_on_starved_nodes_is_worked_off_within_a_minute_of_a_death`.

No refusal can mend that test, in which the clock runs on through a 429. Its 48 jobs have 3,456 s of tasks for eleven nodes, which run four or a few more at a time, and the last ends after 72 s. They are busy throughout.

Refusing whatever had waited 30 s in a node's own queues [was built, and taken back](new-a-statement-that-must-run-alone-blocks-its-node.md): it starved those who were refused. Three other ways were weighed, and none was built.

| | why not |
| --- | --- |
| Refuse a burst beyond 16 jobs | A job's cost is not known before it runs, and 64 small ones take seconds. Its id is also claimed as it is posted, so the resend would join it. |
| Take down a job that has waited long | Its id still has a job, so no node may answer it in any other way. Its client would hear 429 in place of silence, and wait as long. |
| Call the swarm behind at 8 jobs, and not 16 | By the rates above, the checker's jobs would take about 14 s for 19. But its clients gain only because most of its nodes spread nothing. A farm with four long scans would refuse short jobs that it now serves first. |
