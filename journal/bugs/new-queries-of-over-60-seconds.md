# Queries took 60 and 65 s on a busy machine

**Status:** partly fixed: two needless waits are gone, and a backlog still passes the limit

**How it showed.** Two queries took 60 and 65 s under random faults on a busy machine. One of seven runs of the history checker, at a load average of 170 on 32 cores, then had seven waits over the limit, of up to 72 s.
Three runs of the same program beside it had none.

**Cause.** In that run the store, which shared the starved machine, took a median of 0.15 to 0.37 s a request for a minute after the outage, where 0.02 s is usual. Tasks were finished throughout, at 13 to 35 a second, and only six
of about 3,400 had been handed back. So the swarm was working off a backlog of jobs, some of ten stages, and nothing was stuck. Whether the first two queries had the same cause is not known.

**Fix.** None: that run's record showed no wait to remove. [Two stuck nodes](B59-two-stuck-nodes.md) could also make a query late, and no longer do.

A swarm refuses new queries only once eight jobs have been open for 10 s, so a burst is taken on whole, and nothing sheds it. Refusing sooner would not help a client that tries again, whose wait is the same:
the work takes as long as the processors need for it. Only slower clients or more processors shorten that.

**Test.** `jobs::overload::a_backlog_on_starved_nodes_is_worked_off_within_a_minute_of_a_death` makes such a backlog on the simulated clock, and is expected to fail. It is 3,456 s of tasks for 22 seats, which is 157 s, so no scheduler can pass it. With real nodes, `queries_finish_in_time` fails when this happens.

**Cost.** None.

**Review.** An independent review ran the checker once more, at a load average of 190. The longest wait was 51 s, and the store took a median of 0.20 s in its worst ten seconds. It had no quiet machine.

**A later trace.** An independent review traced a query of 71 s on a store that was not starved. One task had a stuck holder and a dead one, and its third attempt came 25 s after the second. A third attempt waits 15 s,
so that the deaths of the first two would have been noticed, and that wait began again when one was. It now runs from the last claim. Test: `jobs::faults::the_wait_for_a_third_attempt_does_not_begin_again_when_a_death_is_noticed`. It costs nothing.
In the same trace each of two later stages took 11 to 13 s, because tiny tasks were claimed late: they waited for seats, or were placed on nodes that had since been struck. Such waits add up over the stages.

**Tasks of a node that has gone.** A second review found one of those waits. A busy node leaves another's unclaimed task for 3 s, in the hope that its own node will come, and did so in every stage even if that node had been fenced or had left.
Such a task now takes its turn at once. Test: `jobs::faults::a_busy_swarm_does_not_wait_to_be_idle_before_it_takes_the_tasks_of_a_fenced_node`, in which a stage took 3.7 s before and takes under 2 s now. It costs nothing, and another review read it and found nothing.
The waits for seats, and for a node that is paused or cut off but not yet fenced, remain. The run that was traced was not repeated.
That review also tried to make the shorter wait for a third attempt cost a node. It cannot: a task goes into quarantine by the number of its unexplained attempts, and not by their times.

**On 100 nodes.** With a store that took half a second a request, a query [took 231 s](../independent-checks.md#ten-minutes-on-100-nodes-on-a-crowded-machine), though its tasks were done in 13. Each node that is joined reads the chains of all those tasks afresh, a few
at a time while the store is slow, and the client moved on every 20 s. That this is what took the time is inferred, since reads are not in the record. A client that stays with one node would not begin again. This was since [measured, and partly mended](new-each-join-begins-from-nothing.md).

**A DELETE that is sent again.** In one such run a DELETE that had been applied was sent again, waited a minute for memory, and got 429. Like any DELETE, it takes its grant before it looks for an earlier outcome.
An independent review found no promise that this breaks: the 60 s are for queries, a minute's wait is answered with 429 (P62), and 429 does not say that nothing was applied (P25). So it has no test, and is not a known issue.

**Meanwhile.** Do not count on the 60 s while the store or the nodes are short of processors.
