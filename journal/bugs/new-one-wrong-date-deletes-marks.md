# One wrong date deletes the marks of lines, and a shorter retry then counts twice

**Status:** fixed

**How it showed.** An independent review of all that deletes dated a table's fingerprints three days too early. The next collection deleted them, and the first 10,000 lines of a batch of 20,000, sent again four hours after it, were stored twice.

**Cause.** Their age went by their Last-Modified in a listing, and by nothing else.

**Fix.** Each now holds the time that the store stated as its marks were made, and is read before it is deleted. Earlier builds pass over that time, and what they wrote still goes by its date alone.

**Test.** `marks_outlast_a_wrong_date` in `crates/table/tests/ledger/sequences.rs`, which failed without the fix.

**Cost.** A GET for each that is deleted. Behind a gateway whose clock is ahead they are kept longer by as much.

**Review.** An independent review read this. The added time cannot be taken for a mark unless eight bytes agree by chance, and a time that is ahead keeps nothing for ever.
