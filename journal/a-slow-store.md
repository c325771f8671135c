# Relieving a slow store, and getting over the loss of half

[A thousand nodes](a-thousand-nodes.md#what-did-not) did not recover after 500 were killed and restarted on a store that they had filled. And
[the history checker](independent-checks.md) saw a dead node listed for 148 s, well nodes fenced, 50 s without a version, and sweeps that stopped.
The simulated store had no limits, so it could show none of this. It now has a capacity: one queue, which serves so many requests
or bytes a second, and serves those that were given up too. Unless it says otherwise, each figure here is simulated, and from one seed:

    cargo test --release --workspace --test ledger recovery -- --nocapture
    cargo test --release --workspace --test leases

## Losing half

A thousand nodes with heartbeats of 5 s, of which 300 write every 5 s and three scan back to back, make 8,400 requests a second. 500 are killed,
and started again 50 s later.

**At the real store's 15,000 requests and 130 MB a second, the old code recovered**, even with ten scanning. So we did not reproduce that run
as it was: it also had cuts, a billion-row table and the checker's clients. The collapse came when the store lost half its capacity as the nodes died.

| longest wait | old code, whole store | old code, half | new code, half |
| --- | --- | --- | --- |
| without the 500: write, query | 6.6 s, 19.3 s | 14.3 s, 26.4 s | 4.6 s, 12.3 s |
| in the 40 s after they return | 8.7 s, 11.2 s | 163 writes of 2,400 were answered | 7.6 s, 10.7 s |
| in the 10 s after that | 0.8 s, 1.2 s | no query ended; 1,917 tickets and growing | 1.7 s, 2.4 s |
| MB a second without them | 23 | 19 | 5 |

Losing a shed of 25 on the whole store, the longest query went from 7.4 s to 2.6 s, and the longest write from 3.5 s to 0.9 s. It is 1.2 s and 0.7 s with no fault.

**We had blamed the rosters alone, and that cannot be right**: 11,400 GETs a second of 120 KB are ten times what that store could send. They were
nearly all of the *open files*, presumably since they took longest. With 30% of the capacity the old code collapsed while moving only 4 MB a second. Four things fed
each other. We changed them together, and measured only the first by itself.

1. **Rosters.** Each announcement searched for the head by reading whole entries, raced for the next, and read the winner's. Now the search reads no bodies, a
   node reads and announces for all its callers at once, and news for a list of over 64 goes by notice, with turns that come up exponentially. Burying 500 and
   announcing 500 more, the swarm read **1,972 MB in 38 entries before, and 342 MB in 9 after**. The price is 2 ms a line for a lone node that joins. Entries that hold only
   the changes would save more, but they change the bucket's format and need checkpoints, and were not built. 10,000 nodes will need them.
2. **Copies.** A late request was sent again after 40, 160, 520 ms and so on, by timings from before the jam, and never later than after 2 s.
3. **Carriers.** A writer that had waited 20 s stepped in. In a backlog that is all of them, and each unseated the last before it had found anybody else's tickets.
   Now the 20 s begin again with each new carrier.
4. **Polls.** Waiting writers and the fencers of dead ones read the ledger every 40 ms, and a job that is late gathers stand-bys.

## Backing off

100 nodes, of which 30 write and 12 scan, make 9,400 requests a second. Then the store can serve only 600. [The rules](mechanisms/protocol.md#when-the-store-is-slow)
came in these steps, each on top of the last:

| from the 60th to the 180th second, or later | writes of 720 | longest | queries | longest |
| --- | --- | --- | --- | --- |
| old code | 0 | | 0 | |
| slowness judged by answers; few reads for jobs at once; late copies | 0 | | 0 | |
| a request that was given up counts as slow | 688 | 18.3 s | 13 | 189 s |
| so do those still under way, and a copy is judged when it is due | 722 | 13.9 s | 18 | 125 s |
| fewer polls of leases and the board | 732 | 13.6 s | 17 | 119 s |
| fewer stand-bys, which look less often | 720 | 8.8 s | 36 | 67 s |
| forgetting quickly after an outage | 715 | 8.5 s | 36 | 92 s |
| the loser of a race for the board reads ahead | 704 | 9.6 s | 38 | 64 s |

With five other seeds the last row's longest query was 49 to 66 s. At 1,640 requests a query, twelve at once need 33 s of this store.

- **Answers come too late to steer by.** The node that we followed took over 16 s to notice, and by then the queue was longer than anybody waited.
- **An outage looks like a slow store**, and pauses chosen in it outlasted it: a query ended 11.3 s after an outage of 20 s, against 5.5 s in the old code. It is now 5.2 s.
- **The 92 s were not the change's doing.** One posting lost the board for 70 s on end, since a search ends on an empty slot that it saw some round trips ago.
- "Slow" is a fixed half second and not a multiple of the best time seen, which a node that starts in a jam would get wrong. A line that is always slower than that
  gets fewer polls for good. So does a shed whose own scans fill its link, and what that costs has not been measured. Reads of data files are never held back.

## Leases

**The dead stayed listed** because a watcher began its 50 s again after each slow or failed request. Now such a request only stops the count. With the store away for 20 s in every 45, the
old code had buried nobody after three minutes.

**The living were fenced** for a reason that we had not guessed. A heartbeat gave up each attempt after 2 s and ten round trips, and an attempt that was given up taught the node nothing
about round trips. So an idle node never finished a beat, while its busy neighbour had learnt that 4 s was prompt. On a store that takes 4 s, the old code
fenced 24 well nodes of 59, and the new none. One attempt is now patient, with short ones beside it.

## Sweeps

A change of tokens takes a slot of the floors. A sweep that took longer than the gap between two changes lost its slot, and the next had more to list.
The checker's record bears this out: none won in 640 s, with a change every 12 s. A sweep now steps over entries that delete nothing.

## Connections

One bound for all is wrong at one end: six idle connections cured a thousand nodes, but would have each of ten nodes open dozens for every query, at two round trips each with TLS.
So the swarm has 5,000, and each node keeps its share. Requests beyond that use a second pool, which closes a connection within a second of its last use.
Neither a plain bound nor a plain short timeout was measured against this.
