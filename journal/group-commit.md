# Group commit: how 300 nodes write one ledger

## The problem, and how we knew

A ledger yields one version for each round trip or two, whoever is racing for it. With 300 writers on a store
25 ms away, delta-rs acknowledged 4.2 to 4.5 writes a second, failed 93% of them, and left a file behind for every
failure. The farm needs 30 to 60 a second, and far more when it catches up.

## Options

All but the first are in commit `557b915`, chosen by `APIARY_COMMIT_DESIGN`. The losers were removed in the commit
"Keep one way of committing".

- **Optimistic.** Each writer uploads a file and races for versions, with exponential back-off.
- **List.** Each writer leaves a ticket in a lane of its own, and one *carrier* commits them all. It finds them by
  listing the lanes every 300 ms.
- **Probe.** The same, but the carrier GETs the next slot of every lane every 250 ms, and new lanes ring a bell.
- **Rhythm** (kept). List while listings prove fresh, and probe while they do not. On top of either, probe a lane
  keenly just when its last gap says that a ticket is due.

We did not build tickets in chains that writers share. A writer would first have to find a chain's head, which is two
more round trips, and there would be no slot of its own in which to fence it.

## Numbers

300 node processes on an idle 32-core machine, 100-row batches, versitygw behind the proxy. The range of three runs.
Every acknowledged batch was audited as being in the table once, at its version.

Closed loop on `near` (`apiary-lab writes --scenarios closed,delta-rs --duration 15s`; 10 s for the three losers):

| | writes/s | p99 | failed | orphans | writes by one writer |
| --- | --- | --- | --- | --- | --- |
| delta-rs 1.7.0 | 4.2-4.5 | 5.5-6.1 s | 1,153-1,165 | as many | 0 to 6 |
| optimistic | 9.2-10.2 | 15 s, the limit | 222-227 | as many | 0 to 7 |
| list | 539-558 | 0.73-0.80 s | 0 | 0 | 18 to 39 |
| probe | 784-792 | 1.56-1.76 s | 0 | 0 | 21 to 66 |
| **rhythm** | **1,201-1,220** (268-290 times delta-rs) | **0.65-0.67 s** | 0 | 0 | 58 to 86 |

A write every 5 s from each (`--scenarios near` and so on, 75 s; 30 s for the losers, on whom first writes
therefore weigh more):

| | store | p50 | p99 | PUT + LIST a write | GET a write |
| --- | --- | --- | --- | --- | --- |
| list | `near` | 0.38-0.39 s | 0.67-0.71 s | 1.36 | 12.5 |
| probe | `near` | 0.46-0.47 s | 1.26-1.29 s | 1.82 | 34.4 |
| **rhythm** | `near` | 0.32-0.34 s | 0.67 s | 1.41 | 14.7 |
| list | `hostile` | 2.0-2.3 s | **10.7 s** | 1.7 | 52.6 |
| probe | `hostile` | 0.47-0.48 s | 1.49-1.52 s | 2.1 | 41.8 |
| **rhythm** | `hostile` | 0.36-0.37 s | 1.34-1.36 s | 1.65 | 35.7 |
| **rhythm** | `rural` | 0.94-0.97 s | 1.80-1.83 s | 1.48 | 16.3 |

Killing the carrier every 15 s, the longest wait of any write was 3.1 to 3.4 s.

## Why rhythm

Listing is cheapest and collapses when listings are stale. Probing never collapses and costs more than twice as much.
The carrier can tell which world it is in for nothing: a listing that lacks a ticket which it has just read is stale.
Rhythm then saves the round trip between LIST and GET for the writers that are predictable, which boards are.

It is more code than either, but none of it bears on safety: tickets are only ever *taken* by a GET in lane order.

## Wrong guesses

Most were found in seconds with `cargo run --release -p apiary-table --example simulate_writes`.

- **That 300 lanes would be the hard case.** With the same 300 clients on 8 nodes, p99 was 1.28 s on `near` and 3.08 s on
  `rural`. The carrier read one ticket from a lane and then waited for its "rhythm", which was now set by its own
  slowness. Reading on after a hit made that 0.44 s and 1.70 s.
- **That a bell would do for new lanes.** At 60 new lanes a second they drown each other out, and a writer's first
  write on `rural` had a p99 of 3.25 s. A ring now also triggers a listing (2.21 s). On `hostile`, where that does not
  help, first writes are still what sets the p99; on a machine at four times its capacity they took 6 to 8 s.
- **That a bounded channel bounds memory.** Each lane read eight tickets ahead *before* waiting for the channel, and
  an hour's backlog took the carrier to 225 MiB. Tickets now stay compressed until there is room for them, and
  the same backlog peaks at 130 MiB (one run), of which an idle node takes about 50.
- **That keys could be sealed "with the next version".** A lone writer every 20 s has a new carrier for each write, and
  there never was a next version. A carrier now writes one for the purpose before it goes.

## What it costs

- A write is seven round trips from end to end, against two for an uncontended Delta commit. One of them only checks the
  floor, and we found no way to drop it that did not rest on a clock.
- Small batches all go up the carrier's link. An hour's backlog in 1,000-row batches took 48 s on `rural`, against 3.5 s as
  one batch from each node (single runs).
- At one write in 10 s from each node the simulation counts 1.7 PUT or LIST and 15 GETs a write, so the fixed costs of
  versions and heartbeats matter more there. Most of the GETs are writers polling for their receipts.
  [The bill](the-bill.md) says what was done about that, and what it cost in waiting.
