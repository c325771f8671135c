# Simulating the whole swarm

Each crate had its own tests on the simulated store, each with the faults that its author had thought of. Nothing ran
leases, commits, jobs, compaction and collection together, and the arguments for deleting things lean on all of them at
once. [docs/internals/simulation.md](../docs/internals/simulation.md) says what was built. This is why, and what came of it.

## Choices

**The judge is the store's record.** Comparing what clients were told finds a lost row late and without its cause, and
misses a pinned file that was deleted but not read again. So the store reports each write as it takes effect, and the run
stops at the first that breaks a promise. The record parses the formats itself. That repeats some key names, on purpose.

**A pause stops timers and replies, not tasks.** Wrapping each task would miss those spawned straight on the runtime.
All that a node does begins with a timer or a reply, and both pass through its `Env`. Death is a pause that never ends:
dropping the node instead would run destructors, which tidy up in ways that a killed process cannot.

**Faults are aimed** at a kind of request, since most of a node's requests are polls. Unaimed faults were not measured.

**Replay** needed one change. `tokio::sync::watch` spreads its waiters over several queues at random, so the roster and
the member now use `Watched`. That was found by reading, before the first run.

## Bugs found

**1. A client of a swept job could wait for ever** (seed 1403, caught by S3, with the first version of the workload).
A node was paused and then cut off while its client waited. Others finished the job, a sweep deleted it, and the client's retry
made a new job with the same id. The board and the nodes know a job by its id, so all work went to the new one. The old
request looked for a sweep only once it had an answer, which never came. It posted the id again each time that was taken
down, some 200 entries of the board in all, and then renewed it every minute for good, which kept the new job from being collected.
Had it got an answer, it would have deleted the *new* job's key. No answer was wrong.

The fix: each time a waiter wakes to renew or post, it checks that its job has been neither swept nor replaced, and it
deletes the key only if that still holds its own job. The seed is kept, though it now gives another run. The test that pins the bug is
`a_client_of_a_deleted_job_stops_waiting_and_spares_the_job_that_now_has_its_id`, which hung before the fix.

I had expected the ledger's trimming to give way first, and it did not.

**2. Litter under `packs/` could stay for ever** (23 of the first 1,400 seeds with packs, from seed 138; S3 and P2). The packer
asked for no further round once a table had no packs. A part, or an old index, that landed after that stayed until the table next
changed, and for a dropped table that is never. No answer was wrong. Now every table's packs are swept hourly. The test is
`a_part_that_lands_late_is_collected_from_an_idle_table_that_has_no_packs`.

## What was run

On a machine with a load of 75 to 250 on 32 cores. A seed takes about half a second of one core, and one with 1,000 nodes
about three minutes. The profile is flat (making zstd contexts leads, at 15%), so there was no cheap way to more seeds.

| commit | seeds | requests | faults | writes to deleted slots | failed | last answer after the healing |
| --- | --- | --- | --- | --- | --- | --- |
| before the fix | 0 to 2,999 | 58 million | 25,000 | 66,000 | 1 | 48 s |
| 0008ad1 | 0 to 3,499 | 73 million | 29,810 | 89,954 | 0 | 45 s |
| 6af38a1 | 3,000 to 9,749 | 139 million | 57,175 | 172,524 | 0 | 55 s |
| 0008ad1, 1,000 nodes | 26 of the first 30; stopped with 4 under way | | | | 0 | |
| 0008ad1, the vandal | 0 to 1,199 | 25 million | | | 0 | |

Every seed of the second and third rows had at least 5 nodes, 4,237 requests and 5 faults. **The aim of 100,000 seeds, and 100 with 1,000 nodes, was
missed**: it needs some 19 hours of one core. The one bug showed once in 3,000 seeds, so rarer ones may well remain.

## Later additions

Files now get stand-in summaries, which must be in the bucket when a version adds the file and may go only when it may. Queries start
on a snapshot whose floor check is still under way, as real ones do. With both, and with slower heartbeats in large swarms, seeds 0 to
1,499 passed just after d8c2f23 (31 million requests, 12,756 faults; at least 5 nodes, 4,264 requests and 5 faults each), and so did 100 of
the vandal's.

A second look for speed found none worth having. The 14% in zstd's contexts is one instruction, CPUID, which a virtual machine traps;
Parquet makes two contexts for each column. The allocator had about as much, and is now mimalloc; I did not time that.

Three more bugs are planted: a live file's summary collected (C1, seed 0), a summary never uploaded (W2, seed 0), and a failed floor
check ignored (R1, seed 124). The last escaped 600 seeds while only one read in two began in doubt, and no job did. The eleven below
are all still caught, ten of them within 70 seeds; the writer that skips the floor check now takes until seed 3,265.

## Half the cost

Both looks above were wrong to give up, though right that the profile is flat: the gains were in how it is built and run.
CPU seconds for seeds 0 to 47, with all the builds running side by side on a machine with a load of 150:

