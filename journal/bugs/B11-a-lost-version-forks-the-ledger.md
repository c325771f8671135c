# B11: a lost or damaged version gives a short answer

**Status:** partly fixed: a hole of five versions behind stale listings is not noticed at once. A lost last version now is, by [a note on the node's disk](K15-a-store-that-goes-back-is-called-sound.md)

**How it showed.** With one version missing or one bit of it wrong, a new node answered with too few rows, and the next write forked the ledger.

**Cause.** Versions had no checksum, and any empty slot was taken for the end.

**Fix.** Versions have checksums, and an empty slot is believed only if the next slot, the outline, a listing and the node's memory do not contradict it (`ledger/losses.rs`). A reader now asks the outline once a second, where it asked once in ten. If the outline has gone, it lists the ledger instead. A hole of two versions still let a running node answer from before it. So whoever answers a client, or begins to carry, now also asks every time for the outline, a listing and the three slots after the next. Polls and upkeep do without. A new carrier asks while it gathers tickets and uploads, and claims nothing before it has the answers.

**Test.** `no_flipped_bit_in_a_version_goes_unnoticed` and the tests of holes in `crates/table/tests/ledger/damage.rs`; `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now. `a_warm_reader_finds_a_long_hole_as_soon_as_the_outline_is_past_it` is for the shorter interval. `a_warm_reader_finds_a_long_hole_though_the_outline_is_lost_too` is for the listing. `a_warm_reader_finds_a_long_hole_though_the_outline_is_set_back` was expected to fail, and now passes, as does `a_long_hole_is_found_at_once_and_is_not_filled`. `a_long_hole_is_found_though_listings_and_the_outline_are_both_behind` is expected to fail, and shows what is left.

**Cost.** A query makes eight GETs and a LIST for each table where it made two GETs. At the prices of S3 that is $8.20 for a million, against $2 before the last fix. They are made at once, but a slow listing can hold an answer up for a quarter of a second and four round trips, and a table that moves on meanwhile for two round trips. Queries that come close together share a listing. So does a SQL write with an id. Six of those GETs are in the ledger's folder, so the 5,500 a second that S3 allows a prefix serve about 900 queries of one table. A carrier makes six more GETs and a LIST as it begins. JSON objects begin with 32 blanks, which older nodes skip.

**Meanwhile.** If the store loses five or more versions in a row, while the outline is behind and listings are stale or slow, a node that had read the table just before them can answer from before the hole. More probes only move that number: for any number of GETs there is a hole that covers them all, and every reply is then what it would be had those versions never been written. Waiting for the listing would not help if it is stale, and would let a hung LIST stop every query. A further witness, written with each version, can be lost with it. So no fix is possible. Nor is a hole noticed that is mended in the round trip between a reader's two looks at it, for that is just what a busy ledger looks like. The loss of the last versions together with the outline leaves a bucket that is as it once was, which no new node can tell. A query's [job](new-a-lost-job-gives-a-second-answer.md) and [answer](new-a-lost-slot-gives-a-second-answer.md) each have a copy, and the loss of both is not noticed either. Versions that the first release wrote have no checksum. After a power cut at the store, run `apiary check` before the nodes are let back in.

**Review.** An independent review added the listing for an outline that has gone.

At first a new carrier asked before it did anything else. That slowed each change of carrier, and `a_thousand_nodes_on_a_saturated_store_get_over_the_loss_of_half` had a write of 3.5 s at its end, against a limit of 3 s. A second review moved the look beside the carrier's other work, and the test passes unchanged. On its own seed and two others, that write took 3.5, 2.4 and 2.3 s in the first form, 2.2, 1.9 and 2.1 s in a trial of this one, and 1.9, 1.9 and 2.4 s with the look switched off. Without the carrier's look, `a_long_hole_is_found_at_once_and_is_not_filled` fails.

A third review found answers that still came from before a hole of two: the history of a table, the state of a statement by its id, and the refusal of rows for a table or column that was made in the hole. These now look as hard as a query does
(`no_history_or_refusal_comes_from_before_a_long_hole`, `a_statement_in_a_long_hole_is_not_called_undecided`). It could not stop a new carrier, or a reader of a busy ledger, with listings that hang or fail
(`listings_of_the_ledger_that_hang_or_fail_stop_no_reader_and_no_carrier`). A listing that is denied is passed over in the same way. No test's limit had been changed. Three of the simulation's planted bugs no longer applied, and now do.
