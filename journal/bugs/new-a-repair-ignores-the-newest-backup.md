# A repair ignores a backup that has every row

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A table's ledger was lost just after a backup. `apiary repair --from` left the table empty, or found nothing to repair.

**Cause.** A backup counted only if something in the bucket showed that the ledger had reached its version.

**Fix.** A backup of the same bucket is itself such a witness.

**Test.** `a_backup_makes_up_for_a_ledger_of_which_nothing_else_tells`.

**Cost.** None.
