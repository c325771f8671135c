# Steady updates keep untouched rows from expiring

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** A table with a retention of 20 s got 50,000 rows, and then updates of single rows through two nodes. After 100 s none of the others had expired, in three runs of three. They went 24 to 28 s after the last update.

**Likely cause,** by reading. A file has no age until its first compaction, which dates it by its version. An `UPDATE` that copies it before then gives all its rows a later date, and steady ones keep that compaction from landing.

**Fix.** In a table with a retention, such a copy keeps its original's time of upload, so its merge falls due. An `UPDATE` waits while upkeep has the right of way, which an expiry now claims too once it has lost twice.

**Test.** `rows_expire_though_their_file_is_rewritten_all_the_time`, on the simulated store. It was not run without the fix. The first case was later run again on real nodes, on a crowded machine, and the untouched rows went after 56 s while the updates went on.

**Cost.** One more GET before an `UPDATE` of such a table, and a wait while upkeep has its turn.
