# B71: A long export broke off, however often it was tried

**Status:** fixed

**How it showed.** With `--sweep 5s`, a slow reader got 670,254 of 3,240,000 rows and then a broken connection.

**Cause.** A job leaves the board with its last task, and was deleted one sweep later although its rows were still being read.

**Fix.** The node that streams an answer pins the job's folder, and the job's versions, in its lease until the stream ends. A sweep spares the jobs that are pinned.

**Test.** `swarm::ids::a_job_is_not_swept_while_its_answer_is_read`.

**Cost.** An extra heartbeat for an answer that takes over a second. A sweep that would delete a job's rows reads every lease, at a dozen GETs a node. An older node that sweeps ignores these pins.

**Review.** An independent review ran its scenarios again on the merged code, and they held. It read how the pin is taken, and found no way to lose it but the fencing of its node.
