# B14: line protocol stores a retry twice, or drops a line that was added to it

**Status:** partly fixed: a retry that begins in the middle of a committed batch counts twice, an equal line can be dropped if a halving is broken off, and no fix is possible

**How it showed.** A longer retry that overtook the first request doubled lines, as did one whose batch began like an earlier
batch. A line that was added to a retry was dropped if it equalled the first.

**Cause.** The keys that were made from the lines could not tell those cases apart.

**Fix.** A key is named after the first lines that it brings, as many as it takes to find a free name (`idempotency/sequence.rs`).
Names stopped at 16 lines, so retries doubled once more than 16 batches had begun with the same 16 lines. That limit is gone.
Five more patterns were cured later.

1. *A shorter retry, after one of its lines was deleted and the first sending had left the history.* Nothing was left to compare it
   with. Before the collector lets go of a version ahead of its keys, it now keeps a hash of each row that the version added
   (`idempotency/fingerprints.rs`). That covers DELETE, retention and a history that is shortened afterwards.
2. *A batch that began like an older one, and came again after the older one's key had expired.* It found a shorter name free, and
   took it. So did a batch that had been topped up, once the key of its first sending had expired. A request now records afresh the
   old keys that it has passed (`StandIn`), in the version that has its own.
3. *Telegraf's halving, broken off by a second fault or parted by a balancer.* The rest began in the middle of a committed batch. Here the
   node knows of the cut, since its own answer causes it. Before it answers 413, or 204 to a half, it records the key that the committed lines
   after the cut would have had as a batch of their own (`Tables::expect_rest`).
4. *The halving of a batch that names too many measurements* was not followed at all. It now is.
5. *A different batch was dropped* if it began with the first line of a longer one and all its lines were somewhere in that one: a c
   after a b c d. The rows must now follow each other in the same order.

**What cannot be cured.** A retry that begins in the middle of a committed batch, at a place that the client chose by itself, as after Telegraf's
buffer has overflowed. An agent sends the lines a b, misses the answer, drops a, and sends b c. A gauge tips twice in one second, and its
agent sends a b and then b c. The requests are the same bytes, and a node cannot tell whether its answer arrived. Yet b must be stored once for the
first and twice for the second, since equal points are all kept (P46). It is stored twice, so that no reading is lost. The argument holds for an
overlap of any length, and for a b, then a, then b c: the short request may be a first sending that its longer retry overtook.

**Test.** `crates/table/tests/ledger/sequences.rs`: `a_shorter_sending_is_known_after_a_delete_has_left_the_history`,
`a_batch_is_known_after_the_key_of_one_that_began_alike_has_expired`, `random_sendings_count_once_among_deletes_merges_and_expiry` and their neighbours;
`values.Halving` in `crates/apiary/tests/clients`. `a_batch_that_is_sent_again_in_halves_counts_once` is expected to fail, and the other half of its
proof is `a_reading_that_equals_the_last_of_the_batch_before_is_kept`.

**Cost.** Where batches share their first n lines, each looks up as many as n + 1 keys one after another, and reads the files of
those batches that are longer than itself. Keys are kept 3% longer. A node's first lines for a table wait for one more PUT, and a table is listed once
more eight times in its `key_retention`. Each cut of a halving costs a search, and a version if it falls among committed lines.
If a table takes lines and its `history` is shorter than its `key_retention`, which is not the default, the collector reads each keyed
write's file once more and writes one object for each version, of 8 bytes a row. Whoever can read the bucket and guess a deleted row can confirm it for that long.

**Format.** `fingerprints/<t>/` is new, and earlier releases never look there. If one of them trims the ledger, no fingerprints are taken, and rows are looked for among the live
ones as before; the same holds after a restore. A ticket's request may have `stand_ins`, which an earlier carrier ignores. The ledger holds them as ordinary keys. So while old
nodes remain, the old patterns can occur, and nothing worse.

**Meanwhile.** Send a failed batch again from its first line, which Telegraf does with `buffer_strategy = "disk"`. Give readings that may be equal different timestamps.

**Review.** An independent review removed the limit of 16, and found the second pattern. A later one found that the cure of the third had come to drop readings: 12 of 100 random halvings of batches with many equal lines
lost one or more, and none had before. A stand-in for the lines after a cut has the name that an equal line behind the committed batch would take, and was taken to cover it. A request now passes over a
stand-in for rows that it has already passed, which costs one more look-up for each key after its first. The test is `a_row_that_equals_the_one_after_a_cut_is_kept`.

It also broke such halvings off at random, and sent the rest to another node. A half that begins as an earlier half did is then the same bytes as a retry of that one, which must count once (P45), so its equal
lines are dropped. With three lines in five equal to the one before, 49 of 200 batches came out short and 4 long. Before the third cure 38 came out short and 19 long; a line that is doubled can hide an equal one that is dropped.
`equal_halves_that_come_by_themselves_are_both_kept` is expected to fail.
