# A repair stops at a hole that no listing or hint shows

**Status:** fixed

**How it showed.** An independent review lost two versions of a table, and gave the repair listings and an outline from before the second. It gave up the two sound versions behind that one as well, and reported only the first loss.

**Cause.** An empty slot beyond every witness was taken for the end of the ledger, even if the same read had brought later versions.

**Fix.** Such a slot is read again, since a writer may have filled it meanwhile. If it is still empty, it is a lost version.

**Test.** `a_repair_keeps_the_versions_behind_a_hole_that_no_listing_or_hint_shows` in `crates/table/tests/ledger/repair.rs`.

**Cost.** One more GET, if a check meets a writer.

**Review.** An independent review read the fix and found no fault. It injected no faults of its own.
