# R41: poison that spreads, dead nodes that stay listed, and a thread that is kept

**Status:** partly fixed: a node that joins a job no longer reads its files

**Found by** the history checker, and by reading the journal.

## A poisonous file killed seven nodes

**Cause.** A node that was sent a query's id planned it, and read ahead for it, while it looked for the job. If it died of that, no task's chain counted the death.

**Fix.** It does neither until it knows that the id has no job.

**Test.** `a_node_that_joins_a_job_opens_no_file_to_plan_its_query`. The checker's seed 9203 was run once before the fix and once after, and neither run showed the bug. Why three other nodes read the file that time is still not known.

**Cost.** A query with an id is planned up to one round trip later. It already waited for that look before it ran.

**Still open.** A query that has no job kills each node that its client sends it to. Counting that would take a write before every look-up.
A file that crashes its decoder ends only the query worker, so this needs one that takes the machine down. Test: `the_file_of_a_query_that_is_not_spread_kills_only_three_nodes`.

## A dead node stays listed

This is open, and no fix was built. If its three watchers die 39 s after it, they are late at 81 s. The next node must then see 40 s of silence for itself, and a grace, since it believes no date.
A fourth watcher only moves the case. Each heartbeat could carry its node's counts of its neighbours' silence, but that changes the format of leases, and how soon a node is fenced, for the sake of a status.
No write or task waits for an idle node's lease. Test: `a_dead_node_is_listed_as_such_within_two_minutes_though_all_its_watchers_die_first`.

## A cancelled statement keeps its thread

This is open, and no fix was built. DataFusion's planner has no place at which it can be stopped. Unwinding it from the allocator [killed nodes](new-nodes-die-of-a-refused-allocation.md).
Ending the worker at once would let one client keep every long query from ending. Planning in a process of its own would mend it.
Test: `planning_stops_when_its_client_hangs_up_beside_a_long_query`.
