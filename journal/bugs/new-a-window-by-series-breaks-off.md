# A window by series over wide rows breaks off

**Status:** partly fixed: an answer that is not held back can still break off

**How it showed.** It was first seen once, on [a node of 128 MiB](../generated-queries-and-fuzzing.md#what-was-run) whose log was lost. An independent review then put five windows to 570,000 rows of 18 columns.
At 1 GiB and at 512 MiB they were answered, but for `lag(s) OVER (PARTITION BY k ORDER BY ts)` at 512 MiB, which broke off five times in five. At 256 MiB nine tries in ten got 429 and one broke off, probably because of [the program's pages](new-the-programs-pages-crowd-out-sorts.md).

**Cause.** Such a window reads its table [in series order](../mechanisms/series-order.md), which cannot spill. That is chosen if at most 128 MiB would be decoded at once, whatever the node's memory, and with a guess at the length of texts.
A query that runs out of memory is started again with a sort, but not once it has sent rows. The connection is broken, so the answer cannot pass for a whole one.

## The first fix, since replaced

The ledger has the mean length of each column with texts of over 256 bytes. Before it starts, a query asks for what those will take where its files overlap most. If it cannot have that, it starts again, at last alone and with the sort.
The ledger does not know the length of other texts, and reading every footer first was not tried. Nor is anything asked for the other columns, which may take 128 MiB where the smallest node has 92.

A first attempt chose the sort while planning. That broke off too, in two runs of nine. So does the same window over a table without a time column, on c3ca109, in 14 runs of 50.
The log shows why: the first try at the sort takes all that it may, and can lack memory just after its first rows have left. None that was seen to run alone did, in about a hundred.
Each partition's merge of its spilt runs reserves four batches a run, here 16 MiB, until it is refused, and leaves nothing for the other partitions or for the window. Refusals were seen with 180 of the 184 MiB held. Alone, the batches are far smaller.
No fix for that was tried: a merge that is refused its first run fails, so a cap on each needs more testing than there was time for.
`a_sorted_window_is_answered_though_its_first_merges_could_take_all_the_memory` was expected to fail. It sends other rows first, and asks ten times; on c3ca109 its query broke off in 6 runs of 6.

**Test.** `a_window_by_series_is_answered_though_its_later_rows_do_not_fit` in `crates/apiary/tests/memory.rs`, which was expected to fail, and now counts the rows too. In 70 runs its sort declared 112 to 163 MiB of the 184 that it may.
`a_window_by_series_is_answered_though_its_later_rows_of_shorter_texts_do_not_fit` was expected to fail. The table of 18 columns was not made again.

**Cost.** The estimate does not allow for a filter, a `LIMIT` of over 1,000 or texts that repeat, so a query of long texts that would have fitted may wait for memory, or be sorted alone. Beside a long query it then gets 429.
`a_window_by_series_over_a_repeated_long_text_need_not_run_alone` was expected to fail.

**Review.** An independent review found that the fix made even `LIMIT 10` or `max()` of such a window run alone. Beside one long query the first got 429 after 60 s, where c3ca109 answered in 0.08 s.
Now nothing is asked ahead for an answer of at most 1,000 rows, or for rows that go into a sort or into groups. `a_window_by_series_asks_for_no_memory_ahead_if_it_can_start_again_anyway` failed without that. Another review only read that change: it decides whether memory is asked for ahead, and touches no row.
On an optimised build the first test's window was answered in 20 runs of 20, in about 6 s, and the shorter texts broke off in 5 of 5.

## Holding the answer back

Asking ahead needs an estimate that is neither too low nor too high, and the ledger has none. Now nothing is asked ahead. If texts *could* take half of a query's memory, it runs as it is, and its answer
waits in the spool that slow clients already had (`query/src/wide_windows.rs`). It can then start again however late it fails, and a high estimate costs only time.
The three tests above that were expected to fail now pass, unchanged.

**Cost.** Such an answer's first row comes only after its last has been worked out, and all but 256 KiB of it passes through the disk. The test of the sorted window now runs its ten queries to their ends, which took four minutes on a crowded machine.

**What is left,** from reading. Rows leave early if the spool is full or the node has no disk. Columns other than texts, and a window's own state, are not counted. One merge can still take the others' memory, which now costs a second try.

**A window's own state** was then tried on a node of 256 MiB: `max` over 30 days, for 5,000 series and nine million rows. It broke off in two tries of three, and a count of the same rows was answered after two restarts.
Holding back every window whose frames *could* outgrow the memory would mend it, but the ledger does not know how many rows a frame has, so every long moving average would pass through the disk. That was not built.
`a_window_by_series_is_answered_though_its_later_frames_do_not_fit` is expected to fail. In one of three full runs all six of its queries were answered, which failed the run, so it is ignored until it shows the fault every time.
