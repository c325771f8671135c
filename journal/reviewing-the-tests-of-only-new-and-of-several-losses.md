# Reviewing the tests of repairs after several losses, and of `--only-new`

An independent review of the existing tests that six commits changed, and of the new seeded test in `engine/repairs/several.rs`, read beside the code at 4b1a51a1. No Rust test was run for it.
427fd251, 99578d40 and c8c7effd only add tests, and 01fad322 adds two cases.

| commit | test | was the old one wrong? | the new one |
| --- | --- | --- | --- |
| ee79eaaf | `a_loss_is_still_on_record_after_its_table_has_been_dropped_and_restored` | no, it was an expected failure | stricter: the same check must now pass |
| ee79eaaf | the helpers of `repairs.rs` | no | as strict for the tests that were there |
| e70dd2f7 | `test_a_file_that_is_saved_anew_after_its_rows_were_updated` | no | **asks for less** |
| e70dd2f7 | `test_a_rolled_log_is_seen_though_times_are_rounded_or_its_last_rows_corrected` | no | **asks for less** |
| e70dd2f7 | `test_only_new_adds_every_row_that_the_table_never_had` | no | **asks for less** |

**The helpers.** Earlier reports now excuse a difference, but the older tests pass none. A step may now fail with "drop the key first", which only the new step that adds a key can bring about.

## The three tests of `--only-new`

Each corrects some rows and then loads an export that overlaps them. Each used to demand that `--only-new` add just the new rows, which is the right outcome for those files.
They now demand a refusal. So an ability was withdrawn, because the guess behind it dropped rows elsewhere; the journal and the manual say so.
They are exact about the refusal, and that it sends nothing. Two then load a file that has been cut by hand, which shows little.

What they no longer guard is that a corrected row is not doubled. All three change the last row of the earlier file, which is the only case that is refused.
If any other row was corrected, deleted or has expired, `--only-new` adds it again and succeeds. No test has that case or its message, and it is not among the known issues.

All three have since been put back as they were before e70dd2f7, and [pass](rows-in-doubt.md).

## The seeded test

Issue 52 asks that each row be there once, unchanged, or be named in the report. **The test holds "once" without exception, and excuses more than the issue allows of the rest.**

| what passes | why | what would be enough |
| --- | --- | --- |
| After objects have returned one by one, an old value or a deleted row stays, though all is back and no report of a return mentions it. | Any loss in any earlier report excuses it, and the first repair nearly always has one. | Count only what the reports of the returns call undone or set aside. |
| Any row is missing, if the report calls any one write undone. | Neither `check_is_named` nor `is_given_up` asks whether that write had the row. | Excuse only the ids in that version's files. |
| After the first repair any row is missing, if a data file was among the lost objects. | `check_is_named` is then skipped. | Run it, and count the ids in the lost files as named. |
| Any row has any of its past values, if the report has any loss. | The test of single losses does the same. | Tie the row to a version that is named. |

It also leaves some things out:

- A keyed table that loses its first version always keeps its hints. That avoids a listed bug, but also in histories without an upsert and in repairs that adopt nothing.
- It changes the key and the retention, but checks neither afterwards. Of each row it compares the id and one value.
- Nothing is written between the repairs, and the last version is never lost.
- Its table has no time column, so only one fixed test reaches the new rule for rows that follow a `DELETE`.
- It never demands that a file be adopted. The issue allows that.

By default it plays four seeds. The journal says that seed 407 fails and that no long run has been clean, so the issue's "find nothing on new seeds" is not met. Its two expected failures are among the known issues.

**No bug was found behind these excuses.** About 700 random histories on real nodes lost a run of versions, and in 241 of them the versions returned one by one. None doubled a row.
Seven ended with other rows than they should have had, and each time a report called a change undone. Those histories had no compaction, expiry, dropped column or lost data file.
