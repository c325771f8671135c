# new: a load after an interrupted one and a TRUNCATE leaves out a batch

**Status:** fixed

**Found by** an independent test of the operator's tools. The second load said that all rows were in, and the first batch was missing.

**Cause.** That batch was committed but not noted, so it was sent again under its key, and answered as a repeat. Keys outlive their rows. `--id` after a `TRUNCATE`, and a `RESTORE`, had the same effect.

**Fix.** If an answer names a version whose rows are gone, `Client::write_anew` sends the batch under a key made of the old one and that version. Loads at once agree on it.

**Test.** `test_an_id_does_not_pass_off_rows_that_are_gone_as_loaded`. **Cost.** Such a batch is sent twice.
