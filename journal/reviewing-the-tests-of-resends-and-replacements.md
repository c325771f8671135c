# Reviewing the tests that da9f4c53 and 527467d4 changed

An independent review, by a model, asked of each existing test or check that these commits changed whether it is as strict as before, and as [the last review](reviewing-the-tests-of-resent-types-and-blanked-fields.md) asked.
**None is looser.** 527467d4 only adds tests. The Rust and client tests were read and not run. The checker's 71 keyed unit tests were run, and pass.

| test or check | old one wrong? | new one as strict? |
| --- | --- | --- |
| `test_the_types_of_a_first_attempt_serve_its_resends_and_no_other_write` | no | stricter: its text is the same, and it must pass again |
| `many_corrections_do_not_hide_a_blanking_from_a_resend`, `test_so_is_one_that_64_removals_have_followed` | they were expected to fail | stricter: the same cases must now pass |
| the checker's two excuses after 64 removals | too loose | stricter: both are gone |
| the checker's two excuses after any `RESTORE` | too loose | stricter: it must have undone something of that point |
| `test_only_the_last_64_removals...`, now `..._512_versions_need_be_searched` | too loose | stricter, and it holds both sides of the edge |
| `test_fields_that_differ_only_in_case_do_not_hold_up_telegrafs_others` | it demanded an error in Telegraf's log | stricter: it demands none, and the same sum |
| `test_telegraf_keeps_fields_that_differ_only_in_case` | it was expected to fail | stricter: it must pass, and now checks values and tags |
| `telegraf_is_told_to_try_again_if_an_outage_cuts_its_change_of_a_table_short` | no | the same assertion; a new test holds the other value of its new argument |

## The checker, tried

With the checker as it was before, four of the new or changed unit tests fail, as they should.
They also notice a limit of 511 or 513 versions, and either excuse for a `RESTORE` if it is made as wide as before.

Two changes go unnoticed by the tests of resent points that were run. One excuses half a point after a `RESTORE` to a version that did not have the point yet.
The other never excuses a filled NULL after a `RESTORE`, which would only raise false alarms.

## What the last review asked for

- **Done.** A test of its own that old types round no later write. Resends through asyncpg after most changes of type, with and without `RETURNING *`. No excuse after 64 removals. Unit tests with a `RESTORE` among resent lines. Tests that Telegraf's commit of rows keeps 40003, and is not doubled by a timeout.
- **Written, but expected to fail.** The replayed program with `RETURNING *` after a new column.
- **Not in these commits.** Tests of the "3 s" of `docs/http.md`, and of a statement that must run alone in a line that moves.

## Weak spots in the new tests

- `test_a_resend_that_was_prepared_for_other_columns_is_not_called_unapplied` takes any `InterfaceError` of asyncpg for a lost connection. It would pass if the node hung up and never sent 40003. (It has since been made to demand that error's words.)
- `test_no_timeout_has_telegraf_send_a_stored_flush_again` depends on a timeout of 1 to 20 ms falling within a commit. It does not check that one did, nor that any row was stored.
- No test on real nodes holds the edge of 512 versions. The blanking is tried after 70 corrections only.
- `test_telegraf_keeps_fields_that_differ_only_in_case` sorts its sums, so it does not say which field has which name.
