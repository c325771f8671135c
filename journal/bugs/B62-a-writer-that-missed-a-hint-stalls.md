# B62: a writer that missed one hint confirms nothing for minutes

**Status:** fixed

**How it showed.** A writer that had been idle, and could not read the outline in time, read every version since its last write.

**Cause.** It had no other way to skip ahead. One that was paused could also skip the version that fenced it.

**Fix.** After a long streak it loads the table's state and skips to just before its receipt. A writer that finds itself fenced when it steps in gives up its lease.

**Test.** `an_idle_writer_with_no_usable_outline_does_not_read_every_version_it_missed` in `crates/table/tests/ledger/damage.rs`; `a_writer_that_sleeps_through_the_closing_of_its_lane_writes_again` in `collection.rs` beside it. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** Such a writer loads the table's list of files.
