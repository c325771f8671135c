# B22: using a dropped table's name again cuts short its history and its query ids

**Status:** fixed

**How it showed.** A table with 30 days of history was dropped, and made again with 5 seconds. Its old versions were gone within a
minute, and a DROP that was sent again applied twice.

**Cause.** Collection and the sealing of keys went by the options of the present table.

**Fix.** When a table is created, the ledger writes into its properties where the earlier tables end, and how long their versions
and keys are kept. The longer history holds until the floor has passed that point, through any number of further tables.

**Test.** The last two tests of `crates/table/tests/ledger/dates.rs`.
`a_shorter_sending_is_known_after_the_longer_has_left_the_history` relied on the bug to get a short history, and now creates its
table with one.

**Cost.** The new table's versions are kept for as long as the old one's, since the ledger is trimmed from its start. Old nodes
ignore the properties `apiary-earlier-history` and `apiary-earlier-keys`, and collect as before. Dropping a table whose
`key_retention` is over a day wrote the domain `apiary.key-retention-when-dropped`, which a node of 674a16c refuses. It is now
[recorded otherwise](new-beside-nodes-of-the-first-release.md).

**Review.** An independent review read the fix and ran its tests, and found nothing. The changed test is as strict as before: it
still checks that the first sending's version is gone.
