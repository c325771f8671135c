# After a repair, lines that are sent again can count twice

**Status:** not reached

**How it showed.** An independent review sent two lines, and then the same with two more. It deleted the version that had the first two, and ran `apiary repair`, which said that those requests could be sent again. Sending all four again doubled the last two.

**Cause.** The key of the later lines is found only by way of the key of the earlier ones, and the repair forgot that one with its rows.

**Fix.** None yet. A sending would have to look for a key at each of its lines, or the repair would have to leave a mark where the forgotten key was.

**Test.** `rows_whose_first_sending_a_repair_gave_up_can_be_sent_again` in `crates/table/tests/ledger/sequences.rs` is expected to fail.

**Cost.** None.

**Meanwhile.** After a repair that lost versions, look which lines the table lacks, and send only those. Writes with an `Idempotency-Key` are not affected.
