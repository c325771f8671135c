# An id failed for good after two of its jobs had met a damaged summary

The history checker found it, with `--nodes 12 --duration 10m --seed 9104 --packs`: 108 attempts at one id got 500, though the summary had been written again.

A job that fails stays failed, and the next attempt goes on to the id's next job. A node gave summaries up at the first such failure, and took a second for final, since its own plan no longer read any.
But the second job need not be its own. A node that had left the first job for another reason, such as versions that were gone, planned the second with summaries.

A failure of a job that was joined now uses up no retry. The attempt passes over as many as there are, and posts one of raw rows.

Test: `an_id_is_answered_though_two_of_its_jobs_have_met_a_damaged_summary`. It makes the two jobs directly, so which reason left the first job in the checker's run is not known.
