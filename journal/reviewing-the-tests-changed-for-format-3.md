# Reviewing the tests changed for format 3

An independent review, by a model, of each change to a test, scenario, simulation, model or checker rule that existed at 3e87a7d6.
It covers bcb01b68, 6b38c6b4 and 8a538722. The verdicts come from reading: nothing was built or run, and the edits below had not been made when it was written.
A second model compared the four weaker tests at f851d74f with what is said of them here, and agrees. It did not check the rest again.

Four changes are weaker without enough cause. A fifth alters the timing of a fault test needlessly.

## Weaker without enough cause

**Wide decimals are compared as floats.** In `crates/lab/src/peers/rows.rs`, a `Decimal256` was compared exactly, and failed if it had over 38 digits. A bare `NUMERIC` now needs more.
But an answer whose digits do not fit 128 bits becomes a float, with a tolerance of 1e-9, even if the truth is short and exact. So 21.5 with noise out to its 38th place passes for 21.5.
Edit: keep such a value's digits, and allow the tolerance only if the truth is a float too.

**`upserts_are_applied_in_order_to_what_another_writer_has_committed`** called `prepare`, which is gone. That met a rival's new key `y` and applied the upserts again, before a further conflict at the commit.
The upsert in its place ignores a match on `z`, and applies nothing again. So both conflicts are now met at once.
Edit: use `insert(&transaction, sum(), &[row("y", 1, 0)])`, which meets both rows.

**`each_attempt_has_its_scratch_table_and_more_returned_rows_than_are_kept`** stopped its first attempt after one table. Now all three attempts commit wholly, though its neighbours still interrupt theirs.
Edit: hold back the first attempt's requests as `send_up_to` does, and send the others to a second node.

**`test_an_edited_file_is_refused_unless_the_table_has_a_key`** used half a line as its edit. Half lines are now mended, so it rightly makes a real edit.
But it also showed that half a value is put right in a table with a key. The new tests of half lines have either no key or a token that may only add.
Edit: load `2,2` without a line ending, then `2,25`, into a table with a key, and require 25.

## Timing changed without need

**`an_expired_node_is_shut_out_of_a_table_that_only_its_lost_heartbeats_named`** is no longer an expected failure, and its assertion is the same.
But the other node is now paused until the zombie stalls. Only the new sibling test needs that, and reading does not show that the old form passes.
Edit: pause only in the sibling.

## Following a deliberate change

| test | change |
| --- | --- |
| a cancelled `COMMIT`; the two `a_second_attempt_*` | They required a half commit, and now require the exact rows of a whole one or of none. |
| `a_later_table_that_refuses_*` | Neither table changes. A refused `COMMIT` now stays refused under its id, as postgres.md says. |
| `test_what_was_loaded_follows_a_restore_and_a_replacement` | The file is followed rather than refused, and the rows are checked exactly. |
| `test_a_short_overlap_of_rows_without_a_time` | The expected failure asked for a silent skip. It now requires a refusal, then the same rows with `--only-new`. |
| `test_a_file_that_came_by_another_door` | A grown upload now adds its new rows. They are checked exactly, and a repeat is still refused. |
| format numbers in `access.rs` and `upgrades/format.rs` | Each is one higher. |
| a text with an exponent, cast to a decimal | It was refused, and now its value is checked. |
| `arrays.txt` | It lists the new internal function `part_of_time`. |

## As strict, or stricter

| test | change |
| --- | --- |
| calls of `commit`, `note` and `begin_measuring_at` | Only their arguments differ. |
| expected failures in SQL, views, time zones, windows, resends, reloads, expired keys and slow repairs | They must now pass, with the same assertions or more. |
| a backup beside a commit; a commit of two tables | They must now pass, at several steps, with an exact outcome for each. |
| `repairs.rs`, `returns.rs` | Two excuses are gone, and objects are damaged as well as lost. Two expected failures must pass, on longer histories. The seeds give the same histories, but draw other ways of repair. |
| the checker's transaction on three tables | All three must have it after the death. |
| heavy queries, a cold scan, a sort after a death | The bounds fall from 12 to 5, from 15% to 10%, and from 21 s to 16 s. |
| two repairs at once, a paused write, older views, drivers, packages, a bucket of format 2 | Each has more cases or assertions. |
| `damage/every_key.rs` | Existing kinds are planted where they were. |
| the simulation and the models | Existing modes and rules are unchanged. Three plants were fitted to new code, and plant the same faults. |
