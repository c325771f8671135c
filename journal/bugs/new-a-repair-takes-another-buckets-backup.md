# A repair takes the table of another bucket from its backup

**Status:** fixed

**How it showed.** An independent check lost a version, and gave `apiary repair --from` the archive of another bucket. The table then had that bucket's rows in place of its own, and the report said that nothing was lost.
The bucket's own archive did the same, with a backup of a history that a restore had given up.

**Cause.** A backup's state was taken for a checkpoint by the table's name and the version's number alone.

**Fix.** It counts only if the backup has the bucket's id, which changes when a bucket is emptied or restored. A bucket without an id is known by its address. Any other backup gives no state and no keys, with a warning.
It still gives objects that match their checksums, and the definition of a table that has some of its files.

**Test.** `a_repair_takes_no_version_from_the_backup_of_another_bucket` in `crates/apiary/tests/recovery`.

**Cost.** A bucket of the first release that has been moved can no longer have lost versions made up for by a backup from before the move. Two copies of one bucket that were made by hand share its id, so give each its own archive.

**Review.** An independent review found that [a backup trusted another bucket's too](new-a-backup-inherits-ids-and-marks-that-are-not-its-own.md).
