# Writers that are stopped together do not leave in time

**Status:** fixed in the simulation; not tried again on [the whole farm](../the-whole-farm.md#the-load)

**How it showed.** When all 700 boards got SIGTERM within seconds, hundreds did not leave in their ten seconds, and stayed listed until they were fenced.

**Cause.** A node that leaves must have a fence committed in each table that it has written. A committer's own fence ends its work, and a node that takes over commits its own
requests before it looks for the others'. So each took over only to fence itself, at one version for each node.

**Fix.** A committer that is leaving keeps its own fence back while others keep coming, for 4 s at most. If it has just taken over, it first wins an empty version, since only a winner may search all the write queues.
With that alone, 300 writers on `rural` that were stopped at one instant all left in time. Stopped over 5 s, 20 did not: their leases were closed after 3 to 7 s, but they then backed off
from a roster that kept changing. A node that is leaving now backs off only after four looks, which left 3. One whose lease is closed now has 5 s more for the roster.

| not built | why |
| --- | --- |
| Searching all write queues before the first version | All take over at once, so 700 nodes would each read 700 fences. |
| Closing the lease without a committed fence | A version that the node had sent might still land. |

**Cost.** In a table with over three writers, a committer takes about a second longer to leave, and a node that must take over to leave writes one version more.

**Test.** `hundreds_of_writers_that_are_stopped_together_all_leave_in_time`, in `crates/table/tests/ledger/faults.rs`.
