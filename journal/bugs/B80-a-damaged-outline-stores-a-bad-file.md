# B80: one flipped bit in a hint has a batch stored as a file of the wrong type

**Status:** fixed

**How it showed.** With one bit of a column's type wrong in the outline, a large batch was acknowledged as a file that `check` called damaged and DELETE could not rewrite.

**Cause.** The outline was trusted for the schema, and had no checksum.

**Fix.** An outline is believed only if it has a checksum that holds. The carrier also checks rows that travel in a ticket against the ledger's schema. It does not open files.

**Test.** `no_flipped_bit_in_the_outline_stops_a_write_even_if_it_has_no_checksum` in `crates/table/tests/ledger/damage.rs`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** Outlines that the first release wrote are ignored.

**Review.** An independent review read where a writer gets a schema from, and found no source without a checksum but the versions of 674a16c. A node of that release can still upload a wrong file.
