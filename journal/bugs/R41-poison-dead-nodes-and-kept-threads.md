# R41: poison that spreads, dead nodes that stay listed, and a thread that is kept

**Status:** partly fixed: a cancelled statement can keep its thread, and a dead node outlasts two waves of dead watchers

**Found by** the history checker, and by reading the journal.

## A poisonous file killed seven nodes

**Cause.** A node that was sent a query's id planned it, and read ahead for it, while it looked for the job. If it died of that, no task's chain counted the death.

**Fix.** It does neither until it knows that the id has no job.

**Test.** `a_node_that_joins_a_job_opens_no_file_to_plan_its_query`. The checker's seed 9203 was run once before the fix and once after, and neither run showed the bug. Why three other nodes read the file that time is still not known.

**Cost.** A query with an id is planned up to one round trip later. It already waited for that look before it ran.

**No fix is possible for a query that has no job,** if its file takes down whole machines. After three deaths the fourth node sees the same whether they came of the file or by chance, and P12 has it run an innocent query.
For a task, quarantine settles that, by running it where it can kill only a process. Such a query runs there from the first, in the query worker. So a file that crashes its reader kills no node at all, and one that wrecks machines passes three with a job too.
A count could stop it at sixteen, as for a task. That would take a write before every look-up, and the client, which chooses each next node, can count as well.

`the_file_of_a_query_that_is_not_spread_kills_only_three_nodes` stays as the expected failure. `a_query_that_is_not_spread_outlives_three_deaths_by_chance` runs the same steps and asks the opposite.
`a_file_that_kills_the_process_that_reads_it_kills_no_node_outside_a_job` shows the rest.

## Sixteen deaths by chance

The same argument holds for a task. Whatever the limit is, so many deaths by chance look like a task that wrecks machines, and without a limit that task takes the whole swarm.
`a_query_survives_any_number_of_deaths_by_chance` and `a_task_that_no_quarantine_holds_kills_sixteen` differ only in what the seventeenth node would meet, so one of them must fail.

## A dead node stayed listed

**Cause.** If its three watchers die 39 s after it, they are late at 81 s. The next node then counted a whole lease time for itself, since it believed no date.

**Fix.** A watcher that finds a node late already counts the heartbeat's age, and then gives it one grace. The age is the least of three: by the heartbeat's own date, by the store's date for it, and the time for which the watcher's clock has kept pace with the store's.
So neither a leap nor a heartbeat that was held up adds to it. No format has changed, and fencing a live node would still cost only its id.

**Tests.** `a_dead_node_is_listed_as_such_within_two_minutes_though_all_its_watchers_die_first` was an expected failure. `a_leap_of_the_stores_clock_does_not_make_a_new_watcher_fence_an_idle_node` is new.

**Cost.** One GET when a watcher comes to a late node. After an outage such a node has its grace of 10 s and eight round trips, and not a whole lease time.

**Still open.** If the watchers' watchers die 39 s later again, nobody looks until 120 s. Only a node that reads every lease could rule that out, at a cost that grows with the square of the swarm.
Test: `a_dead_node_is_listed_as_such_within_two_minutes_though_their_watchers_die_too`.

## A cancelled statement keeps its thread

This is open, and no fix was built. DataFusion's planner has no place at which it can be stopped. Unwinding it from the allocator [killed nodes](new-nodes-die-of-a-refused-allocation.md).
Ending the worker at once would let one client keep every long query from ending. Planning in a process of its own would mend it.

Two ways to hold the thread from outside were weighed, and neither was built. Parked for good, by a signal or in the allocator, it may hold a lock that other queries need.
Made to sleep for most of the time, it would let the test pass. But planning that now ends by itself in half a minute would then last until the worker is replaced, and that ends the long query beside it.

Test: `planning_stops_when_its_client_hangs_up_beside_a_long_query`.
