# B14: line protocol stores a retry twice, or drops a line that was added to it

**Status:** fixed by [K5](K5-lines-are-points.md). The mechanisms that this entry describes have been removed

**How it showed.** A longer retry that overtook the first request doubled lines, as did one whose batch began like an earlier
batch. A line that was added to a retry was dropped if it equalled the first.

**Cause.** The keys that were made from the lines could not tell those cases apart.

**Fix.** A key is named after the first lines that it brings, as many as it takes to find a free name (`idempotency/sequence.rs`).
Names stopped at 16 lines, so retries doubled once more than 16 batches had begun with the same 16 lines. That limit is gone.
Five more patterns were cured later.

1. *A shorter retry, after one of its lines was deleted and the first sending had left the history.* Nothing was left to compare it
   with. Before the collector lets go of a version ahead of its keys, it now keeps the [marks](new-a-shorter-batch-that-rounds-alike.md) of the lines that the version added
   (`idempotency/fingerprints.rs`). That covers DELETE, retention and a history that is shortened afterwards.
2. *A batch that began like an older one, and came again after the older one's key had expired.* It found a shorter name free, and
   took it. So did a batch that had been topped up, once the key of its first sending had expired. A request now records afresh the
   old keys that it has passed (`StandIn`), in the version that has its own.
3. *Telegraf's halving, broken off by a second fault or parted by a balancer.* A half that came by itself was doubled if it began in the middle of a committed batch, and dropped if it
   began like an earlier half. The node that knew the batch kept it in memory. The batch, and how far its halving has got, are now in the bucket (`node/ingest/halving.rs`), and any node writes a half
   behind the lines before it. Telegraf goes on after a half has failed, and later sends the failed ones together. So a half that comes before its turn gets 503, once, and that later batch is recognised. The halves in it that were
   taken before are left out only if the tables still have their keys, so a batch can be mended and loaded into a new table.
4. *The halving of a batch that names too many measurements* was not followed at all. It now is.
5. *A different batch was dropped* if it began with the first line of a longer one and all its lines were somewhere in that one: a c
   after a b c d. Its lines must now be how the longer one begins.

**What cannot be cured.** A retry that begins in the middle of a committed batch, at a place that the client chose by itself, as after Telegraf's
buffer has overflowed. An agent sends the lines a b, misses the answer, drops a, and sends b c. A gauge tips twice in one second, and its
agent sends a b and then b c. The requests are the same bytes, and a node cannot tell whether its answer arrived. Yet b must be stored once for the
first and twice for the second, since equal points are all kept (P46). It is stored twice, so that no reading is lost. The argument holds for an
overlap of any length, and for a b, then a, then b c: the short request may be a first sending that its longer retry overtook.

The requests a and then a b are as ambiguous: a lost answer and a retry, or a gauge that tipped twice. Here the promise itself decides (P45), since to keep the second a would be to count no retry once (`equal_halves_that_come_by_themselves_are_both_kept` is expected to fail).
Where equal lines let a request fit several places in a batch that is being halved, it is taken to repeat as little as it can, so a doubt doubles a line rather than drops it.

**Test.** `crates/table/tests/ledger/sequences.rs`: `a_shorter_sending_is_known_after_a_delete_has_left_the_history`,
`a_batch_is_known_after_the_key_of_one_that_began_alike_has_expired`, `random_sendings_count_once_among_deletes_merges_and_expiry` and their neighbours;
`values.Halving` in `crates/apiary/tests/clients`. `a_batch_that_is_sent_again_in_halves_counts_once` is expected to fail, and the other half of its
proof is `a_reading_that_equals_the_last_of_the_batch_before_is_kept`.

**Cost.** Where batches share their first n lines, each looks up as many as n + 1 keys one after another, and reads the files of
those batches that are longer than itself. Keys are kept 3% longer. A node's first lines for a table wait for one more PUT, and a table is listed once
more eight times in its `key_retention`. Each request from Telegraf waits for one more GET. Each step of a halving costs two more, one of them of the compressed batch, and one to four PUTs. That text stays in `statements/`
for some 25 hours, though its lines are deleted or were refused.
If a table takes lines and its `history` is shorter than its `key_retention`, which is not the default, the collector reads each keyed
write's file once more and writes one object for each version. Whoever can read the bucket and guess a deleted line can confirm it for that long.

**Format.** `fingerprints/<t>/` is new, and earlier releases never look there. If one of them trims the ledger, no fingerprints are taken, and a shorter retry is
stored again. They neither read nor sweep the records of a halving, whose names end in `.halving`. A ticket's request may have `stand_ins`, which an earlier carrier ignores. The ledger holds them as ordinary keys. So while old
nodes remain, the old patterns can occur, and nothing worse.

**Meanwhile.** Send a failed batch again from its first line, which Telegraf does with `buffer_strategy = "disk"`. Give readings that may be equal different timestamps.

