# A repair of many lost summaries takes very long

**Status:** fixed

**How it showed.** An independent review deleted the 201 summaries of a file. `apiary repair` had not finished after five minutes.

**Cause.** It read and summarised the whole file for each lost summary, once for the plan and again to put it back.

**Fix.** The summaries of one file share one computation (`repair/files.rs`).

**Test.** `a_file_is_not_summarised_anew_for_each_of_its_lost_summaries` in `crates/table/tests/ledger/repair.rs` counts them.

**Cost.** All the summaries of a file are held until the last of them has been dealt with.

**Review.** An independent review only read the fix, and found nothing.
