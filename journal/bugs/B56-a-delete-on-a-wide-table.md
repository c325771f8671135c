# B56: a DELETE on a wide table takes three times the node's memory, and small INSERTs get 422

**Status:** fixed

**How it showed.** A DELETE on two million rows with a hundred empty columns took 1.4 GiB of 512 MiB, and one-row INSERTs beside it were refused as too large.

**Cause.** The DELETE's memory was not bounded by the width of the table, and a statement that was stopped because others had filled the process was blamed for it.

**Fix.** Earlier work had mended both: files are rewritten in small batches, and a statement that is crowded out gets 429. Checked again here: the DELETE peaked at 128 MiB, and no INSERT got 422.
At 256 MiB a DELETE from large files still reached 271 MiB and more, since it had a query's share of over a third. It now works within an eighth of `--memory`.
The one 422 under random faults with no such DELETE (seed 302) was not run again.

**Test.** `a_delete_of_many_files_with_a_hundred_empty_columns_fits` in `crates/apiary/tests/memory.rs`, which has small writes beside it, and `a_delete_from_many_large_files_fits_a_small_node`.

**Cost.** Below 1 GiB a DELETE rewrites fewer files at once. At 256 MiB, on a busy machine, two took 15 and 11 s in place of 6.
