# A node of 512 MiB reached 519 under random faults

**Status:** fixed

**How it showed.** In `run.py --added --duration 600 --nodes 12 --seed 7405` on 0ad33a1, one node's anonymous memory went from 321 MiB to 519 in two seconds, during a `DELETE`. Two runs on 1663ed2 had reached 446 and 479.
The load of `blackbox/` on only two nodes, with 60 columns added to its table and the store refusing three requests in ten half of the time, took both past 700 MiB in all within two minutes.

**Cause.** The summaries of a file that compaction or `DELETE` has written. Nothing counted them, and several could be built at once. A rollup was written when its cells would have made 16 MB of columns, but while it is built
it takes twice that, also for columns that are empty, and it kept that memory afterwards. A file has several rollups, and each was encoded with a compression context for every integer column.
With 100 empty columns, a file of 3 MB took 200 MiB. That run's table gains a column every eight seconds.

**Fix.** The rollups of a file together hold 24 MiB of states, and the largest is written when they have more. An empty column holds none. A summary is encoded a column at a time.
Building the summaries of a large file takes turns in an eighth of the node, and is declared, so that writes hold back.

**Test.** `the_summaries_of_a_wide_table_are_built_within_the_smallest_node` in `crates/apiary/tests/memory.rs`, in which 4776504 reached 270 MiB of 256.
The load above, with [the smaller program](new-the-programs-pages-crowd-out-sorts.md), reached 466 MiB in 200 s, which is where queries are refused memory. Seed 7405 was not run again.

**Cost.** Below 1 GiB a node builds the summaries of one large file at a time. Rollups of many columns have more and smaller row groups, and a few more cells. No format changed, but if such a summary
from an earlier build is lost, this one cannot make the same bytes again, and the file is read raw until it is rewritten.
Merges and `DELETE`s are still held by estimates: only queries are refused memory by the allocator.

**Review.** An independent review asked 54 questions with and without summaries, of tables of 2, 12 and 60 readings, some sparse or empty, as summarised by 4776504 and by this build. No answer differed, and `apiary check` found both buckets sound.
The cost is not only for wide tables: with all summaries deleted, `apiary repair` could not put back the four rollups that 4776504 had made of three million rows of 12 integers. It did put back that file's other 46 parts, and all of the narrow table's.
The loss cost only time: 18 answers were right, `check` called it harmless, and a backup and its restore succeeded. A repair had not finished 201 parts after five minutes on a busy machine, which [has been mended](new-a-repair-of-many-summaries-is-slow.md).
