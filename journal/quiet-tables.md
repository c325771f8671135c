# Quiet tables, old tables, and the second trip

## Four hundred dropped tables

Each name in the catalog had a steward on every node, for ever. Three real nodes, on a busy machine, from two to four minutes after the last table was made, written and dropped:

| requests a second | GET | LIST | PUT |
| --- | --- | --- | --- |
| 400 dropped tables, `932f5b6` | 159 | 7.0 | 18.7 |
| 400 dropped tables, now | 3.7 | 0.12 | 0.10 |
| 4 dropped tables, now | 3.1 | 0.01 | 0.07 |

We had expected only GETs. The LISTs came from opening ledgers afresh, since a node keeps 256 open. The PUTs were a bug of its own: the duty that expires partial results
rests for 14 hours, a table counted as settled only once every duty had seen its last version, and so its steward reported "busy" every 5 s for that long.

In the simulation, over four hours once their history has run out, 200 tables (half of them dropped) take 42,451 GETs and 2,010 PUTs and LISTs, and four take 41,841 and 2,320. A test holds that.

| option | |
| --- | --- |
| Stop the steward of a dropped table | Live tables that nobody writes cost the same, and somebody must notice when a name is used again. |
| A key on which writers announce changes, and that every node polls | One more poll for each of 700 nodes, and a key that all carriers write. Not built. |
| A limit on each node's idle requests | The swarm's cost would still grow with tables, up to 700 times the limit. Not built. |
| **Stretch every idle look by the number of tables, and let the node that won a version see to it** | Kept. That node knows of the change for nothing, so no news has to travel. |

Duties now say which of their next rounds are due and which are routine, and only the second kind is stretched. The price is in [upkeep.md](mechanisms/upkeep.md#many-tables).

**Not mended.** A lease names every table that its node has written, so heartbeats grow until the node restarts: in that simulation, 3.1 MB written in four hours against 0.3 MB.
Listing the tables reads every name's ledger. And dropped names still count towards the cap of 10,000.

Taking a name out of the catalog is not safe as things are. A `CREATE` that has found its name there can stall for any time, and would then make a table that no backup has.
Checking again after the commit leaves a hole if the creator dies. What we think would work: a `CREATE` carries the version that it saw before it read the catalog, and is refused if
the horizon has passed that; whoever removes a name raises the horizon first; and a creator that finds the catalog full always writes an entry. But earlier builds would not refuse, and their
`apiary check` would call the missing name damage. So it is a change of the bucket's format, and should go through the model first.

**A sweep five minutes after each write.** The scenario `many_idle_tables_cost_what_four_do` counted 892 requests where it allows 805, once the store's own probes were left out.
A packer that skipped its sweep, having just made one, always planned another, even for a table that had never had a pack. It now remembers that the folder was bare.

## A year in the life of a table

`ageing.rs`, among upkeep's tests, runs 365 simulated days. On each, three new nodes make 120 keyed writes, one leaves and two lose their power, and the store's clock leaps to the next day. Rows are kept for 14 days.
That is over 40,000 versions and 1,400 nodes, so it has a year's age and restarts, and not a year's volume. Means of a day:

| | second month | twelfth |
| --- | --- | --- |
| GETs; PUTs and LISTs | 8,134; 597 | 8,161; 597 |
| GETs and bytes for a new node to open the table | 106; 87,707 | 104; 82,843 |
| bytes of a checkpoint | 12,459 | 12,286 |
| objects, without the floors | 872 | 933 |

We found nothing to mend. The objects vary with the last sweep of leases, and only the floors pile up, as they are meant to. Memory was not measured: the checkpoint stands in for it, being the state that a node holds.

## Why a question still makes two trips

A question finds version N+1 missing, and then reads the floor. We looked for a way to send both at once, and there is none without a clock.

Say that N+1 was acknowledged long ago and this node slept through it. It sends both reads. The floor's arrives first, and says that nothing is trimmed. The other is held up, while a
collector raises the floor and deletes N+1. It then finds nothing, and the question is answered without an acknowledged write. Asking whether N is still there fails in the same way, as
does any read of another key: two requests that are sent together have no order.

| way out | what it gives up |
| --- | --- |
| Collectors wait minutes between raising the floor and deleting, and a reader believes a pair of answers only if they came within seconds | Freshness would rest on the node's timer, which stands still in a suspended machine. |
| Collectors wait until every lease has acknowledged the floor | The reader must then learn that its own lease was still open *after* the read, which is the same trip. |
| Leave a marker in place of each deleted version | 80 million objects a year for a busy table. |
| One listing, which shows both | Listings may be stale. |

The second trip already runs beside the query on a node that has read the table in the last ten seconds, so there it is felt only by questions that take less than a round trip. Nothing was changed.
