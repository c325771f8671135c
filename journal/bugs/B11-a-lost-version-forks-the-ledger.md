# B11: a lost or damaged version gives a short answer

**Status:** partly fixed

**How it showed.** With one version missing or one bit of it wrong, a new node answered with too few rows, and the next write forked the ledger.

**Cause.** Versions had no checksum, and any empty slot was taken for the end.

**Fix.** Versions have checksums, and an empty slot is believed only if the next slot, the outline, a listing and the node's memory do not contradict it (`ledger/losses.rs`). A reader now asks the outline once a second, where it asked once in ten. If the outline has gone, it lists the ledger instead.

**Test.** `no_flipped_bit_in_a_version_goes_unnoticed` and the tests of holes in `crates/table/tests/ledger/damage.rs`; `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now. `a_warm_reader_finds_a_long_hole_as_soon_as_the_outline_is_past_it` is for the shorter interval. `a_warm_reader_finds_a_long_hole_though_the_outline_is_lost_too` is for the listing. `a_warm_reader_finds_a_long_hole_though_the_outline_is_set_back` is expected to fail, and shows what is left.

**Cost.** A query makes four GETs for each table where it made two, and a fifth at most once a second. While an outline is gone, a LIST follows that one. JSON objects begin with 32 blanks, which older nodes skip.

**Meanwhile.** If the store loses two or more versions in a row, a node that had read the table just before them can answer from before the hole for about two seconds, or for longer if the outline is set back too. The loss of the last versions together with the outline leaves a bucket that is as it once was, which no new node can tell. Versions that the first release wrote have no checksum. After a power cut at the store, run `apiary check` before the nodes are let back in.

**Review.** An independent review added the listing for an outline that has gone. One that is set back looks like a hint that landed late, and only a listing for every query would see past it.

**Tried.** Every query and every new carrier asked for the outline, a shared listing and three more slots. That found any hole at once, or one of up to four versions while listings were stale, for eight GETs and a LIST for each table.
It was taken back, because `a_thousand_nodes_on_a_saturated_store_get_over_the_loss_of_half` then had a write of 3.5 s at its end, against a limit of 3 s. Next, try it with fewer requests while the store is slow.
