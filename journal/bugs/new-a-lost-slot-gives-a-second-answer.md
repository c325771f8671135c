# A lost `answered` or `kept` gives a query's id a second answer

**Status:** fixed

**How it showed.** An independent check asked a spread query with `random()` and an id, deleted its slot `kept` or `answered`, and asked another node. It got 200, the same versions and other rows (P30, P80).

**Cause.** A lost slot looks like one that was never claimed, so the next node claimed it for rows of its own.

**Fix.** A node claims a copy first, and then the slot for whatever has won the copy. A lost slot is thus filled again with the first answer. Readers, and earlier builds, go by the slot alone, and a damaged copy is passed over.
The loss of both is still [not noticed](B11-a-lost-version-forks-the-ledger.md).

**Test.** `an_id_has_one_answer_though_its_slot_is_lost` in `crates/apiary/tests/swarm/ids.rs`, whose case of `kept` was expected to fail. The tests of damage harm both copies.
Two tests there had to follow: the one that removes `answered`, so that only pins can help, removes its copy too, and the race of two long answers holds up the first of the two claims. The history checker treats a copy as it does its slot.

**Cost.** A spread query with an id makes a PUT and a round trip more, or two of each if its answer is long, and a short answer is stored twice. Earlier builds leave the copies for a new node to sweep.

**Review.** The new test failed without it, and the scenario `a_damaged_long_answer_is_an_error_and_not_another_answer` now holds.
An independent review found that a lost copy was filled again with the next node's own rows, so that a later loss of the slot made those the answer. The copy is now put right (`an_id_has_one_answer_though_its_copy_is_lost_and_later_its_slot`).
