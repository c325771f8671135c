# A window by series over wide rows breaks off

**Status:** partly fixed: shorter texts, and those in files of the first release, can still break it off

**How it showed.** It was first seen once, on [a node of 128 MiB](../generated-queries-and-fuzzing.md#what-was-run) whose log was lost. An independent review then put five windows to 570,000 rows of 18 columns.
At 1 GiB and at 512 MiB they were answered, but for `lag(s) OVER (PARTITION BY k ORDER BY ts)` at 512 MiB, which broke off five times in five. At 256 MiB nine tries in ten got 429 and one broke off, probably because of [the program's pages](new-the-programs-pages-crowd-out-sorts.md).

**Cause.** Such a window reads its table [in series order](../../docs/series-order.md), which cannot spill. That is chosen if at most 128 MiB would be decoded at once, whatever the node's memory, and with a guess at the length of texts.
A query that runs out of memory is started again with a sort, but not once it has sent rows. The connection is broken, so the answer cannot pass for a whole one.

**Fix.** The ledger has the mean length of each column with texts of over 256 bytes. Before it starts, a query asks for what those will take where its files overlap most. If it cannot have that, it starts again, at last alone and with the sort.
The ledger does not know the length of other texts, and reading every footer first was not tried. Nor is anything asked for the other columns, which may take 128 MiB where the smallest node has 92.

A first attempt chose the sort while planning. That broke off too, in two runs of nine. So does the same window over a table without a time column, on c3ca109, in 14 runs of 50.
The log shows why: the first try at the sort takes all that it may, and can lack memory just after its first rows have left. None that was seen to run alone did, in about a hundred. No fix for that was tried, and it has no test, since it does not fail every time.

**Test.** `a_window_by_series_is_answered_though_its_later_rows_do_not_fit` in `crates/apiary/tests/memory.rs`, which was expected to fail, and now counts the rows too. In 70 runs its sort declared 112 to 163 MiB of the 184 that it may.
`a_window_by_series_is_answered_though_its_later_rows_of_shorter_texts_do_not_fit` is expected to fail. The table of 18 columns was not made again.

**Cost.** The estimate does not allow for a filter or a `LIMIT`, so a query of long texts that would have fitted may wait for memory, or be sorted.

**Meanwhile.** Ask for fewer columns, or give the query an `ORDER BY`, so that it sends nothing until it has read everything.
