# A version that returns while its table is dropped is deleted

**Status:** fixed

**Found by** a reading of the code, and reproduced on the simulated store.

**How it showed.** A repair gives up a version, the table is dropped, and the version comes back. The next repair deleted it, and so did the collector. After a `RESTORE` of the table its rows could no longer be taken back.

**Cause.** Both spare what the newest state's record of losses awaits, and a drop ends that record.

**Fix.** If the newest state names no record, they go by the one at the floor, which is as far back as a `RESTORE` can go. A record that only a `RESTORE` between two drops names is still not seen, if the floor lies between the first drop and it.

**Tests.** `a_version_that_returns_while_its_table_is_dropped_outlasts_a_repair` and `..._outlasts_the_collector`.

**Cost.** A repair that finds old versions reads the floor's checkpoint once more.
