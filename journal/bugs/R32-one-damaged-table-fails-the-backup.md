# R32: one damaged table fails every table's backup

**Status:** fixed

**How it showed.** An independent review of the recorded limits: until somebody repaired one table, no table had a new backup.

**Cause.** The first damage ended the run before its manifest was written.

**Fix.** The other tables are copied, and the previous backup's copy stands in for the damaged one. The manifest records the damage and that copy's date. The command still fails, and `--keep` gives up nothing.
A restore prints the date, and needs `--skip-damaged` if a table has no copy at all.

**Tests.** `a_damaged_table_keeps_its_last_copy_while_the_others_are_backed_up`. `damage_in_the_bucket_is_named_and_never_copied` asserted that no backup was made; it now asserts that the backup names the object and has nothing of its table.

**Cost.** Such a backup has format 2, since an older program would call it complete. That program refuses it, and adds nothing to an archive in which it is the newest. Complete backups keep format 1.