**Review.** An independent review removed the limit of 16, and found the second pattern. The third was at first cured with keys that stood in for the rest of a batch. Two more reviews found that those dropped readings
that `89e6f08` keeps: after 0 1 2, and the halving of 0 1 2 with a bad line, the batch 2 3 4 lost its first line. They have been taken out again.
The last review halved random batches on two nodes, lost two in nine of the requests or their answers, and topped up what had failed. Three lines in five equalled the one before.

| Telegraf | before: short, long, of 100 | now, of 200 |
| --- | --- | --- |
| stops at a fault | 71, 1 | 0, 3 |
| goes on to the next half | 72, 14 | 0, 29 |
| the same, with only two different lines, in random order | not run | 7, 34 |

In the last row new lines often repeat a whole half, or a half that never arrived is followed by an equal one. That explained the short runs that were traced on the way, but it has not been
shown that each of these seven is beyond cure. With no equal lines, 4 of 200 were long and none short.

A further review read Telegraf's source. From 1.35 it halves as is assumed above; [earlier ones do not](new-an-older-telegraf-is-stuck-on-a-bad-line.md). It found four faults in the new halving, and cured them.

- A batch of 60 MB took a node of 256 MiB to 275 MiB, since nothing was reserved for packing it. A batch that the node has no room to follow is now not recorded, and its halves are batches like any other
  (`the_largest_batch_that_telegraf_must_halve_fits_the_smallest_node` in `tests/memory.rs`).
- A retry that lacked a dropped line made the node forget which of its other lines were copies.
- Copies were stored again if an earlier half with a bad line was still missing.
- A request that its longer retry had overtaken was taken for copies and new lines.

With no equal lines, 7 of 150 random runs had been long, and now none of 300 was. None was short. Nothing was lost either when records were deleted, cut or put back to earlier states (13 of 150 long), or in 300 runs of arbitrary requests.

**Short runs and late halves.** That review left runs that were short with equal lines, and runs that were long because a request arrived after later ones. An oracle now judged each request that lost a line. It follows every history of a Telegraf
that would have sent just those requests, with any of them or their answers lost. The loss is *promised* if the request repeats an earlier one or its start (P45), or several of them end to end; *in doubt* if the lines are copies in one of those
histories; and otherwise a *bug*. It ran on a port of `halving.rs` and `sequence.rs` to Python, which gave the same answers and rows as two real nodes in 150 runs before the fixes and 200 after. The trials are harsher than those above, since they end in batches of one or two lines that are often equal.

| Telegraf, 5,000 runs each | before: promised, in doubt, bug; long | now |
| --- | --- | --- |
| stops at a fault; three lines in five equal the one before | 868, 0, 123; 39 | 920, 1, 0; 29 |
| goes on to the next half | 1,169, 2, 177; 620 | 1,237, 3, 0; 532 |
| the same, with only two different lines | 2,708, 16, 140; 480 | 2,767, 16, 0; 466 |
| no equal lines | 0, 0, 0; 1 | 0, 0, 0; 0 |
| no equal lines, and one request in ten arrives up to six requests late | none short; 220 | none short; 41 |
| as the second row, with late requests; the oracle does not follow those | 1,148 short; 1,268 | 1,010 short; 1,292 |

A run counts under its worst loss. The bugs had four causes, and the first needs no halving.

- The key of what a retry had added was named like that of a request. After a, then a b, the new batch b c lost its b, and so did c b after c. Such a key is now recorded with a hash of the lines before it, and other requests pass it by.
- A request that was taken for the start of an old half made a cut behind itself, and the next request was taken for a half there. Where lines are equal it now makes none.
- A half was taken for an equal one that Telegraf had gone past.
- A cut was kept though a retry had passed over it, and no half had come. Where lines are equal it is now forgotten.

Those in doubt are new lines that repeat several halves of a batch, as the retry of those halves would. They are still taken for copies, since each of those halves is a request that P45 covers.

A late request upset the record in three ways: the turn stopped at a bad line that had been dropped meanwhile; a late batch that was halved again turned it back; and that also forgot its bad lines.
What is left is mostly a half that comes twice before its turn. It is put off only once, since the half before it may never come, so it is then written behind a gap, and the retry that fills the gap stores it again. To leave it out of that retry, the node
would have to trust its record for lines that no key vouches for in that place, and would lose them if the table had been made anew. That was not built, and `a_half_counts_once_though_it_comes_twice_before_its_turn` is expected to fail.

The tests are `a_batch_that_begins_like_the_rest_of_an_earlier_retry_is_kept` and the one after it, and `test_new_lines_are_kept_though_they_begin_where_no_request_has`, the one after it and `test_a_half_counts_once_though_later_halves_overtake_it` in `values.Halving`.
The rest of a retry now has a second key, which earlier releases take for an ordinary one. An exact retry waits for a search of the keys, and each key that a search finds costs one more look-up.
A client that sends a, then a b, and then b again by itself now has b twice, as for any retry that begins in the middle.

Without the sweep of `.halving`, `the_records_of_a_halving_are_swept_with_the_ids` was seen to fail.

