# Keeping tasks with their data, and resting slow nodes

## The problem

Two aims pull against each other. A second scan should read under 10% of the first one's bytes from the store, which wants every task
left to its own node. A node ten times slower should add at most 30% to a scan, which wants its tasks taken away at once. We met neither.
A second scan of 100 million rows re-read 20 to 45%, and the process test for it had been eased until it passed ([the cache](the-cache.md)).
On a billion rows and an idle machine a slow node turned 1.50 s into 2.74 s.

## A stand-by weighs what it would fetch

A plan now says how many bytes of a task its node may have cached. A stand-by turns that into a wait, at 1 MB/s and for at most a second,
and the client's node leaves such a task to a sleeping node for as long as it could take to wake. The rate is a board's share of a shed's
line. We did not use the measured rate: on `near` it says that taking over is nearly free, and the bytes are then read all the same.

The process test is back to `near`, with no waking and 30 s of quiet before its second scan. That scan fetched 1.4 MB against 22.8.
The price is paid by a medium scan that finds the swarm asleep. The first scan of 25 million rows on 8 fresh nodes took 1.6 and 2.0 s, where it had taken
1.3 and 1.4 s with the client's node doing its neighbours' share (a very busy machine).

That test moved three files of 48 although nobody took a task over. Ten tiny files had raised a node's fair share just enough for
one more large one. Files now choose in classes of size, each as if there were no smaller ones, and the second scan fetches 22 KB.
On a billion rows and `rural` it reads 1.3% of the first one's bytes, where it read 10.2%.

## Pieces of files

A billion tidy rows are about 90 files, and two months of them 30: too few to share among 8 nodes both evenly and in the same way each time.
A throwaway model (8 nodes, a scan of everything and then of a third or more of it, 200 seeds) gives the share of the first scan that the second
fetches again, and the fullest node's work over the mean:

| | 27 files | 91 files |
| --- | --- | --- |
| whole files, a node full at 105% | 14.1%, 1.31 | 6.0%, 1.07 |
| four pieces a file, 105% | 5.5%, 1.05 | 2.3%, 1.05 |
| **four pieces, 103%** | 5.9%, 1.03 | 2.7%, 1.03 |

A piece is every fourth row group ([now](four-nodes-and-one.md) a run of them), so nobody needs a footer to plan. Up to four nodes now read each footer.

## A slow node

Racing cannot meet 30% for a scan of a second: the race would begin when the scan should have ended. Two things can.

**Within a job,** on the simulated store, 128 tasks of 1 s on 8 nodes, mean of 20 seeds:

| | all even | one ten times slower |
| --- | --- | --- |
| before | 9.7 s | 14.05 s |
| a claim says how old it is | 9.87 s | 14.57 s |
| and a node that has lost two tasks is raced at once, in both seats | 9.95 s | 12.20 s (+23%) |

The first was our earlier guess at the cure, and did nothing by itself. The slow node finishes its first two tasks just as the others run out of work,
and claims two more. Those claims are new, however well we know their age.

**Between jobs,** a node that lagged is rested for a minute or more. We thought of weighting each node's share by its measured speed, and did not build it:
the equal tasks of one scan took from 1.2 to 2.3 s on a busy machine, and each change of weight moves data between caches. A rest needs
strong evidence, costs an eighth of the swarm rather than a tail, and also serves for a dead node that is still in the roster.
What it does not help is the scan that finds the node out. That one can be slower than before, as tasks are larger and get their grace.

## What a thousand nodes showed

Both of the above were wrong in a large swarm. With 1,000 nodes, a billion rows, three scanners and a store held to 130 MB/s, the caches never settled: after 150 s,
143 nodes had scanned and held 4.2 copies of the table. We see two causes, and mended both, but have not repeated that run.

- A node that was slow because it was cold was rested, and its place went to another cold one. A result now says how much its task fetched, and filling a cache is not lagging.
- With two to six pieces to a node, 103% is no slack at all, and each range of time dealt them anew. A node may now exceed its share by 1.5 million rows a thread, which
  it scans sooner than another would fetch them. In the test of placement, 24 ranges on 64 nodes leave 1.10 copies of each piece where they left 2.06.

## What new timing brought out

A fault test then found a job deleted within a second of its end, before its client had confirmed the results. The sweep's listing was ten seconds old, so the job
looked long still. The client was told to ask again, which is safe but needless. A sweep now also spares what was on the board one sweep's age ago.

The test of a stalled disk also missed its 45 s once, beside three other suites at a load of 290. With the processor to itself that query takes 5 s and 10 s of CPU, so
we take it to have been starved. But our changes had made a stuck task wait for twice the usual time however long that is, and the wait is now at most 8 s over it.

Seed 71 of the storm of faults came to kill, by chance, the three nodes that held one task in turn. That is [an open failure](stragglers-zombies-and-poison.md#bad-luck-was-taken-for-poison).
