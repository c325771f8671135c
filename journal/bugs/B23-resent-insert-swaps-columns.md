# B23: an INSERT ... SELECT that is sent again puts values in the wrong columns

**Status:** fixed

**How it showed.** After DROP and CREATE with the columns in another order, the resent statement stored them swapped, with 200.
After ADD COLUMN it got 400.

**Cause.** It joined the job of the first attempt, and appended those rows by position to the table as it then was.

**Fix.** The id is tied to one table (see B5), so the first case gets 409. The names of the job's columns are checked as well, and
columns that were added since are NULL.

**Test.** `an_insert_that_joins_its_job_puts_each_value_in_the_column_that_it_names` in `crates/query/tests/engine/changes.rs`.

**Cost.** That of B5.
