# Beside a node of 674a16c, a DROP that is sent again can take the next table

**Status:** open

**How it showed.** An independent check ran the two releases side by side, and found three things.

1. `DROP TABLE IF EXISTS t` with an id, when there is no `t`; then `CREATE` and `INSERT`; then the same id to a node of the other release. The table is dropped.
2. After a new node has dropped a table whose `key_retention` was over a day, old nodes answer 500 for any table of that name.
3. The id of a spread `SELECT`, sent again to the other release after a write, gives another answer.

**Cause.** 1: an old node neither writes nor reads `statements/`, and a new one records nothing else for a name that has no ledger. 2: the old node refuses a part of the ledger that it does not know. 3: the two do not share jobs.

**Fix.** None was tried. If the first attempt went to the old node there can be none for 1: that node wrote nothing, so the bucket is the same as if the second attempt were the first.
The other direction could be cured by giving such a name a ledger, at the price of one for every misspelt name.

**Test.** None in the project, which does not have the old program.

**Cost.** None.

**Meanwhile.** Drop no table until the last old node has gone.
