# K10: appends share a version with a DELETE or a merge

**Status:** fixed

**How it showed.** A Spark stream with `skipChangeCommits` got 306 of 363 rows.

**Cause.** The carrier put every waiting ticket in one version. Such a stream skips each version that removes a file, and so skipped the appends in it.

**Fix.** A version holds appends or rewrites, never both. Appends go first. The rewrite gets the next version at once, and does not put off the appends after it.
A ticket that must wait no longer holds up the other lanes. A write that replaces stored rows is a rewrite, and its new rows are in its version.

**Tests.** `a_stream_that_skips_rewrites_gets_every_appended_row` and `many_corrections_of_one_small_file_share_a_few_versions`, which read the log as such a stream does; Spark itself was not run.
The model and the simulation check it as W9, and the simulation has the planted bug `append-shares-a-rewrite`.

**Cost.** One more version for each merge, which is one every 4 s with 300 writers.
