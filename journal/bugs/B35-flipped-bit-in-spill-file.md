# B35: a flipped bit in a spill file gives a wrong sum

**Status:** fixed

**How it showed.** One bit flipped in a file under `cache/spill` gave 200, and a sum that was off by 16.

**Cause.** Spill files had no checksums, and DataFusion reads them without validation.

**Fix.** `runtime/spill.rs` makes all spill files. Each block of 128 KiB has a checksum that is kept in memory, so blocks that are changed,
swapped or cut off are all found before any byte is decoded. The query gets 503, and a task is left to another node.

**Test.** `a_spill_file_that_is_spoilt_changes_no_answer` (crates/apiary/tests/queries.rs) and
`a_file_that_was_changed_or_cut_short_is_an_error`.

**Cost.** A hash and a copy of each byte that is spilled, not measured. Passing the limit on spilled bytes is now 422.

**Review.** An independent review read the layer and its tests, which also cut a file short, and found no fault. It injected none of its own.