| | seconds | same runs as the row above |
| --- | --- | --- |
| as it was | 29.3 | |
| the allocators keep what is freed | 26.1 | yes |
| built for this CPU, which spares zstd its CPUID, with link-time optimisation | 18.1 | yes |
| the first row's build, with packs and outputs (5% more requests), and timings kept sorted rather than sorted for each request | 31.0 | no |
| `long-run`: all of these, guided by a profile, with mimalloc for zstd too | 16.5 | yes |

"Same runs" means that the hashes of every request's time, key and bytes agree. With 32 threads and the machine to itself, 160 seeds took
79 and 84 s before and 39 and 40 s after: **0.25 s a seed, 2.05 times cheaper. The aim of 2.5 was missed.** What is left is tokio's timers
and tasks, the allocator (6%), and nothing else above 4%. The record's checks were 4%, so none was touched. Huge pages gave nothing.
An executor of our own would be the next step, and would no longer be the one that ships.

## Packs and relays

The packer lived in the query crate, which the simulation cannot afford to link. Only merging needs DataFusion, so the rest (the index, its
cache, what is grouped and what is swept) moved to `crates/upkeep/src/packs`, behind a `Maker`. The simulation's maker puts the digest of the
members' rows in a pack, so a pack that is wrongly used is a wrong answer. Copying the logic into the harness would have tested the copy.
Moving it also showed that a pack which no longer suits its table would have been merged into a larger one, and panicked. It is now dropped.

To the swarm a relay is a task that reads a group of neighbours, which the simulated query always had. What it lacked was output in the
bucket. Half of the seeds now write it there, and the record checks that it is never overwritten, and goes only with a swept job.

Manifests are written only for wide stages with several readers, so a third of the seeds shuffle, and some of those scan up to 160 leaves.
The first version of that workload was wrong. Seed 243 failed S2 with over a hundred leaves that each slept 15 s, on 12 seats: its
tasks ended at the 24 in 30 s that the seats allow, until the three minutes were up. The limit stands. A scan that needs several
waves of the swarm's seats now divides its longest sleep among them, which leaves every narrower scan as it was.
A review accepted that, with reservations. Those seats allow 144 such leaves in three minutes, so it takes more than that, or other jobs
beside it, to be impossible, and we did not record which it was. The cap is tighter than it need be, so wide scans of long tasks go untested. And since older seeds now
shuffle too, a seed that once failed no longer replays the run in which it did.

## Planted bugs

Each is a patch in `crates/simulation/plants`. Seeds run from 0. The first eight were run on 0008ad1, the rest just before it.

| bug | caught by | at seed |
| --- | --- | --- |
| no fence | L1: a ticket counts that was posted after its lease was closed | 3 |
| own write taken for a rival's | C1: the "loser" deletes a live file | 2 |
| no floor check after trimming | R1: a stale snapshot | 1 |
| death declared from a listing | L2: the roster buries an open lease | 2 |
| a task's output merged twice | J3: a wrong answer | 1 |
| acknowledgement before commit | S1: a ledger reported damaged (W2 at seed 3, with an earlier workload) | 1 |
| keys forgotten at a checkpoint | W5: a batch added twice | 0 |
| collection of a pinned file | C3 | 1 |
| files discarded on an unknown outcome | C1 | 21 |
| a zombie does not read the floors | L1 | 10 |
| a *writer* skips the floor check | W2: acknowledged at a version won in a deleted slot | 244 |

The last is the telling one. It needs a writer that sleeps through a trim and then meets a ghost with its own receipt in it.
The suite's hundred seeds would miss it, so run a few thousand after any change to the protocol.

Three more came with packs and outputs. All seventeen were run again on d41358a, and all were caught, sixteen within 63 seeds.

| bug | caught by | at seed |
| --- | --- | --- |
| a pack is read though some of its files were replaced | R1: wrong rows | 4 |
| a table without packs is not swept | P2 | 18 |
| outputs are written outside their attempt's folder | C10 | 0 |
| a *writer* skips the floor check | W2 | 2,602 |

Summaries were at first sixteen bytes that nobody read. They are now histograms of digests, which readers use and the vandal damages. That tests
their keeping and restoring, and not the engine's code for making them, which needs DataFusion.

| bug | caught by | at seed |
| --- | --- | --- |
| a DELETE's copy of a file gets the histograms of the original | R1: wrong rows | 1 |
| a lost histogram is restored, unchecked, with another's bytes | R1: wrong rows | 1 (vandal) |

## The count so far

On `8012f2c`, with `crates/simulation/long-run RANGE --keep-going`, none failed:

| seeds | the least that any had | in all | longest from the healing to the last answer |
| --- | --- | --- | --- |
| 100,000, from 1000000 | 5 nodes, 2,588 requests, 5 faults | 2.08 billion requests, 851,077 faults | 62 s |
| 100 with `--mode thousand`, from 2000000 | 1,000 nodes, 306,770 requests, 5 faults | 160 million requests, 821 faults | 60 s |

The simulation allows three minutes there, since its tasks sleep for up to 15 s each; the 60 s are left to the history checker.
Neither run found the write that
[the history checker's hour](independent-checks.md#the-second-hour) saw wrongly refused, or the miscounted quarantine that a review found.

Before that, 40,000 seeds passed on `dc410dd`, 22,000 on `eacea08`, and 10,000 on `cc45c08`.
