# A shorter batch of lines is dropped if it differs from a longer one only in what is rounded away

**Status:** open

**How it showed.** An independent check sent three lines, and then two: the same first line, and the second with a time that was one nanosecond earlier. The second batch got 204 and was not stored.

**Cause.** A key has one hash of all its lines, so a shorter batch is compared with the rows that the longer one stored. Those have microseconds, and a `REAL` column rounds too. The first
lines must be the same to the byte, and every other row of the shorter batch must already be in the table, in that order, exactly as it would be stored.

**Fix.** None was built. It cannot be had from what is stored, so something of each line's text must be kept for `key_retention`. To store every such batch instead would double the ordinary
retry that has overtaken its first sending. An object beside each request that has nanoseconds would cost a PUT and a round trip more, and 26 million objects a day at 300 requests a second.
The thing to try is a short hash of each line in the ticket, which the carrier puts in the footer of the version's file and the collector among its fingerprints.

**Test.** `a_shorter_batch_that_differs_only_in_what_is_rounded_away_is_kept` in `crates/table/tests/ledger/sequences.rs` is expected to fail.

**Cost.** None.

**Meanwhile.** Do not begin two different batches with the same line.
