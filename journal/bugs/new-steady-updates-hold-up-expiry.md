# Steady updates keep untouched rows from expiring

**Status:** open

**Found by** an independent test of the core.

**How it showed.** A table with a retention of 20 s got 50,000 rows, and then updates of single rows through two nodes. After 100 s none of the others had expired, in three runs of three. They went 24 to 28 s after the last update.

**Likely cause,** by reading. A file has no age until its first compaction, which dates it by its version. An `UPDATE` that copies it before then gives all its rows a later date, and steady ones keep that compaction from landing.

No fix has been tried, and it has no test. No row is lost.
