# B20: `apiary load --id` doubles rows, and drops a second Arrow stream

**Status:** fixed

**How it showed.** Resumed with another batch size, a load doubled 7,021 of 30,000 rows; with one more file, it loaded the last file twice. Of two Arrow streams in a pipe it loaded one, and exited with 0.

**Cause.** A batch's key is its place, and batches at new places were committed while the first was being refused. Nothing was read after a stream's end marker.

**Fix.** Before any row, a load records a hash of its files' names, order and batch size under its id, as an `INSERT` of no rows. Another plan under that id is refused. Batches go one at a time, so none follows one that is refused because a file has changed. Bytes after the end marker are an error.

**Test.** `values.Commands` in `tests/clients`: the two tests named `test_a_load_...`.

**Cost.** One more commit for each table of a load. A load is no longer parallel: 3,000,000 rows in six batches took 1.2 s instead of 0.9 s with one node and a local bucket. With many nodes or a distant store it may be up to twelve times slower, which was not measured; loads of different files can still be run side by side. A file added to the end of the list under an old id is refused. The keys of batches are as before, so an older load can be finished.

**Review.** The first fix left a first run parallel. An independent review broke one off with a gap, removed 100 rows there, and finished it: 100 others were doubled. Now no run leaves a gap (`test_a_file_that_is_edited_...`). A gap that an older release left can still be overlapped so.
