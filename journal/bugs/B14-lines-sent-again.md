# B14: line protocol stores a retry twice, or drops a line that was added to it

**Status:** partly fixed

**How it showed.** A longer retry that overtook the first request doubled lines, as did one whose batch began like an earlier
batch. A line that was added to a retry was dropped if it equalled the first.

**Cause.** The keys that were made from the lines could not tell those cases apart.

**Fix.** A key is named after the first lines that it brings, as many as it takes to find a free name (`idempotency/sequence.rs`).
Names stopped at 16 lines, so retries doubled once more than 16 batches had begun with the same 16 lines. That limit is gone.
Three patterns still count twice. None of them loses a reading.

1. *A retry that begins in the middle of a committed batch*, as after Telegraf's buffer has overflowed. No fix is possible. An agent
   sends the lines a b, misses the answer, drops a, and sends b c. A gauge tips twice in one second, and its agent sends a b and
   then b c. The requests are the same bytes, and b must be stored once for the first and twice for the second. It is stored twice.
2. *A shorter retry, after one of its lines was deleted and the first sending has left the history.* That takes a `history` shorter
   than `key_retention`, which is not the default. Send a b c d, delete b, and send a b c. Had the first batch been a x c d, with x
   deleted, b would be a new reading, and the bucket would be the same but for one hash of all four lines, which three lines cannot
   be checked against. A cure must keep a fingerprint of each deleted line beyond the history. That is a new format, and lets
   anybody who can guess a deleted reading confirm it. It was designed as further keys in the DELETE's ticket, and not built.
3. *A retry of a batch that began like an older one, if it is the first to come after the older one's key has expired.* It finds a
   shorter name free, and takes it. This needs a board that begins every batch with the same line, and a retry that spans the
   moment, about once in a `key_retention`, at which that name comes free. A cure must look up the longer names for every first
   sending, or keep a name for as long as any batch has passed it. Neither was built.

**Test.** `crates/table/tests/ledger/sequences.rs`; for the limit, `any_number_of_batches_that_begin_alike_may_each_be_sent_again`.
One test for each pattern is expected to fail: `a_batch_that_is_sent_again_in_halves_counts_once`,
`a_shorter_sending_is_known_after_a_delete_has_left_the_history` and
`a_batch_is_known_after_the_key_of_one_that_began_alike_has_expired`. The other half of the proof for the first is
`a_reading_that_equals_the_last_of_the_batch_before_is_kept`.

**Cost.** Where batches share their first n lines, each looks up as many as n + 1 keys one after another, and reads the files of
those batches that are longer than itself. No format changed.

**Meanwhile.** Keep `history` at least as long as `key_retention`. Send a failed batch again from its first line, which Telegraf
does with `buffer_strategy = "disk"`. Do not begin every batch with the same line, and give readings that may be equal different
timestamps.

**Review.** An independent review removed the limit of 16, wrote the arguments above and found the third pattern.
