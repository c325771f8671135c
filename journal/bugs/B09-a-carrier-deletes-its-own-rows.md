# B9: after one bad read, acknowledged rows are deleted

**Status:** fixed

**How it showed.** The reply to a version's PUT was lost, and the read that should settle it had a wrong bit. The carrier deleted the data file that its own version had added.

**Cause.** Any other bytes in the slot were taken for a rival's version. The earlier, unlanded work tested the checksum, but bytes with no checksum, such as a web page, still passed for a rival's.

**Fix.** The file goes only if the slot holds a whole version with another stamp. Otherwise it is left to collection.

**Test.** `a_carrier_that_misreads_its_own_version_keeps_the_file_that_it_added` in `crates/table/tests/ledger/strangers.rs`.

**Cost.** The loser of a race parses the winner's version.
