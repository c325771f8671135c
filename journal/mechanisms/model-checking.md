# Model checking

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

[The simulation](../../docs/internals/simulation.md) runs all of the coordination code along schedules chosen at random. The models in
`crates/table/src/commit/model` run a small part of it along every schedule, with [stateright](https://www.stateright.rs).

    cargo test --release -p apiary-table --lib model -- --nocapture     about a minute of processor time
    cargo test --release -p apiary-table --lib larger_models -- --ignored --nocapture

A failure prints the steps that lead to it. The test suite runs the first command.

## What is real, and what is not

These decisions are the production code: drafting a version, applying it to a state, whether a writer may skip to a hint, whether a
node may commit, which commit requests the collector may delete, and how a statement's id is bound and its verdict recorded. A change to one of them is
checked without any change to a model.

The rest is restated: the order of a node's requests, its checks of the floor, and what it does on finding itself fenced. A change to
those must be made in the model too, and a mistake in their real code is for the simulation and the other tests to find. A node that
steps in as committer, or starts afresh, gets the true state in one step; only the reader of `READS` fetches it version by version.

Left out are timers and listings, on which no promise rests; checkpoints, which are taken to be true; runs of keys; pins; the lease's own
chain, which is one variable; and damaged objects. [Rebuilding the floors](protocol.md#rebuilding-the-floors) is tested in `crates/swarm/tests/leases/floors.rs`.

## The ledger

One writer has a write queue, may commit, and may be fenced. Peers commit, fence it, and raise the watermark and the floor. Any node may stop
for any time between two requests. A slot that may have been deleted answers with anything that was ever sent to it, or with nothing,
which covers every order of late PUTs and DELETEs. At most one stale write version differs from the true one.

Every state must keep W1, W4 and L1 of [the protocol](../../docs/internals/protocol.md), and of W2 that a client is answered only from a true version. `READS` checks R1,
without fencing. From every state in which its lease is open, the writer must also be able to finish by itself.
Each model must also reach the situation that it is for, such as a late commit request in a forgotten write queue.

| model | versions | commit requests | has |
| --- | --- | --- | --- |
| `FENCES` | 4 | 2 | fencing, the watermark, forgotten write queues; again with [bundles](protocol.md#bundles), which pass a fence in its slot |
| `SKIPS` | 4 | 2 | the watermark, and a writer that skips to any old hint |
| `FLOORS` | 4 | 2 | trimming, stale writes, and that writer |
| `READS` | 4 | 1 | trimming, stale writes, and a reader that skips to any old manifest list and is shared by later queries |
| `FENCES_AND_FLOORS` | 3 | 1 | fencing, trimming, stale writes, and that writer |

The second command gives each one more version or commit request, and adds a model with everything but the reader.

## Retries

Three attempts at one statement begin and stop anywhere, while another client creates and drops the table twice, and a third sends other SQL
with the same id. This is checked for `CREATE`, `DROP` and `ALTER`, each with and without `IF [NOT] EXISTS`, and for an `INSERT` that can fail at any time.
The statement is applied at most once, never after a final answer, and never if it was refused; and all attempts get one answer (W8).

## Keys

Five clients take snapshots, send requests and start over, and a version decides any one or two of the waiting requests in either order. In `HALVES` they send a batch, its two halves and a batch that
overlaps it, beside a merge. In `CHANGES` they send a stored row again and correct it, beside a `DELETE`, an `UPDATE` of a key and a merge. Every state must keep U1, U2 and W9.
The check of keys is the production code. The groups that a committer makes of small writes are left to the simulation.

## Joint commits

Two attempts at one transaction on two tables stop anywhere, for any time or for good. A helper finishes, drops and forgets their parts by what it has read at any earlier time. Rivals compact the second
table, drop it, and raise its watermark. From every state the helper alone must end with one attempt in both tables or none in either, and with no part left (T1). Reserved keys are left to the simulation.

## Showing that they can fail

The tests give the models nineteen flaws, and require a counterexample for each. Three are bugs that Apiary had: a second table that could refuse its part of a commit, a `DROP TABLE IF EXISTS` that was not
recorded when it did nothing, and a writer that waited for ever after it had skipped its own fence. [The journal](../model-checking.md) has the figures.
