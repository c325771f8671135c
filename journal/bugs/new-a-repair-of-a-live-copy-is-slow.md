# A repair of a live bucket's plain copy takes minutes

**Status:** fixed

**Found by** the history checker's scene `backup`, on 0411698, f851d74f and 85effb34. All three runs were on a crowded machine.

**How it showed.** The scene copies a live bucket in key order, and gives `apiary repair` 120 s. It was stopped in a table with a primary key and some 200 rows in some 50 files. As a directory, the whole copy took 4 s.

**Cause.** For each file, `superseded` in `repair/duplicates.rs` searched all earlier files for its keys, and a repair does that twice. With 60 files it read data files 7,381 times.

**Fix.** One search serves as many files as have 8 MiB of keys.

**Test.** `a_repair_reads_each_of_many_small_files_only_a_few_times`, which allows 20 reads of each.

**Cost.** The rows that one search finds are in memory together, which may be 8 MiB more.
