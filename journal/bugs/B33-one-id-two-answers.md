# B33: The same query id gave two different answers

**Status:** partly fixed

**How it showed.** The history checker's `joins_get_the_same_answer` failed one run in three: an id named version 136, and later 164. An independent review then
made it happen at will, by removing a kept partial result or the results of a job's tasks after the job's files had been collected.

**Cause.** A job's pins ended when it left the board, though it could be joined for much longer. A joiner that had to read the table again found the files gone, and
started at the newest version, while a node with a warm cache still gave the first. A job whose results were lost had its id freed at once, with the same effect.

**Fix.** A job that can be joined keeps its pins until it is swept, unless it was cancelled, or succeeded and its last step reads no table. The collector finds such jobs
in the board's entries since its floor, so no listing can hide one. A lost result leads to a second job on the same versions. And before any row leaves, a node claims
the slot `jobs/KEY/NONCE/answered` for the versions that it has read, and gives no others than are in that slot. So pins that came too late cost a 503, and never a second answer.

**Test.** `swarm::ids::an_id_has_one_answer_after_its_version_has_left_the_history`, and `jobs::litter::a_finished_job_keeps_its_pins_until_it_is_swept_if_a_joiner_would_need_them`.
The checker's limits are as they were. It was told that the new slot is swept with its job, as `end` is.

**Cost.** One PUT and one round trip more for a spread query with an id. A node that collects reads each board entry, and each job with its plan and its end, once.
Replaced files can stay for up to about three times `--sweep` longer. A job's header has two new fields, which an older node ignores, so its collector keeps only the files of open jobs.

**Meanwhile.** The versions are now always the same, but the last step of a job is run again by each node that is joined. If that step calls `random()`, has a `LIMIT` without a full order, or adds
floats, the rows can differ. Only `random()` has been seen, in `an_id_has_one_answer_though_its_last_step_draws_random_numbers`, which is expected to fail. The cure is to store that step's rows, and was not tried.