**Review of those fixes.** A backup by `4776504` has no marks. An independent review restored one and sent a shorter retry, which counted twice. That release compared the stored rows instead, which lost lines that round alike, so that was not put back.
If the longer batch's file had not been merged, its footer still has the marks. A search that finds no fingerprints now reads the last 16 unmerged files from before that batch's version
(`a_shorter_sending_is_known_by_an_unmerged_file_in_the_backup_of_an_earlier_release`). Only that search pays for them.

Once the file has been merged, no fix is possible. Take the batches a b c and a b' c, where b' rounds to the same row as b. Their backups differ only in the key's one hash of all three lines. The request a b must add nothing after the first and both
its lines after the second. To test that hash takes the exact text of c, and of any further lines, which neither the request nor the rounded rows have. So a choice is left, and the lines are stored, since doubling is the lesser harm.
`a_shorter_sending_is_known_after_restoring_the_backup_of_an_earlier_release` is expected to fail, and the test before it is the other half of the proof. Backups by `c3ca109` have the marks, and `674a16c` had no backups.

By reading, one more retry now counts twice: that of a Telegraf whose buffer has overflowed by just the lines of the first request, after the answers to it and to a longer retry were lost.

**The short runs with late requests.** These were judged last, with a new port to Python and trials of the same kind, so the counts do not compare with those above. The port gave the same answers and rows as a real node in 200 runs before the fixes and 200 after.
Each line of a trial has an identity, so a loss can be laid to the request that caused it. It is *promised* if the lines that were left out repeat earlier requests that were taken, or their start, by themselves or with the lines before them in their batch.

| Telegraf, 20,000 runs each | before: promised, other; long | now |
| --- | --- | --- |
| goes on to the next half; three lines in five equal the one before | 7,333, 17; 584 | 7,347, 0; 582 |
| stops at a fault | 6,866, 4; 56 | 6,870, 0; 56 |
| as the first row, and one request in ten is late | 6,463, 24; 1,769 | 6,467, 10; 1,785 |
| no equal lines | 0, 0; 49 | 0, 0; 49 |
| no equal lines, and late requests | 0, 0; 318 | 0, 0; 597 |

So nearly all are of the class that P45 decides, but not all. No run lost a line of which the table did not have an equal one: different lines all count. Three of the other losses were cured, each by storing what is in doubt.

- A late request made a cut behind itself, where no request had begun: after `b 1 2`, `b`, `1 2 3` and a late `1 2`, a new `3` was lost (b is a bad line). Only a request that moves the turn on now makes a cut.
- After `1 b 2`, `b 2`, `b` and `1 2`, the request `2` is the late half, or a gauge that tipped twice. It was taken for the half, against the rule that a doubt loses no reading. The cut before a retry's last line is now forgotten.
  That is what doubles the long runs of the last row: a late half of just that line is stored again, like any retry that begins in the middle. The two are the same requests, so both cannot be had, and
  `a_half_of_the_last_line_counts_once_though_its_retry_overtakes_it` is expected to fail. An independent review would rather have kept the loss, as the rarer; but a lost reading is the worse.
- The record of a finished halving outlived the next batch, so if the same bad line came again, the lines behind it were taken for that batch's. A request that begins like a part of a finished halving and is none now voids the record, for one PUT.

Two doubts are still decided for the retry, because P45 names them: new lines that repeat a request, and, in a batch without equal lines, new lines that repeat a half that its retry has overtaken, or its start, if that is before the last line.
In the ten runs that are left, a late request changed the record, and a half was then taken for an equal one in another place. They are not proved incurable. Choosing the last place that fits lost more lines (11,792 for 11,497),
and never turning the record back left eight of the ten, and doubled lines in runs with no late request. Neither was kept, and `a_half_is_kept_though_a_late_request_makes_a_place_for_an_equal_one` is expected to fail.
The test of the three cures is `test_a_reading_that_equals_the_last_of_a_halved_batch_is_kept` in `values.Halving`.

**Review of the three cures.** An independent review gave real nodes 900 runs of a Telegraf whose lines all differ, with lost answers and lost and late requests. Neither build lost a line; `c3ca109` doubled some in no run, and this one in seven.
In 300 runs without late requests neither doubled any. The cost is wider than a last line: after `b123 b1 b12345 b12 b 12`, a late `23` and then `345` leave 2 and 3 twice, and `c3ca109` had them once. By reading, the first two cures forget or leave out cuts
in the middle of a batch too. `a_late_half_counts_once_though_its_retry_is_cut_elsewhere` shows it. Both cures are now kept to the batch's last line, so new lines that repeat a longer tail of a batch are taken for its late half, as they were.
The search of unmerged files after an old backup was only read. The arguments that no fix is possible for a merged file, and for a late last line, were read and follow.

**Review of keeping them to the last line.** Another gave real nodes the same 900 runs. None lost a line. One doubled a line, against seven before and none on `c3ca109`: after `7 b8 9`, `7`, `b8 9`, `b8` and `7 9` came a late `9`, which is the last line as above.
In 400 more runs two readings in five equalled a recent one, timestamp and all. Both this build and `c3ca109` lost a copy of an equal line in 81 and doubled a line in 22, in the same runs. No line was lost altogether.
