# B19: an export followed by a DELETE loses the export

**Status:** fixed

**How it showed.** `apiary sql --output FILE` with "SELECT; DELETE" left only the count in the file. With a closed pipe it went on to the DELETE. Both exited with 0.

**Cause.** The file was made anew for each statement, and a broken pipe counted as success.

**Fix.** The output is opened once, and takes each query's answer after the last. If the script has a query, counts of changed rows go to standard error and not into the file. A file is flushed to its disk before the next statement, and any failure to write stops the script.

**Test.** `values.Commands` in `tests/clients`: `test_an_export_outlasts_...` and `test_a_script_stops_...`. The flush is not tested.

**Cost.** `apiary sql ... | head` now fails if the answer is cut. A second query into Parquet is refused. A program that takes a short answer from a pipe and then fails cannot be noticed.

**Review.** An independent review tried a full disk and a type that Parquet lacks; both fail the command. It found that `--output x.ndjson`, `x.arrow` or `x.csv.gz` wrote a table meant for reading, which cannot be loaded, and went on to the `DELETE`. Such a name is now refused unless `--format` is given (`test_no_export_is_made_...`).
