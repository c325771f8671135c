# A lost `job` gives a query's id a second answer

**Status:** fixed

**How it showed.** A spread query with `random()` and an id was answered, its object `job` was deleted, and a new node gave other rows for that id (P30, P80).

**Cause.** Only the job says which folder has its answer, and a lost job looks like one that was never made.

**Fix.** Whoever waits for a job that has an id sees to it that `job.copy` is there, before any client hears how the job ended. Whoever looks an id up reads both at once, and puts a missing job back from its copy, unless the floors say that it was swept.
Where a job is deleted on purpose, to free its id, the copy goes first. The loss of both is [not noticed](B11-a-lost-version-forks-the-ledger.md).

**Test.** `an_id_has_one_answer_though_its_job_is_lost` in `crates/apiary/tests/swarm/ids.rs` was expected to fail. It now demands the first answer where an error would have done, and also loses the copy, and asks a node that spreads nothing. The tests of damage harm the copy too.

**Cost.** A query with an id makes two more GETs, and a spread one a PUT of its plan, none of them with a round trip of its own. Earlier builds make no copies, and leave them for a new node to sweep.

**Review.** An independent review read the races of the copy with a sweep, a repair and a new job of the same id, and found no second answer. A swept job that had tasks does not come back. One that never had any is not named in the floors, and can while its copy is there. The rewritten test is stricter.
