# A repair gives up sound rows if its reads are garbled on their way

**Status:** fixed

**How it showed.** An independent check ran `apiary repair --yes` on a sound bucket, over a link that flipped a bit in 15% of its replies. It gave up versions and files, and 60,000 rows with them.

**Cause.** The plan read each object that the check had found damaged only once more, and every version once. One bad reply there was a loss.

**Fix.** A plan, and the survey of the swarm's own objects, read each object until two replies agree (`Bucket::reading_twice`). So does whoever finds an object of an archive damaged. If no two of twelve agree, the repair fails.

**Test.** `a_repair_takes_no_garbled_read_for_a_loss` in `crates/table/tests/ledger/repair.rs`, and `a_garbled_read_of_the_archive_is_no_damage` in `backup.rs`.

**Cost.** A repair reads the swarm's objects twice, and the ledger and the damaged objects of a table that has any. Sound data files are still read once. Its account may name an object that was only misread.

**Review.** An independent review found [the same fault in backups and the collector](new-a-backup-believes-one-wrong-reply.md), and [a hole that a repair did not see](new-a-repair-stops-at-a-hole-that-nothing-shows.md).
