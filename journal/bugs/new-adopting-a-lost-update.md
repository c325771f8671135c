# `--adopt-files` keeps both the old and the new row of a lost UPDATE

**Status:** fixed, for files that this release writes

**Found by** an independent test of the operator's tools.

**How it showed.** In a table without a key, the version of an `UPDATE` is lost. The file with its new rows is adopted, and the old rows are still there. The report names the version and the file.

**Cause.** That file has rows which the table lacks, as the file of a lost append has.

**What was considered.** The copy that an `UPDATE` makes of the rows that stay is no proof: a `DELETE` beside an append leaves the same two files, and an `UPDATE` of a whole file leaves no copy.
Equal counts and times also describe two sensors.

**Fix.** The new rows of a transaction that has taken out stored ones name the replaced files in their footer. A repair sets such a file aside if the table may have the old rows, and otherwise adopts it in place of those files.

**Test.** `adopting_the_files_of_a_lost_update_doubles_no_row`. The seeded test now adopts files after updates too.

**Cost.** About 20 bytes of footer for each replaced file, until the next merge.
