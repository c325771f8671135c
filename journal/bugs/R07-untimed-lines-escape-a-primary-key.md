# R7: a primary key has duplicates after lines without timestamps

**Status:** fixed

**How it showed.** An independent test of writes sent 2,500 lines without timestamps, and added a primary key. Rows with those keys were then accepted a second time. Another test got the same from a primary key with `_bucket` in it, whose hashes differ from those of lines.

**Cause.** Such lines match no stored row, so a write leaves them out of the ranges that it wants checked. The committer remembered those ranges as the ranges of the write's files. The cache named an entry by the key's columns alone, so the primary key inherited it. The ranges in the files themselves were right.

**Fix.** A key check says whether its ranges cover all its rows, and only then are they remembered. A request from an earlier build does not say, and is not believed. An entry is named by the whole key, with whether it is primary and which rows lack their origin.
The wrong entries were only in memory, and end with the process.

Putting such lines into the checked ranges would also have cured it. But all the lines of a body have one time, so its chunks would overlap each other and be matched row by row for nothing.

**Test.** `a_primary_key_sees_the_lines_that_came_without_timestamps` in `table/tests/ledger`.

**Cost.** The committer reads the ranges of such a file from the bucket, once, if a later write is near it in time. So it does for the files of a large write of lines that had to be matched.
