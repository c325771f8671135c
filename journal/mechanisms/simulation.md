# Simulation

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`crates/simulation` runs a swarm of the production coordination code on one thread, in simulated time, against a
store in memory: leases and their sweeping, group commit, task claims, the index of keys, compaction with its summaries, packs, DELETE, pins, trimming and collection.
It builds without DataFusion. A seed replays a run exactly, for as long as the code is the same.

    cargo run --release -p apiary-simulation -- 0..100000                 # any range of seeds, on all cores
    cargo run --release -p apiary-simulation -- 0..100 --mode thousand    # 1,000 nodes: a minute or two and 2 GB a seed
    cargo run --release -p apiary-simulation -- 0..1000 --mode r2         # a store that also takes one write a second to a key
    cargo run --release -p apiary-simulation -- 0..1000 --mode keys       # also a table with a key, whose writes overlap and race
    cargo run --release -p apiary-simulation -- 0..1000 --mode joint      # also four tables that transactions change together
    cargo run --release -p apiary-simulation -- 0..1000 --mode vandal     # a store that damages and loses objects
    cargo run --release -p apiary-simulation -- 0..1000 --mode fuzz       # objects that are wrong beneath their checksums
    RUST_LOG=debug cargo run --release -p apiary-simulation -- 1403       # one seed, with every write that it made
    crates/simulation/plants/run                                          # planted bugs, each of which must be caught
    crates/simulation/long-run 0..100000                                  # the same runs, from a build that is twice as quick

The test suite runs a hundred seeds, sixty with keys, forty with joint commits, twenty on `r2`, forty of the vandal's, a hundred of the fuzzer's, and every seed that ever failed, and checks that replays
agree on a hash of the time, key and bytes of every request. Any change to the code gives a seed another run, so a bug
that a seed has found also gets a test of its own. [The journal](../simulation.md) lists those bugs.

## A run

The seed chooses 5 to 8 nodes, their heartbeat, how busy the clients are, and how the store misbehaves: latency, listings up
to 40 s old, up to 20% of requests throttled, 10% of replies lost, 10% of writes landing a minute late. The table's history and the
sweep's age are seconds, so a node that sleeps for a minute wakes to find all that it knew deleted.

Clients create, alter and drop a table, with and without `IF [NOT] EXISTS`, write to it, send old writes and statements again, delete rows, and read it: on one node, at an
earlier version, or as a job of several stages. One that gets no answer tries another node, and its first request runs on.

