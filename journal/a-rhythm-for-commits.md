# A rhythm for commits

## The problem

On [the whole farm](the-farm-after-races-and-halos.md) writes had a p99 of 2.2 s, for a target of 2. The month was [projected](an-idle-boards-bill.md) at $970 with 40 gateways and $1,800 with 300 writers.

`crates/upkeep/tests/rewrites/bill.rs` now counts a settled swarm in the simulation, with all upkeep, 40 sheds and clients that are up to 0.4 s late. Its dollars leave out polling for jobs and questions,
and it has no summaries, packs or tiles. It gives $3,047 for ten tables on 40 nodes, where real nodes took $3,141. A store with a median of 140 ms stands in for the queues beside scans.
Computing takes no time there, so it says nothing of slow boards.

## Where the time and the money went

[An earlier entry](where-a-writes-time-goes.md) found no step that was most of a write. The counts showed that both sides were searching.

- The committer listed the write queues 3.3 times a second, and also probed each 2.5 times for a request.
- A writer made nine reads of versions. It set out from a hint that was a second old, and read two versions a round while three came in a second. So in the slowest writes the result lay waiting while its writer caught up.
- Each upkeep task read the ledger for itself.

## What was built

| change | what it gains by itself |
| --- | --- |
| A request says when the next is due. The committer probes then, and lists once a second | 1.5 probes for 2.5, and a third of the listings: $63 with 300 writers, $35 with 40 |
| Versions keep a pace of 0.4 to 0.6 s | from 0.3 to 0.4 s saved $35 with 300 writers, and left the p99 as it was |
| Writers foresee versions from their stamps | 15% fewer reads of versions, and 0.05 s more at the p99 |
| A write's reads are sent twice once it has waited 1 s | the largest gain: see below |
| A version's PUTs are copied after the median time, if eight requests wait | 0.05 s at the p99, for $25 to $40 |
| Compaction, packing and retention share the owner's reading | not measured apart |

The acknowledgement is as it was: a writer reads every version from its hint to its result, and then the floor.

With 300 writers every 5 s and the slow store, on one seed, each changed alone from the first row:

| | median, s | p99 | a month at that rate |
| --- | --- | --- | --- |
| reads doubled after 10 round trips; pace 0.3 s; hint after 3 round trips | 1.32 | 1.98 | $1,766 |
| never doubled | 1.30 | 2.07 | $1,728 |
| doubled after 8 | 1.29 | 1.87 | $1,821 |
| doubled after 7 | 1.25 | 1.81 | $1,864 |
| no forecast | 1.33 | 1.93 | $1,835 |
| no early PUTs | 1.35 | 2.03 | $1,728 |
| a pace of 0.25 s | 1.31 | 1.97 | $1,791 |
| of 0.4 s | 1.31 | 1.95 | $1,719 |
| the hint after 2 round trips | 1.28 | 1.96 | $1,803 |
| after 5 | 1.43 | 2.04 | $1,737 |

We had expected a quicker pace to shorten writes. It only gives writers more to read. Doubling goes by the clock and not by round trips, so it costs little on a free link and sets in beside scans.
The earlier entry saw no gain from doubling, with ten writes to judge a p99 by.

We first meant to tell the committer the time by `store_time`. Nodes may differ in that by 2 s, so requests use the finer clock of `next_tick`. Stamps do not, and a writer learns the difference from its own misses.

## The result

| 300 writers every 5 s, three seeds | before: median, p99 | after |
| --- | --- | --- |
| a store of 100 ms | 1.01 to 1.03, 1.61 to 1.78 s | 0.96, 1.37 to 1.40 |
| of 140 ms | 1.41 to 1.42, 2.28 to 2.46 | 1.24 to 1.25, 1.77 to 1.80 |

| 700 boards, a flush every 10 s, one seed | before | after | p99, s |
| --- | --- | --- | --- |
| 40 gateways | $439 | $322 | 1.54 to 1.46 |
| 300 writers | $1,216 | $1,038 | 1.62 to 1.35 |

Those two were counted with the saving on leases that was [taken back](#not-done). Without it, add $25 and $8.
On 40 real nodes on `rural-queued`, 50 s of lines to one table came to $318, with a median of 1.08 s and a p99 of 1.52 over 200 writes. An earlier run of 49dae4aa had $371, 1.18 and 1.89. Our build had other changes of the same day too.

A near store is treated as before: 0.62 s before and 0.61 after, with 40 gateways.

## Not done

- `de8d9b74` looked at a neighbour only when its heartbeat was due, which saved $25 among 700. It was taken back, since a large swarm promises to bury a busy node within a minute.
- Idle boards still beat every 175 s, for $55. At 300 s they would save $23, and a board that died idle would be dealt tasks for five minutes.
- Each board still reads the catalog every 30 s, for $27. Reading it less often would delay a new alert by minutes.
- The p99 of 300 nodes that write as fast as they are answered, near the store, was not looked into. It needs 32 free cores.

## Beyond the ceiling

[With 160 keyed files a second](writes-at-a-hundred-times-the-rate.md#keyed-writes-took-a-version-each), acknowledged rows fell. We found two causes by reading.

**Keys were compared in pairs:** each request with every file of its time, and with every earlier request of its version. So a backlog made each request dearer. One sort of all waiting spans now finds the requests that meet no other,
and each file is compared once with their union. In `the_time_to_commit_a_backlog_of_keyed_files`, with 40, 160 and 320 writers of 3,000 series, comparing fell from 10.7 s of the processor to 2.5, by `perf`.

**Nothing bounded the queue.** Once requests waited 30 s, every client gave up and sent its rows again. A writer now refuses new rows while its queue stands.
The first rule refused while the oldest request was 6 s old, and only just after a late answer. With 20 writes a second for an uplink that carries about five, that still let 230 of 1,500 time out, beside 176 that were answered.
The second let no write join a request that was 2 s old, once two versions had answered late. Then 416 were answered and none timed out, but the backlog of an outage no longer cleared within its test's 15 s.
So the answers must now have been late for 12 s, and waits on a slow store do not count.
Neither change has been run at 160 files a second on real nodes.

## A slow DELETE that did not start over

`a_long_delete_that_must_start_over_ends_beside_writes_and_other_deletes` began to fail, because its DELETE ended at the second attempt. We guessed at a snapshot with no new file, at too short an attempt, and at compaction's shared reading. All were wrong.
Taking that reading back (`a8a04401`) only raised the peak of a node that starts with 700 tables from 28 MB to 33, which failed a test of the footprint. That peak is noisy: with 300 tables it is 29 MB, and was 28.

A timeline of twelve seeds showed the cause. Only one of the test's three nodes does upkeep, and it may be last in line. It then stands down whenever the table is tidy, returns 135 s later, and gives way to the DELETE for 120 s.
So a merge at 174 s put the next just after the attempt's end at 432 s, and one at 169 s just before. The test now holds each unprotected attempt until it has been overtaken.

**Not mended:** with rival DELETEs, an attempt that had reserved its files was overtaken all the same on two seeds of eight. On one of them, which the test does not use, a rival then waited out its five minutes and was refused.
The rules of turns did not change here. We suspect the moment between two attempts, when a rival's new file is in no reservation.
