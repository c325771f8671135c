# A backup has half of a COMMIT of several tables

**Status:** fixed. A copy that stands in for a damaged table can still lack its part, and a restore must then be told to accept that

**Found by** a reading of the joint commit, and reproduced on the simulated store. The tests are in `table/tests/ledger/backup_tables.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With dates out of order, as behind two gateways, one table had a commit that the other lacked. | Only dates chose among the versions that were written during the backup. A materialized view went to its newest version in any case, even if that was a step of such a commit. | The cut reads the steps of joint commits, also beyond itself. If it has one, it takes the earlier ones in every table. Those were written first, so this ends. | `a_backup_has_whole_commits_though_the_stores_dates_are_out_of_order` |
| A copy that stood in for a damaged table lacked a commit that its own backup had. | Its part was only prepared, and the newer lead had forgotten the commit. | The manifest records which of that copy's parts had committed. | `a_copy_that_stands_in_keeps_a_commit_that_its_lead_has_since_forgotten` |

**Cost.** A backup reads once more the versions that were written while it chose its instant, and makes a few more requests for each table. If those versions are trimmed within these seconds, dates alone decide for that table.

**What is left.** A commit since the copy that stands in is only in the other tables. The damaged table's part may be gone from the bucket, so no backup could have it. To take the other tables back too would give up their sound, acknowledged writes,
and the previous backup, which is kept, already offers that. Both commands name the table and the date of its copy, and a resend under the transaction's id makes up for a part that only added rows.
A restore cannot know whether there was one. A lead forgets a commit once it is finished, and the versions that show it last only for the `history`, so a table with such a commit can look just like one with plain appends.
So it refuses every backup that has a stand-in beside another table, unless it has `--skip-damaged`, and both commands say what may be split. That holds up no other table's backup, and costs a restore one flag.
The tests are `a_backup_that_may_have_half_of_a_commit_names_the_table_that_is_behind` and `a_backup_that_may_have_half_of_a_commit_is_restored_only_if_that_is_accepted`.

## A damaged lead

It was suspected of blocking the other tables. They are read, appended to and collected as usual. Only a write that contends with the prepared part is refused, with the lead's damage, until the lead is repaired.
That cannot be avoided: the two outcomes of the commit differ only in the lead's ledger. The test is `a_damaged_lead_holds_up_only_what_its_decision_bears_on`, which needed no fix.
