# A shorter batch of lines is dropped if it differs from a longer one only in what is rounded away

**Status:** fixed. The fix and its tests have since been replaced by those of [K5](K5-lines-are-points.md) and [K6](K6-one-bad-line-loses-the-batch.md)

**How it showed.** An independent check sent three lines, and then two: the same first line, and the second with a time that was one nanosecond earlier. The second batch got 204 and was not stored.

**Cause.** A key has one hash of all its lines, so a shorter batch was compared only with the rows that the longer one stored. Those have microseconds, and a `REAL` column rounds too.

**Fix.** A batch of three lines or more leaves a 64-bit hash of each line's text, its *mark* (`idempotency/marks.rs`). That is as long as the hash by which an equal batch is known. The first 8,192 go in the footer
of the first file that has its rows, and the collector and a repair copy them out before they end that file's history. Any others are written to `fingerprints/` before the commit. A shorter batch is a retry only if
its marks are how the longer one's begin. If those are gone, it is stored.

A batch that an earlier release committed has no marks, and its rows decide, as they do in `89e6f08`. That lasts for one `key_retention` after the last such node has gone.

**Test.** `a_shorter_batch_that_differs_only_in_what_is_rounded_away_is_kept` and the three after it in `crates/table/tests/ledger/sequences.rs`, and `values.EveryDoor.test_a_shorter_batch_of_lines_is_a_retry_only_if...`
in `crates/apiary/tests/clients`.

**Cost.** One more hash of each line, and 10.7 bytes for it in the ticket and in the file's footer until that is compacted. That can be more than the row takes. A batch of over 8,192 lines waits for one more PUT
for each 131,072. After the loss of the marks, a shorter retry counts twice. A repair reads the files of the history once more, and writes an object for each version that brought lines.

**Format.** A ticket's request may have `marks`, and a footer `apiary.marks`. Earlier releases ignore both, so a small batch that one of them carries has no marks.

**Review.** The first fix had marks of 16 bits, for 16,384 lines, beside a hash of each stored row. An independent review found that it still dropped a batch past those lines, by chance, in the rest of a halving, and once the marks
were lost or a repair had ended their history. It made the marks decide alone, and deleted the hashes of rows. A query also held each footer's marks a second time, outside its count of memory.

A second review found that a shorter retry then counted twice after a restore (`a_shorter_sending_is_known_after_a_restore`), and let the live rows decide there. That dropped a different batch again if the longer one had been merged.

**The rest.** A backup now has the marks: it makes the fingerprints of the versions within `key_retention` from their files, and copies those that are in `fingerprints/`. The search of the live rows has been deleted.
The tests are `a_shorter_batch_that_rounds_alike_is_kept_after_a_merge_and_a_restore` and `a_backup_has_the_marks_of_long_batches_and_of_those_that_have_left_the_history`.
For a table that is sent lines, a backup reads each version and file of the last day that the backup before it has not read, and writes an object for each version that brought lines. That was not timed.
After the restore of a backup that an earlier release took, a shorter retry is stored again, since nothing tells it from a new batch.

`a_shorter_batch_is_kept_if_the_marks_of_the_longer_are_lost` passed even with the live rows deciding, because a live file still had the marks. It now merges first, and was then seen to fail.
