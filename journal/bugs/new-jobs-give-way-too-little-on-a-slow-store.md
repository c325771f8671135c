# On a slow store, jobs read slightly more than is promised

**Status:** fixed

**How it showed.** In both checks of P71, each on an overloaded machine, 2.21 reads for jobs were under way at a node. The promise is 2, and the scenario allows 2.2. Writes went on.

**Cause.** There were two. A read whose caller had lost interest gave its turn to the next at once, though the store was still working on it. And the reads of the slot `answered`, and those of a job's last step, did not wait for a turn at all.

**Fix.** A read that has been sent keeps its turn until it is answered or given up. Those other reads now give way like the rest.

**Test.** `jobs::overload::on_a_slow_store_two_reads_for_jobs_are_under_way_at_a_node`. The scenario `queues/on_a_slow_store` of `blackbox/` first showed it, and now finds 2.00.

**Cost.** While the store is slow, queries get about a tenth fewer reads, and the rows of a job's answer wait in line with them.

**Review.** An independent review read the fix for a turn that is never given back, and found none: a read that has lost its caller still ends by its own deadline, and those who wait go on as soon as the store recovers.
The history checker, with a slow store among its faults, passed with a longest wait of 21 s.
