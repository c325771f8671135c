# A query whose last step was refused is shown as succeeded

**Status:** fixed

**How it showed.** A spread query got 422 for want of memory in its last step, and its id was then `succeeded`. So it was after any other error there that was not the query's own.

**Cause.** Such an error may pass, so it cannot take the slot `last-step`, which is for ever. Nothing else recorded it, and a job that nobody waits for is shown by its tasks.

**Fix.** When a node has given up, after all its own further attempts, it writes the time and the error to the hint `refused`, also if the answer breaks off. The job is then `failed`, with that error, until a node waits for it again.
The client's error waits up to 2 s for that write, which is then kept up in the background.

**Test.** `a_spread_query_whose_last_step_is_refused_has_failed_until_it_is_answered` in `crates/apiary/tests/swarm/ids.rs`.

**Cost.** A new kind of object, which an earlier build neither reads nor sweeps. Such an error takes three round trips more, and following a last step a GET more.

**Review.** An independent review found that the fix lost a cancel. Two clients waited for one id, and one got 503. Until the other's node next wrote `attended`, a cancel was answered `failed` and the work went on:
on real nodes with that one 0.6 s from the store, but not on `c3ca109`. Such a cancel now waits to see whether `attended` is renewed, so within 10 s of a refusal it can take that long.
`a_cancel_just_after_a_refusal_counts_if_another_client_still_waits` in `crates/swarm/tests/jobs/scheduling.rs` failed without that. A mere look in that moment still says `failed`, as one client was told.
Another review only read that wait. It is bounded, and the cancel must still claim `last-step`, so it cannot undo an answer. It does not read that slot meanwhile, so if the other client is answered before `attended` is renewed, the cancel still says `failed`.
