# Reviewing the tests that may have been weakened

An independent review of ten changes, each read beside its test at 13164971. The verdicts on Rust tests come from reading; their edits were made afterwards, as the review worded them.
The Python ran on a release build from before this round's fixes, on 32 cores at a load of 20 to 80. The two edits that were made have not been reviewed in turn.

| | test | verdict | edit |
| --- | --- | --- | --- |
| C2 | a lost last version | restored since | none needed |
| C2 | a `DROP` in a backup of format 1 | weaker without cause | done |
| C3 | the first scan of tiles | weaker than its cause requires | done |
| C4 | heavy queries | three was wrong, and twelve is too loose | done |
| C5 | the census's lines | the old form was wrong | none needed |
| C6 | idle tables | the old form was wrong | none needed |
| C7 | a cold scan's bytes | weaker, and 5% was never shown to be wrong | done |
| C10 | resent points | the old form was wrong, but one new check was often empty | done |
| C11 | a new sort after a death | 15 s was wrong, and 21 s is too loose | done |
| C15 | repeated faults | restored since | none needed |
| C15 | the disk after SIGTERM; a stalled disk | both weaker without cause | done |
| c6610565 | a paused write | the exception is sound, but too wide | narrowed |

## C2: two expected failures (380994e5)

**The lost last version** is an expected failure again, as `a_node_without_a_note_notices_that_the_last_version_is_lost_with_its_hints`, and known-issues.md names it.
It also loses the data files and every hint, so it would not notice a partial fix that went by those. The restarted node has a passing test of its own.

**The `DROP`** lost its test because no older node runs beside format 2. But backups of format 1 are still restored, and upgrades.md admits that the table can then be dropped.
`a_drop_that_did_nothing_is_not_run_again_though_its_id_is_lost` has the same outcome from another cause, and takes no backup.

**Done.** `a_stale_listing_hides_no_drop_that_did_nothing_on_an_earlier_release` is back, as an expected failure.

## C3: fetches no rows, or needs none (2acda15d, 75c2c43b)

Today's test is stricter in two ways: it withholds data files as well as copies, and it scans before the roster knows of the killed site.
Allowing a read has a cause, since a stand-by may take over the task of a sleeping or dead node. But nothing now limits reads: the test passes if every task asks the store and then uses its card.

**Done.** Both old checks are back, for the first scan and for one after the roster knows of the loss. A plain ban on reads failed at once, since a sleeping node's task is taken over too.
So the test reads the job's chains, and allows only as many readers as there were nodes that took another's task.
The wait for the roster is P39's 120 s. The old 60 s ran out on a busy machine, since a node that dies idle has 50 s of its lease left.

## C4: twelve heavy queries, and not three (184c55a7)

Three was wrong. P62 has no such number, and it left sql.md in da5d0925, before e253b37. But twelve adds nine long queries to three grants, and both come out of the same 36% of memory (`runtime/memory.rs`).
A long query holds 4% and at least 32 MiB. So at most nine fit any node, and five fit the scenario's 512 MiB.

**Done.** The bound is five. Five ran before the edit and after it, and the scenario held both times.

## C5: the census's lines (184c55a7)

The old form was wrong under P152: lines of one series and time are one row, and a resend puts deleted points back. The census counts rows that are only appended and deleted, so it took both for violations.
It still resends the lines that no `DELETE` can take: those have `b % 7 >= 3`, and predicates take 0 to 2.
What it gave up is judged in the same runs by `versions_are_made_of_whole_writes` and `resent_lines_put_back_deleted_points`.

## C6: 450 probes are excused (b7942258, 3d786897)

The old form was wrong. The races that test the store repeat after ten minutes however many tables there are, and the second period ends at about that time.
The excuse is `min(probes, 450)` and applies only to keys under `probes/`. So it is no allowance for other requests, and its size beside the baseline does not matter. Every request for a table still counts, against the same ratio of 1.5.

Run unchanged, it held with 557 requests for 4 tables and 660 for 120. One probe was excused.

## C7: a cold scan fetches 15% twice, and not 5% (4fd1f317)

The bound of 5% came a minute earlier, with an experiment that was taken back, so no release met it and then fell behind. But nothing shows that it was wrong.
The 15% was fitted to [a measured 12%](progress-is-not-raced.md), and the scan has since come down to [8%](delays-that-are-not-a-queue.md). The waste could nearly double unnoticed.

**Done.** The bound is 10%, and 5% is the expected failure `a_cold_scan_fetches_under_a_twentieth_twice`.

## C10: deleted points come back (50ed170b, 185b6ee2)

The old form was wrong under P152. The new one is exact: no deleted row may return until the points are sent again, and then those must, once each.
`nodes_whose_reads_*` held unchanged, with 143 rows deleted. But `two_repairs_and_a_backup_*` deleted three rows by lot, and often none was a point.

**Done.** Each of its rounds now deletes a point as well. It held, with three points deleted and put back. That fits the explanation of the old failure's extra row, but cannot prove which row that was.

## C11: 21 s, and not 15 (0947695e, 3f1410b1)

The death is back, on 16 seeds in place of one, and rows must expire at the same instants as before. The 15 s was wrong for those seeds, since e253b37 [takes up to 15.6 s](checking-format-2.md).
But 21 s adds the sort's 6 s to the lease, and 0947695e measured 15 to 16 s for both together.

**Done.** The bound is 16 s, and the test passes.

## C15: the merged checker (79153ca6, 655e372d)

**Repeated faults** were restored by 655e372d, as `_COPIES`, which has a unit test.

**After SIGTERM** a node once came back with the same, an old, an empty or a corrupt disk. Now it always has its own, and no reason is recorded.

**Done.** In a full run it comes back with any of the four, and the unit test strikes `terminate` too. The first run with that had two late queries, which were [a real bug](bugs/new-a-statement-that-must-run-alone-blocks-its-node.md).

**A stalled disk** once blocked every call. `cage.c` blocks only `read`, `pread64`, `write` and `writev`, so a node that waits in `open`, `stat`, `fsync`, `rename` or `unlink` passes every random run.
The one scenario that still stalls every call does so only while a node starts.

**Done.** It now blocks `pwrite64`, `fsync`, `fdatasync`, `ftruncate64`, `open64`, `openat64`, `stat64`, `statx`, `opendir`, `mkdir`, `rename`, `unlink` and `unlinkat` too.

## c6610565: a paused write must succeed

The exception is sound. The test runs on the real clock, and a held request rightly fails after `GIVE_UP_AFTER`, which is 15 s. `store.pass` does not move the clock that the test reads, so an ordinary run must succeed.

It is too wide in two ways. `Retry::Outlasted` has the kind `Unavailable` too, so on a slow machine the test excuses the very error that it is there to catch. And an excused statement is never shown to succeed.

**Narrowed.** `Outlasted` is never excused now. An excused statement is still not tried again.
