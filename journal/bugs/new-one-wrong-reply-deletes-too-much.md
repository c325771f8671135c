# One wrong bit in a listing, or one wrong date, deletes what is needed

**Status:** fixed

**How it showed.** Found by reading every place that deletes, and then shown by the tests below. A wrong bit in a table's name had the collector delete another table's ledger. One in a slot's number put the floor of the roster or of a lease beyond its end. One Last-Modified from the future trimmed a day's history at once.

**Cause.** Listings and headers have no checksum, and each was believed alone.

**Fix.** Lines outside the listed folder are dropped. A floor moves only to a slot that a read has shown too. The slots of statements go only if two listings agree. The time from which ages are counted is held to what other replies have stated.

**Test.** The two tests `a_wrong_bit_in_a_listing_...`, and `one_reply_from_the_future_does_not_cut_the_history_short`, in `crates/table/tests/ledger/strangers.rs`. The second listing of statements has no test of its own.

**Cost.** Each sweep makes one more GET for each lease whose floor moves, and lists old statements twice.
