# Reviewing changed tests, and the black-box checks in format 2

An independent review read the changes to existing tests, checker rules and planted bugs from `b37c959` to `3e87f15`. It built nothing, so its verdicts on Rust tests and plants come from reading.
It did not read the changes to the console's and clients' drivers, and read only part of those to `ledger/damage.rs`. Its own mends below have not been reviewed.

## Changed tests

| change | verdict |
| --- | --- |
| The checker accepts a keyed write that its own version sets back | Corrected. One write could excuse lost writes of two versions, and the rule counted commit requests, though one may hold both writes. |
| The last look for a query's job counts for six round trips | **A weaker promise.** They are this node's round trips, so a job on quicker links can be answered within them, and one id that is at two nodes at once can get two answers. Each is right for its version. Not reproduced. http.md now gives the window. |
| Skipped versions, and a data file behind its copy by series, are not read | No answer is wrong. "Is an error" in P79 and P80 now holds only for what is read, and only `apiary check` finds the rest. Documented. |
| A checkpoint after a skip lacks earlier tombstones | Documented in readers.md. No frozen promise names them. |
| `damage/kinds.rs` plants dummy manifests | Those rows show next to nothing. `catching_up.rs` and the vandal harm real ones on the simulated store. |
| The ASOF case of `copies.rs` is compared with Apiary's own uncut plan | Enough for the cutting. `series_order.rs` holds the operator to a plain join. |
| `contents` in `upgrades/format.rs` skips a file that has gone | As strict: the maps that are compared still differ. |
| Urgent reads may take 110 requests, and not 70 | Looser, for a tail of 520 ms in place of 700. It is a deliberate trade. |
| `a_test_for_null_is_free` expects another plan in its second case | The answer is still compared. It no longer shows that latest rows serve the files without NULLs. |
| The rest: renames, refusals of what is now supported, `damage_a_file`, the backup's check from version 0, the plants | As strict, or stricter. |

## Scenarios

The first run had 335 of the 381, on a build from before `d1b7406`, at a load of up to 200, and 20 did not hold. Six of those need an earlier binary, and `many_idle_tables` is real.
The other 13, and one that held, were run again on `d1b7406` or, the last of them, on `8862165`, at a load of 140 to 360:

| scenario | cause | then |
| --- | --- | --- |
| `queues/a_crowd` | **Real.** The query worker ends again and again, for memory or for a thread that works for nobody: 5 times, then 9. A light query waits over 10 s. | broken |
| `queues/heavy_queries` | Nothing queued. It now sends 14, and fails unless some wait. Its cap of three is twelve, since nine may run long without a grant. | **broken**, as above |
| `queues/on_a_slow_store` | **Real.** The node and its worker each allow two reads for jobs: 3.73, then 3.85. | broken |
| `queues/a_slow_node` | Probably the load: three scans were held up, and not two. Unchanged. | held |
| `doors/the_console` | No browser was found. Unchanged. | held |
| `rescue/a_repair_takes_a_stale_listing` | Its lines replaced 85 of its own rows, whose sum is exactly what was missing. Their times now differ. | held |
| `carrying/a_load_from_a_pipe` | No CSV is sent before its first MiB is read. It now sends more. | held |
| `carrying/a_load_whose_files`, `tokens_that_change` | A load knows its files, and a restore revokes tokens. Each now checks the default and the flag. | held |
| `jobs/one_id_has_one_version_after_its_kept` | Upkeep had deleted the file first. | held |
| `operations/the_demo` | Each node has a query worker. | held |
| `operations/a_directory_is_synced` | Probably a hedged PUT, which renames twice. Each copy's bytes, and the first name, must be synced. | held |
| `mistaken/a_checkpoint_that_holds` | A merge came in between. It has no upkeep now, and confirms that the checkpoint is read. | could not run, by a mistake in the mend; then held |
| `ledger/a_bad_read_of_its_own_version` | It now confirms that a read after the 412 is garbled. | held |

Of the 46 that the first run did not reach, 21 were run, on `8862165` but for one on `be0d481`, and 20 held. `rescue/nodes_whose_reads` sent deleted points again, which now puts them back.
It is mended, but **has not been run since**. Sixteen of `steps/` and nine of `upkeep/` have not been run in format 2. `contract/what_is_not_supported` held on `be0d481`.

## Random runs

`run.py --added --duration 120 --nodes 4 --rows 200000 --seed 1 --faults "" --gap 2`, which has 33 of the added faults. `tight_joins` no longer excuses a 422, and `local_dates` asks the first question of `local_days`.

| build | its lines | result |
| --- | --- | --- |
| `d1b7406` | as they were | Some 700 violations, since neighbouring rows were one point. Also one 404. |
| `8862165` | a few nanoseconds apart | 82, since a line still replaces rows of its microsecond that came by other ways, as documented. Also one 404. |
| `8862165` | with their batch and half as tags | Passed, and all 43 planted errors were caught. |
| `be0d481` | the same | Passed. |

**The 404 was real.** A query that was sent again under its id was told that its job's version had left the history, where J5 promises a fresh start. `cad0ad0` mends that, but has no test, and the third run passed without it.

Lines are now sent again on purpose only if no DELETE can have taken them. A retry that straddles a DELETE could still raise a false alarm.

## From `0411698` to `dc93bde`

An independent review read these changes to the product and to existing tests, and also `ebb3ed4`. It built nothing, and read only one of the new scenarios.

| change | verdict |
| --- | --- |
| `a_cold_scan_fetches_little_twice` bounds a mean of three seeds, in place of a ratio | **Weaker.** Four more links had to bring the scan to 0.65 of its time. On the original seed they brought 107.9 s to 62.8, and now bring 93.6 to 71.0, which is 0.76. That seed alone also misses the new bound of 70.2 s; the others take 67.3 and 59.9. The test has no faults. The review wrote the old assertion as `four_more_links_save_over_a_third_of_a_cold_scan`, which is expected to fail. |
| `ebb3ed4` lets a cell have the time of a first row | **Weaker.** It would pass if every cell had the time of its own first row. The review wrote `assert_later_times_begin_buckets`, which allows that only to the earliest cells of a row group. The states are compared as before. |
| `stock.rs` keeps some second copies, and a card of 5 MB/s keeps its tiles | As strict: exact values, for the new policy. |
| `full_size.rs` has a common sensor, slices, and a file without a copy | The assertions are unchanged, on a more uneven table. |
| Sums with an offset may come from rollups | As strict. They are still compared with the rows, and offsets that cancel took their places among the refusals. |
| A dead node whose watchers die is no longer expected to stay listed; `mistaken/a_checkpoint_that_holds` accepts no error; the checker reads fences that have checksums; the disk cache's tests | Stricter. |
| The checker excuses early fences, a 500 that names the format, and versions that both add rows and remove files | Only with `--format-1`, and only before the first node of format 2 starts. Other runs are judged as before. |
| Two clean-ups ignore errors, and the store and the proxy have 60 s to start in place of 10 | None of these judges a node. |
| A query looks for its job after its rows are ready | This undoes the weaker promise in the first table. |

It found no fault in the product. On one node of `dc93bde`, about 440 queries gave the same results with summaries and without. Of those, 36 took a sum with an offset from rollups, 17 read only the last or first buckets, and 5 searched for extremes.
The allocator, jobs, packs, membership, pacing and the committer were only read.
