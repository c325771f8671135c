# B33: The same query id gave two different answers

**Status:** fixed

**How it showed.** The history checker's `joins_get_the_same_answer` failed one run in three: an id named version 136, and later 164. An independent review then
made it happen at will, by removing a kept partial result or the results of a job's tasks after the job's files had been collected.

**Cause.** A job's pins ended when it left the board, though it could be joined for much longer. A joiner that had to read the table again found the files gone, and
started at the newest version, while a node with a warm cache still gave the first. A job whose results were lost had its id freed at once, with the same effect.

**Fix.** A job that can be joined keeps its pins until it is swept, unless it was cancelled, or succeeded and its last step reads no table. The collector finds such jobs
in the board's entries since its floor, so no listing can hide one. A lost result leads to a second job on the same versions. And before any row leaves, a node claims
the slot `jobs/KEY/NONCE/answered` for the versions that it has read, and gives no others than are in that slot. So pins that came too late never cost a second answer, and at worst a 503.

**Test.** `swarm::ids::an_id_has_one_answer_after_its_version_has_left_the_history`, and `jobs::litter::a_finished_job_keeps_its_pins_until_it_is_swept_if_a_joiner_would_need_them`.
The checker's limits are as they were. It was told that the new slot is swept with its job, as `end` is.

**Cost.** One PUT and one round trip more for a spread query with an id. A node that collects reads each board entry, and each job with its plan and its end, once.
Replaced files can stay for up to about three times `--sweep` longer. A job's header has two new fields, which an older node ignores, so its collector keeps only the files of open jobs.

**Review.** An independent review found three more ways to two outcomes, and fixed them as far as is said here.

- Each node that is joined runs the last step again, so `random()` gave other rows, as an unordered `LIMIT` or a sum of floats could. An answer of up to 256 KiB is now put into `answered`, and everybody is given it from there,
  also when the job's files are gone, which used to be a 503. Test: `an_id_has_one_answer_though_its_last_step_draws_random_numbers`. It costs a larger PUT, which a joiner sends too. No released build reads the slot.
- A node that found no job and ran the query by itself gave newer versions than a job that landed meanwhile, from a node that its client had given up on. It now looks again before its first row.
  Test: `a_node_that_began_before_the_job_landed_gives_the_answer_of_the_job`. It costs one GET and one round trip for every query with an id that stays on its node.
- A cancel that found an id's second job said `cancelled`, and a node that could still answer from the first job did so afterwards. A joiner of a job whose last step reads tables now looks at the later jobs too, for one GET more.
  Test: `jobs::faults::an_id_whose_second_job_was_cancelled_is_not_answered_from_its_first`, which was not run without the fix.

The change to the checker is as strict as before: `answered` may be won again only after a deletion, and after the floors have named its job, exactly as `end` may.
One schedule is left in which `joins_get_the_same_answer` can fail although no promise is broken. The checker takes an answer to be a job's if the id has a job just afterwards, and a late job can land in that round trip, after a local answer.

That schedule needs two nodes that disagree on whether to spread the query, and has not been seen. To close it, every query with an id would have to write to the bucket, even one that stays on its node.
The check has not been taught to excuse it, since it would then be less strict.

**Long answers.** An answer of more than 256 KiB had the same versions each time, but each node made its rows afresh. Now a node writes such an answer to the bucket in parts, under a name of its own,
and then claims the slot `jobs/KEY/NONCE/kept` for that name. Rows are given only from the bucket, and an answer ends well only if they are the ones in the slot. The first row waits for the claim, but for at most 10 s;
a node that has begun to send by then, and loses the slot, breaks its answer off.

Tests: `an_id_has_one_long_answer_though_its_last_step_draws_random_numbers`, which was expected to fail before, and `of_two_long_answers_that_race_only_one_is_sent_to_its_end`.
The tests of damage harm both new kinds of object. The checker was told that `kept` is swept with its job, as `end` and `answered` are.

It costs an upload and a download of every long answer of a job with an id, which the command line, the console and the Python client always give: a PUT and a GET for each MiB, room in the bucket until the job is swept,
and up to 10 s before the first row. On a thin uplink a large export is as slow as that link. Send it without an id to avoid this. The slot is read only by the build that made the job, but an older build does not sweep it.
A long answer that nobody has written to its end, and whose files have gone, gets 503 until its job is swept.

**Review of long answers.** An independent review compared answers of many types with and without an id and on two nodes, broke one midway, and sent crowds and stalled readers to a node of 256 MiB. No id gave two answers, and no cut answer passed for whole.
It found one new bug. A batch is cut into parts, and each part of a column of lists of strings, or of a dictionary, carried the strings of the whole batch. An `array_agg` of 25 MB came back as 82 MB, and two answers that a node of 256 MiB used to give got 422.
Each part now keeps only its own strings, for one more copy in memory. Test: `a_long_answer_of_lists_or_dictionaries_is_no_larger_for_being_kept`. Another review read that change and found nothing.

The change to the checker treats `kept` exactly as `end`, and the narrower pattern in the tests of damage still matches every output of a task in their fixture, so both are as strict as before.
The review left the one schedule in which `joins_get_the_same_answer` can fail. In it the local answer is decided before the id has a job, so no promise is broken. Only a write before every local answer could bar that job,
since the node may die at once and nothing else would tell of its answer. A node could instead go on calling the id `local`, but it would then hide a running job from those who follow it.
