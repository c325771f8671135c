# An older copy of the expired keys lets a view count twice

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A file of `apiary_expired_...` was lost, so the next backup had an older copy of that table. In the restored bucket a reading that had expired since got 200, and counted twice. So did every reading if that table's folder was lost.

**Cause.** The table and its companion each record the last expiry that added keys, and nothing compared the two. A missing companion counted as an empty one.

**Fix.** If the companion is behind, the times of the eras since count as lost, and a row of such a time that is not found gets 409. The next expiry writes those times into the companion, in the version that would hide the gap.
A missing companion is made anew, and so is behind.

**Test.** `no_reading_counts_twice_if_the_expired_keys_are_older_than_their_table_or_gone`.

**Cost.** After such a loss a late reading is refused too if any row of its time has expired, since the table does not record times by expiry. As after a repair, a key without a time is not guarded.
