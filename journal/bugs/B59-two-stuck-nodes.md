# B59: Two stuck nodes passed a task back and forth while others were idle

**Status:** fixed

**How it showed.** Two nodes that got no data files took turns at one task, and the query had no answer in 60 s.

**Cause.** Every attempt starts the stand-bys' wait anew, and only the node that had tried last held back. So the two that were first in line were always due first.

**Fix.** Any node that has tried a task waits 4 s longer than those that have not, also while another holds it.

**Test.** `jobs::faults::two_stuck_nodes_do_not_pass_a_task_back_and_forth`.

**Cost.** A task that every node has handed back, as in an outage, starts again up to 4 s later.

**Review.** An independent review ran its scenarios again on the merged code, and they held.
