# Questions with ids jam their own node when the store takes a second

**Status:** fixed

**How it showed.** On two idle nodes and a store that was 1 s slower, ten users who asked for one row waited 21 to 32 s at the median. Without ids they waited 2.5 s.

**Cause.** So that its rows need not wait a whole round trip, each query sent up to 36 looks for its id's job while it ran. Those were reads that give way, of which a slow store gets a few at a time.
A look that had queued was too old to count, and the query's last look queued behind them all.

**Fix.** The looks are gone. One is sent when the rows are ready, and it does not give way. At the start only the id's statement slot and `working` are read: a query takes that slot before it becomes a job,
so an empty one means that there is no job. If the store has lost the slot, the last look still finds the job, and if it has lost the job, the slot leads to its copy.

| not built | why |
| --- | --- |
| One look under way at a time | It saves about a third of a round trip, for a read in each round trip that the query runs. |
| Counting a look that came back just before the rows | Safety would rest on how soon a job can be answered. |
| Not reading `working` | A quick second run would not disown a slow first, whose older answer a third sending could then get. |

**Cost.** On a distant store, a light question with an id waits for one doubled read after its rows, where it waited for the next of several under way: about 60 ms more on `rural` (estimated). A client that joins a job makes one more read in turn.
Three keys are read, and not two, until an id has one record. Work of over 0.3 s still writes its `note` and `end`, and reads both once a second.

**Test.** `its_id_is_looked_for_under_three_keys_and_its_job_only_once_the_rows_are_read`, in `crates/query/tests/engine/local_ids.rs`.
