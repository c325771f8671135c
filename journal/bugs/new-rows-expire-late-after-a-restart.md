# Rows expire late if all nodes are restarted just after their write

**Status:** fixed

**How it showed.** In an independent check of 4776504 (`later/a_leap_while_all_nodes_are_off_expires_nothing`), a row with a retention of 15 s was still there 60 s after both nodes had been killed and restarted.

**Cause.** A file gets its age when it is first compacted, and that was from the version that was then the newest. If the dead nodes stand first in the table's line, that is the version of their fence, 50 s later.

**Fix.** In a table that has a retention, the age is from the last version that added any file, if that is one of the last 16 and above the floor (`rewrite/compaction.rs`).
No row can expire early for it: all rows of the merge had been committed by that version, and they get just the dates that a merge straight after it would have given them.
While a file that looks overdue waits for its first merge, a change of the table is heeded after 1 s and not 5 (`upkeep/src/retention.rs`), which only chooses when to ask.

**Test.** `rows_expire_soon_though_all_nodes_were_restarted_just_after_their_write` in `crates/upkeep/tests/rewrites/retention.rs` was expected to fail, and now passes.

**Cost.** In such a table, a merge of new files may make up to 15 more GETs of versions, and read the floor. Rows still cannot go before a living node tends their table, which took up to 56 s in the test.

**Review.** An independent review ran 400 simulated histories of writes, `DELETE`s, `ALTER`s, restarts, restores, repairs of a flipped bit, wrong dates and leaps of a day, in which 4,049 batches expired. Four went early, in three histories.
Each of those had a restore and a leap before the restored bucket's measuring began, for which see [collection](../../docs/internals/collection.md), and went as early with the dating by an earlier version turned off. Loads were not tried.
Four runs of the test's 30 seeds gave the same times to within 50 ms, which was as often as it looked; the latest was 57.45 s.
