# Seeing and stopping statements

## The problem

In an independent trial a join with a forgotten condition, sent from psql, ran on all five nodes for 100 s. Nothing listed it, and nobody but its client could stop it.
We wanted a list of the whole swarm's long statements, a stop from any node within 5 s, and limits for a token, with no new request for a light question or an idle board.

## Where the list comes from

The figures are counted from the code, for a node with *n* long statements, in a swarm of 700 of which *b* are busy. Only the last was built.

| | that node, each second | one reading of the list | why not |
| --- | --- | --- | --- |
| give every long statement the note that one with an id has | 2*n* GETs, and *n*/2 PUTs for progress | a listing of `jobs/`, which has thousands of keys for each scan | When the store takes a second, every light question is long, and polls for each statement are what jammed nodes before. |
| put them in the heartbeat | an earlier beat | 700 leases | Idle nodes of a large swarm beat less than once a minute. |
| put them on the board of jobs | a race for a slot, at each change | one GET | Every change wakes hundreds of nodes. |
| **one page for each busy node** | 1 GET and half a PUT, whatever *n* is | one listing and *b* GETs | |

So the id's record stays what decides about a `query_id`, and the page is an index of what runs. It replaces the HTTP door's own list of its statements.
A stop goes to the statement's node, through a slot that the node polls. That node then cancels the id on its record, as a client would.
The record alone would not have done: a statement that is queued or being planned has none yet, and two read tokens may use one id.
That is also why the list has ids of its own. They can be shown to everybody, whereas a `query_id` fetches the text and the answer.

## "Applies nothing"

Postgres's own cancel drops the statement, and must then say that a write may or may not have been committed. For a limit that will not do.
So a statement asks its overseer before each commit request, and is dropped only while none can be applied. The same hook checks the bytes, since a `DELETE` of a small table is over before any timer.

## Bytes

They are those of data files that are read, from anywhere, so a query does not pass on a warm node and fail on a cold one. The `usage` of tasks could not be added up: tasks that
run together on a node each show the work of both, and the client's node reads only the relays of a wide stage. So each output now carries its own bytes and a share of its inputs'.
All tasks of a scan run at once, so stopping it late saves nothing. With a limit, a query is therefore forecast before it is spread.

## `pg_cancel_backend`

As an ordinary function it would be wrong: DataFusion computes a projection before a sort, so `SELECT pg_cancel_backend(pid) ... ORDER BY query_start LIMIT 1` would cancel every row.
The worker returns the pids instead, and the node cancels those of the answer. Any other use is refused.

## A wrong guess

Progress first gave each partition of a scan an equal share of the rows, and capped it there. Files of one row group go to one partition whole, so a query showed 99% after 6 s of 10.

## Sending clients to idle nodes

With 150 users on one board of eight, none got 429. Refusing early had been rejected before, since a client that knows one node goes to the back at each try, and since a node
could not know that others are idle. The pages tell that in one listing, and a statement is refused only once.

## Measured

Six nodes on `rural-queued`, on four cores of a busy machine. A join with a forgotten condition was sent to one node over HTTP, and found and stopped from another, three times each.

| | first listed after | from the admin's question until no node runs it |
| --- | --- | --- |
| spread over all six | 2.4 to 2.9 s | 2.0 to 2.6 s |
| on one node | 2.4 to 3.0 s | 1.8 to 2.0 s |

In simulation, 100 long statements on one node cost under 100 requests in a minute, and brief ones none. This has not been run on 700 nodes.

150 users began on one node of three, and moved after a 429. Each build ran once. The nodes shared four busy cores and were overloaded together, so only the spread of the users says much.

| | users on each node after 35 s | median wait | p99 |
| --- | --- | --- | --- |
| before | 108, 18, 24 | 14.5 s | 27 s |
| after | 32, 53, 65 | 8.2 s | 22 s |

With a load that the one node could just carry, 13 users moved, and the waits were no better: a median of 0.27 s against 0.12, and a p99 of 2.0 against 1.7.
