# One garbled read of the start of a sound version is reported as damage

**Status:** fixed

**How it showed.** An independent review flipped a bit in a third of the replies to ranged reads of the ledger. The bucket was sound, yet 70 attempts
among 796 writes got 500, with "it is not the version that was first written there", and so did a query. No row was harmed.

**Cause.** The look for a fork compared only the first bytes of a version, and no checksum vouches for those.

**Fix.** If they differ, the whole version is read before a fork is reported (`ledger/losses.rs`).

**Test.** `a_garbled_read_of_the_start_of_a_sound_version_is_not_taken_for_a_fork` in `crates/table/tests/ledger/damage.rs`.

**Cost.** One more GET when the first bytes differ.

**Review.** An independent review read the change, and found nothing.
