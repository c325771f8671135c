# R42: nodes that pass their memory, and dropped tables that stay

**Status:** partly fixed: a dropped name still takes some memory and ten objects

**Found by** [the long runs](../the-nodes-heap.md), by reading, and by an independent test that dropped 373 tables. Wide windows have [their own entry](new-a-window-by-series-breaks-off.md).

## A task in quarantine counted towards no ceiling

Its process could take the whole `--memory`, beside the node and its worker. It now has the worker's ceiling, counting the node's own process.
The node counts it too, and while it runs looks every 10 ms whether the worker must be ended to make room.

A task that meets this ceiling may be innocent, since its node may be busy. So that counts as the node's trouble, and others try it.

**Test.** `a_task_in_quarantine_ends_rather_than_take_its_node_past_its_memory`. No test has the node end its worker for such a task.

## Dropped tables

The node that had written a table kept its writer until others crowded it out, at one for each 2 MiB of `--memory`. Upkeep now closes a table once it is gone, and deletes its wake-up hints, of which there can be 49.
In the simulation that leaves 6,104 bytes for each, where there were 70,752. It costs one request to delete. A node with `--no-upkeep` still closes tables only to make room.

**Tests.** `a_table_that_is_long_gone_keeps_no_writer_and_no_wake_hints`. `a_table_that_is_long_gone_takes_no_memory` is expected to fail.

The rest was worked through by reading, and nothing was built for it.

| what stays | why |
| --- | --- |
| the floors | A version is won by creating its object. A writer that has slept can create one that was deleted, and only the floor tells it that this counts for nothing. Without it, rows would be acknowledged that no reader finds. |
| the last version and its checkpoint | A later table of that name goes on from them. If it began at 0 again, a late `DELETE` of the old version 0 would take the new one. They also hold the watermark, which refuses old uploads and forgotten write queues. `RESTORE` needs nothing once the history has run out. |
| five hints | Upkeep's report tells the other nodes that the table is gone. The others could go, but a later round would write some again, and opening the name would cost more. |
| the name in the catalog, and so an upkeep owner on each node | [Taking it out is a change of format](../quiet-tables.md). Each entry has every name, so the catalog's bytes grow with the square of their number. |
| the name in the lease of a node that wrote it, until that restarts | Without it, nobody would fence that node's write queue. If the node fenced the queue itself, it would lose its lease on next writing to that name. |

The first two must stay. The last two could go, with a change of protocol that should pass the model first.

## Not tried

Pages of the program that only one process has are still allowed for by a margin, and not counted. So a busy node of 256 MiB can pass its limit for a moment.
