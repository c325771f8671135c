# B60: One worker's broken disk or small memory failed a query that the others could run

**Status:** fixed

**How it showed.** A node that could not spill failed the same task four times while the sound nodes were busy, and the query got 500. A task that did not fit on a small node ended the job with 422.
A full disk had already ceased to count as a mistake in the SQL.

**Cause.** Failures were counted whichever node they were on, and want of memory was taken for the query's own fault.

**Fix.** A task fails its job once four different nodes have failed at it, or all that there are. A node waits twice as long after each of its own failures. A task that is too large is tried on
a second node, and on up to eight while they have less memory than the node that took the query.

**Test.** `jobs::faults::one_broken_node_does_not_fail_a_job_while_the_others_are_busy` and `a_task_that_is_too_large_for_every_node_is_soon_refused`.

**Cost.** A spread query that fits nowhere is refused after two tries of a task instead of one. Four broken nodes, or two that are too small of which the second is as large as the node that was asked,
can still fail a query that another could run. No format changes that another build reads.

**Review.** An independent review ran the scenarios of a full disk, a broken disk and a small worker on the merged code, and they held.
