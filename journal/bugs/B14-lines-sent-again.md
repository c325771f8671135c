# B14: line protocol stores a retry twice, or drops a line that was added to it

**Status:** partly fixed

**How it showed.** A longer retry that overtook the first request doubled lines, as did one whose batch began like an earlier
batch. A line that was added to a retry was dropped if it equalled the first.

**Cause.** The keys that were made from the lines could not tell those cases apart.

**Fix.** The earlier, unlanded work names a key after the first lines that it brings (`idempotency/sequence.rs`), and all the
scenarios hold on it. It was reviewed and not changed. Both promises cannot be had in full: a client that sends the line x and
then x again makes the same two requests whether the second is a retry or a new, equal reading. A request that begins as a
committed one does is taken for a retry. Everything else is stored, so that no reading is lost: a request that begins in the
middle of a committed batch counts twice, and so does a longer retry once more than 16 batches have begun with the same 16 lines.
An independent check found a third: a shorter retry is stored whole if the first sending has left the history and one of its lines
has been deleted. Recognising those needs a key for every line, which was not attempted.

**Test.** `crates/table/tests/ledger/sequences.rs`. Its `a_batch_that_is_sent_again_in_halves_counts_once` is expected to fail.

**Cost.** None now.

**Meanwhile.** Keep `history` at least as long as `key_retention`. Send a failed batch again from its first line, and give
readings that may be equal different timestamps.
