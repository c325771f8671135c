# A shorter batch of lines is dropped if it differs from a longer one only in what is rounded away

**Status:** partly fixed: it remains past a batch's first 16,384 lines, for the rest of a halving, and by a chance of 1 in 65,536

**How it showed.** An independent check sent three lines, and then two: the same first line, and the second with a time that was one nanosecond earlier. The second batch got 204 and was not stored.

**Cause.** A key has one hash of all its lines, so a shorter batch was compared only with the rows that the longer one stored. Those have microseconds, and a `REAL` column rounds too. The first
lines must be the same to the byte, and every other row of the shorter batch must already be in the table, in that order, exactly as it would be stored.

**Fix.** A batch of three lines or more leaves a 16-bit hash of each line's text, its *mark*, in the footer of the first file that has its rows (`idempotency/marks.rs`). The collector keeps
them with the fingerprints. A shorter batch whose marks differ is another batch. Where there are no marks the rows decide, as before, so no retry is doubled for the lack of them.

**What is left.** Every query of a file reads its footer, so only the first 16,384 lines of a batch are marked; Telegraf sends 1,000 at a time. The key that stands in for the rest of a
halving has no marks. And two different lines may have the same mark. To store every batch that is in doubt would double the ordinary retry that has overtaken its first sending.

**Test.** `a_shorter_batch_that_differs_only_in_what_is_rounded_away_is_kept` in `crates/table/tests/ledger/sequences.rs`, and `values.EveryDoor.test_a_shorter_batch_of_lines_is_a_retry_only_if...`
in `crates/apiary/tests/clients`. `a_shorter_batch_that_differs_only_past_the_marked_rows_is_kept` is expected to fail.

**Cost.** One more hash of each line, and 2.7 bytes for it in the ticket and in the file's footer until that is compacted. Where fingerprints are taken, one more PUT for each version.

**Format.** A ticket's request may have `marks`, a footer `apiary.marks`, and a version's fingerprints a part `18446744073709551615`. Earlier releases ignore all three, so a batch that one of them carries has no marks.

**Meanwhile.** Do not begin two different batches with the same line.
