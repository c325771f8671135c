# B20: `apiary load --id` doubles rows, and drops a second Arrow stream

**Status:** fixed

**How it showed.** Resumed with another batch size, a load doubled 7,021 of 30,000 rows; with one more file, it loaded the last file twice. Of two Arrow streams in a pipe it loaded one, and exited with 0.

**Cause.** A batch's key is its place, and batches at new places were committed while the first was being refused. Nothing was read after a stream's end marker.

**Fix.** Before any row, a load records a hash of its files' names, order and batch size under its id, as an `INSERT` of no rows. Another plan under that id is refused. With `--id`, batches go one at a time, so none follows one that is refused because a file has changed. Bytes after the end marker are an error.

**Test.** `values.Commands` in `tests/clients`: the two tests named `test_a_load_...`.

**Cost.** One more commit for each table of a load. A load with `--id` is no longer parallel. A file added to the end of the list under an old id is refused. The keys of batches are as before, so an older load can be finished. Not covered: if a load left a gap among its batches, and rows are then added or removed within that very gap, the batch that fills it can overlap the next, whose refusal then stops the load.
