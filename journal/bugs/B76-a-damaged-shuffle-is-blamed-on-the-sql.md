# B76: a damaged shuffle is reported as invalid SQL

**Status:** fixed

**How it showed.** With a bit flipped in a task's output, the query got 400 `invalid_sql`.

**Cause.** The decoder's error was taken for the query's.

**Fix.** Each frame of an output has a checksum, and a mismatch is a `damaged` error that names the object.

**Test.** `an_object_that_is_damaged_swapped_cut_short_or_gone_fails_by_name` in `crates/query/src/distributed/tests/proof.rs`; the outputs in `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** A checksum for each frame.
