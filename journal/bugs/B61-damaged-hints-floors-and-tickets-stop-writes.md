# B61: a damaged outline, floor or ticket stops writes

**Status:** fixed

**How it showed.** One wrong bit in an outline gave 409 or 503. A half-written floor of the swarm stopped every heartbeat. A ticket of the wrong type stopped each carrier that read it.

**Cause.** None of them was checked before use.

**Fix.** All have checksums. A damaged outline is ignored, the swarm's floors are rebuilt, a table's floor gives an error that names it, and a ticket that no version can hold is refused alone.

**Test.** `no_flipped_bit_in_the_outline_stops_a_write_even_if_it_has_no_checksum` and `a_bad_ticket_is_refused_and_sent_again_and_stops_nobody_else` in `crates/table/tests/ledger/damage.rs`; `crates/swarm/tests/leases/floors.rs`; `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these were not run without it. The two scenarios of floors count heartbeats by their first bytes, which are now a checksum; they hold once they skip those blanks.

**Cost.** While the last entry of a table's floor is damaged, that table gets errors until `apiary repair` is run.

**Review.** An independent review saw `damage_to_any_object_costs_time_or_is_an_error_that_names_it` fail once on a busy machine, since a cold node did not notice a damaged floor. A pause before the node's first query makes that happen every time: it fences the dead node first, reads a sound copy of the floor in the outline, and rightly needs no other. The test now holds the outline back until that query has been answered, and asks what it asked before.
