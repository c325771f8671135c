# Queries took over 60 s on a busy machine, and a spilling query once hung

**Status:** not reached

**How it showed.** Two queries took 60 and 65 s under random faults on a busy machine. One run of the history checker, at a load average of 170 on 32 cores, then had seven waits over the limit, of up to 72 s.
Three runs of the same program beside it had none. The hang is told in [query-memory](../query-memory.md#a-query-that-hung).

**Cause.** In that run the store, which shared the starved machine, took a median of 0.15 to 0.37 s a request for a minute after the outage, where 0.02 s is usual. Tasks were finished throughout, at 13 to 35 a second, and only six
of about 3,400 had been handed back. So the swarm was working off a backlog of jobs, some of ten stages, and nothing was stuck. Whether the first two queries had the same cause is not known.

**Fix.** None. No attempt was made to bring the hang about again.

**Test.** None that fails every time. `queries_finish_in_time` fails when this happens.

**Cost.** None.

**Meanwhile.** Do not count on the 60 s while the store or the nodes are short of processors.
