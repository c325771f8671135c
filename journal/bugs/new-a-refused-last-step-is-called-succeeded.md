# A query whose last step was refused is shown as succeeded

**Status:** fixed

**How it showed.** A spread query got 422 for want of memory in its last step, and its id was then `succeeded`. So it was after any other error there that was not the query's own.

**Cause.** Such an error may pass, so it cannot take the slot `last-step`, which is for ever. Nothing else recorded it, and a job that nobody waits for is shown by its tasks.

**Fix.** When a node has given up, after all its own further attempts, it writes the time and the error to the hint `refused`, also if the answer breaks off. The job is then `failed`, with that error, until a node waits for it again.
The client's error waits up to 2 s for that write, which is then kept up in the background.

**Test.** `a_spread_query_whose_last_step_is_refused_has_failed_until_it_is_answered` in `crates/apiary/tests/swarm/ids.rs`.

**Cost.** A new kind of object, which an earlier build neither reads nor sweeps. Such an error takes three round trips more, and following a last step a GET more.