In a third of the runs any two or three files are packed, at once, and packs are deleted after seconds. Readers on one node use them.
In another third, readers keep [partial results](partials.md) for random ranges, with room for six, and read what others have kept.
Where there are no packs, they also take some values of a reading from each file's [histogram](summaries.md#values), and the rest from its rows.
In half, a few dozen idempotency keys fill several runs and both segments of [their index](protocol.md#looking-up-keys), and in half of those a committer has no room to load them.
In half, every task leaves its output in the bucket, for a tree of tasks that read neighbours as a scan's relays do.
In a third, jobs shuffle, and in an eighth of those their scans are wide enough to have manifests.

Five to twelve faults fall, and overlap. Each waits for some node to be about to make a certain kind of request, and strikes
there or a few requests later. The node is killed, paused, cut off, stalled or told to leave, or its writes and deletions land long after their
copies; or the store is out, or its clock leaps, or every node is killed. Then everything is healed.

In a third of the runs the clients then carry on, while 3 to 15 claimants of one task are killed in turn, most of them before the
heartbeat that names the task has left. The nodes that replace them have the long leases of a large swarm.

## What is checked

The store reports each write and deletion to a *record*, which parses them for itself and forgets nothing. The first write
to a slot is the true one. The numbers are those of [protocol.md](../../docs/internals/protocol.md), [jobs.md](../../docs/internals/jobs.md) and [collection.md](../../docs/internals/collection.md); P and S are this page's own.

| | the run fails if |
| --- | --- |
| W1 | a version follows a gap or removes a file that is not live; a snapshot differs from the true version of its number |
| W2 | an acknowledgement names a version without that change; a version adds a missing file, or one whose summaries are missing; a row goes that no DELETE asked for |
| W3 | a version has part of a batch |
| W4 | a commit request is taken out of turn, or a file added twice |
| W5 | a batch is added, or a DELETE applied, twice |
| W6 | a batch appears, all of whose attempts were refused |
| W7 | rows reach a table that they were not checked against; a table is created over another |
| W8 | two attempts at a statement get different answers; a version changes the table, and no statement or more than one was told so |
| R1 | a reader misses a version that existed when it asked, or finds other rows than its version has, in files, histograms, packs or kept partial results |
| L1 | a version or a commit request counts that landed after its node's lease was closed |
| L2 | the roster buries a node whose lease is open |
| J1, J2 | a task's chain goes on after its ending, or its output or its stage's manifest is overwritten with another; a node publishes after its lease was closed |
| J3 | a job's answer is not exactly the rows of its version |
| J4 | a job whose claimants were killed in turn fails, or has no answer 60 s after the last death |
| C1, C3 | a file, or a summary of one, is deleted that the history has, or a version that was pinned in time |
| C2 | a version or checkpoint is deleted at or above the floor; the floor has no checkpoint |
| C4, C6 | a commit request is deleted that an open write queue awaits, or a run of keys that is in use |
| C7 to C10 | a heartbeat, roster, board, task or output is deleted that the floors do not give up; an open lease is deleted |
| P1 | the name of a pack or of a partial result is used for other bytes |
| P2 | at rest, the index names a pack that has lost a part, or a file that is not live |
| S1 | a node panics, or reports damage; `apiary check` finds any at the end |
| S2 | a client has no answer 3 minutes after the healing; or after 20 more, a request still runs or the roster is wrong |
| S3 | by then a dead node's lease, a commit request, a job, a notice, a partial result, a pack outside the index or a file that is not live has not been collected |

## Keys

In this mode, and in `r2` and `vandal`, four more clients use a second table, under the same faults. It has a [primary key](../../docs/keys.md), or takes points as line protocol sends them. Their writes follow each rule for a match.
They overlap, come late or with absurd times, are sometimes too large for a commit request, and are sometimes sent whole and in halves at once. `UPDATE`, `DELETE` and new columns and tags come beside them.
The fuzzer's runs have such writes too. That table is never dropped.

| | the run fails if |
| --- | --- |
| U1 | a version has two rows with one key |
| U2 | no order of the changes that were acknowledged with a version gives its rows and their counts, or only an order in which an append shares it with a rewrite (W9) |
| W5 | two attempts at one change get different answers |
| C1, C2 | one of its files or versions is deleted that the history has |

## Joint commits

In this mode four clients change up to three of four keyed tables in each transaction, in any order. They want the same keys, delete each other's rows, and alter the tables.
Two in three transactions are sent under an id until they are answered. The rest are sent once.

| | the run fails if |
| --- | --- |
| T1 | a client is told that a transaction has committed and a table lacks it, or that it has not and a table has it; at rest, one is in only some of its tables |
| U1, W3, W5, W6, W8 | a table has a key twice, or part of its writes, or has them twice or after a refusal; two attempts get different answers |
| S3 | at rest, a ledger still has a part |

## The vandal

In this mode the same clients work on a store that [damages and loses objects](../../docs/damage.md), and the record is not told. Bits are flipped in
versions, checkpoints, runs of keys and their index, commit requests, floors, hints, the catalog, statements' slots, leases, rosters, boards and jobs, or they are emptied or lost. So are histograms, which readers do without and have written again. Meanwhile nodes
are restarted, or woken from before the damage. One node at a time has its requests sent to an empty store or to another bucket. What the swarm should get over
stays damaged, and what needs a repair is put back after some seconds. A version is lost only if the next one is there, which is the loss that every node is promised to notice at once.

The checks of tables and answers hold as above: W1 to W7, R1, J3, C1, C2, C4, C6 and S1. Every client must be answered in the end, and the nodes must come to agree on the
roster. The rules of leases and task chains are not checked, since they assume that entries are kept. These are added:

## Left out

SQL, HTTP, the engine's own code for building and choosing summaries (the simulation's histograms and packs hold digests), retention by age, a node's disk, and the S3 and directory back ends. Computation takes no simulated time,
and there is one thread, so races between threads inside a node are not explored. The tests with real processes cover those.

Of packs and relays, the parts that need DataFusion are not simulated: merging rollups, the planner's choice among the packs that hold,
a swarm query that reads a pack, and a task's proof that its inputs cover each file once. The query crate's tests cover those.
