# Two doubles were one key once a row had expired

**Status:** fixed, for rows that expire from now on

**Found by** an independent reading of the fixes for [R29](R29-a-materialized-view-misses-an-expiry.md), as a lead.

**How it showed.** The row with the `DOUBLE` key 0.1 expired into a materialized view. One with 0.10000000149011612 was then left out as a repeat.

**Cause.** That is the value of the `REAL` 0.1. So that a key survives a change from `REAL` to `DOUBLE` or to `NUMERIC`, any number that a `REAL` could hold was hashed as that prints.

**Fix.** An era records which columns of its key were doubles or decimals, and those are hashed exactly. If one has since become a `REAL`, a row is looked for in both ways. Earlier eras record none, and are read as before.

**Test.** `keys_that_only_a_real_would_confuse_stay_apart_once_expired`.

**Cost.** A table with such a key gains a field in its record of expiries, and one era. The hash of a row's values is unchanged, so a correction from the one number to the other still passes for a repeat.
