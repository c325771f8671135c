# R31: the upgrade leaves a false lost shed

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** For an hour, the older nodes and the command itself were listed as boards that are down, and the manual's alert fired. Also, `apiary gaps` refused an upgraded bucket of the first release, for having no id.

**Cause.** Every line of the roster without a hint was shown as a board.

**Fix.** One that has ended is shown only if its build has described some board, so a lost hint still hides nothing. `apiary gaps` asks only for settings.

**Test.** `a_new_node_writes_nothing_beside_older_ones_and_serves_after_the_upgrade`, and the tests of old buckets.

**Cost.** A board of format 1 that never returns is not listed. It had no name.
