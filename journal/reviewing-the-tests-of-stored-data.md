# Reviewing the tests that the last fixes to stored data changed

An independent review of every existing test that ten commits changed, each read beside the code at 85effb34. No Rust test was run for it.
**None was weakened without cause.** 551050e3, 126e9366 and ba6877d5 only add tests.

| commit | test | was the old one wrong? | the new one |
| --- | --- | --- | --- |
| 85effb34 | `keys_are_kept_for_as_long_as_figures` | yes | as strict |
| 021443f0 | `test_a_short_overlap_with_rows_from_another_door` | no, it was an expected failure | stricter |
| 021443f0 | `a_load_sends_again_the_rows_of_a_lost_file` | no, it was an expected failure | stricter |
| e5a1b0cf, 29e01908 | `a_leap_of_the_clock_before_a_backup_adds_no_age_after_its_restore` | no | slightly stricter |
| 40fdbda3, c6240612, 29e01908 | `lines_that_come_again_after_they_have_expired_count_once` | yes | stricter |
| 40fdbda3 | `an_expired_node_is_shut_out_of_a_table_that_only_its_lost_heartbeats_named` | it had lost its timing | as first written |
| 40fdbda3 | the plant `matched-file-may-be-gone` | its context was stale | the same fault |
| 29e01908 | `an_older_view_keeps_its_columns_when_its_table_is_replaced` | yes | as strict |
| 7d67b515 | wide decimals, and half a value in a keyed table | too weak | restored |

**Keys are kept for 4,500 s, and not 3,600.** Figures may outstay their retention by a little over an eighth, so keys with just the same retention could go first.
The test still demands an exact number. It shows the setting, and no test here shows keys that outlast their figures.

**The short overlap.** The old test asked only that one row be there once. The new one demands a refusal for four overlaps, and the exact rows after `--only-new`.
The case without times, which is still open, has an expected failure of its own and is among the known issues.

**The lost file.** Its check is unchanged and must now pass. It also demands that rows which are deleted afterwards stay deleted. Both tests of lost rows load only one file.

**The leap before a backup** has the same checks, and now reads the manifest back from the archive. Its twin for format 2 imitates such a backup, by removing the measurements and adding an id.

**Expired lines.** The old test looked for the reason in the reply's body, but a request with some good lines gets 204, which has none. It also took any empty reply for success.
The new one checks the status, the exact count of rejected lines in each resend, and the line and its reason in `apiary_rejected_lines`. The view's answer is unchanged.
40fdbda3 and c6240612 each still expected the header to be absent when it is 0, and 29e01908 put the last of those right.

**The expired node.** 8177bddc had paused the other node in both tests. The passing test now has the timing with which it was an expected failure in 43e8d52b, so it tells the fix from its absence.
The expected failure keeps the pause. The plant removes the same line as before, and applies at 85effb34.

**The older view.** `CREATE OR REPLACE TABLE south (id INT, percent INT)` is no supported form, and a real node refuses it. The query that replaces it leaves the same columns, and the same error is demanded.

**7d67b515.** Two wide decimals are now compared digit by digit. One that Postgres gives as text, with more than about 38 digits, is still read as a float.
The half line in a keyed table has its old file and its old answer again.
