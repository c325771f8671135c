# A file without times is doubled if it is saved again with other values

**Status:** fixed

**Found by** an independent test of the loader.

**How it shows.** Load `ts,s,v` into a table without a key, in which `ts` is a `BIGINT` or is missing. Change every value, save the file under its name, and load it again. Both versions are stored, without a word.

**Cause.** `Seam::find` looks for a stored row of the same time, and knows a time only by its type. Without one, the file is like the next day's under the same name.

**Fix.** Nothing can tell the two apart, so the load stores nothing and names `--keep-equal`. Under `--only-new` it asks for `--lost-rows`. A file that has grown, or has another name, needs neither.

**Rejected.** Taking a column of integers for the time is a guess of the kind that [was deleted](../a-loader-without-guesses.md).

**Test.** `test_a_file_without_times_that_is_saved_again_with_other_values_stores_nothing`.

**Cost.** A daily export that has no times and always one name needs `--keep-equal`, or a primary key.
