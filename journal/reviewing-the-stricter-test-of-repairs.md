# Reviewing the stricter test of repairs

An independent review of the existing tests that cafb5d86 and c9a37860 changed, read beside the code at 9a9a6a2a. No Rust test was run for it.
fc57c890 and 1805d558 change no existing test.

**The tests are stricter on the whole, and do the four things that [the last review](reviewing-the-tests-of-only-new-and-of-several-losses.md) asked for. In two places they ask for less than before.** Their author's notes name only the second.

| test | was the old one wrong? | the new one |
| --- | --- | --- |
| the rows after each repair, in `repairs.rs` | no, but any loss excused any row | stricter |
| the rows after the first repair, in `several.rs` | no | stricter about values and lost files, but **asks for less** of the report |
| a view's count, in `repairs.rs` | yes, while a `RESTORE` is lost | rightly looser, but **for longer than it needs** |
| the two expected failures of `--adopt-files` | no | stricter: the same checks must now pass |
| the slots of statements, in `damage/kinds.rs` | no | as strict: each slot's name has 32 characters, and pages have a row of their own |

## Where they ask for less

- **A missing row need no longer be in a named file.** If only versions were lost and no write was undone, `check_is_named` used to demand that each missing row be in a file that was set aside, and not called a copy.
  It now passes as well if the row's version is called lost. So a repair that overlooked a lost append's file, or said that its rows were "all also elsewhere", would pass. The old check could stay beside the new one.
- **A view may count the expiry that a `RESTORE` undid.** That is the true count while the `RESTORE` is lost. But the test goes by all earlier reports, so when objects return one by one it allows that count even after the `RESTORE` has been applied.
  It would be enough to leave out the versions that a later report has taken back.

## What the last review asked

| asked | done? |
| --- | --- |
| In the end, count only the reports of the returns. | Yes. A version that one return calls undone still excuses its rows after a later return has applied it. |
| Let an undone write excuse only its own rows. | Yes. `is_given_up` is still there, but the new check comes first. |
| Check the rows when a data file is lost. | Yes. |
| Tie an old value to a version that is named. | Yes. A lost `RESTORE` or `CREATE OR REPLACE` names every row that it copied. |

A keyed table that loses its first version may now lose its hints too. The other gaps remain: the key and the retention are not checked, nothing is written between the repairs, the last version is never lost, the table has no time column, and no file has to be adopted.

There are two more. No step inserts a row that an earlier one deleted, and none gives two rows one id after the key is dropped.
**Bugs were behind both**, which real nodes showed after the loss of a single version. A `DELETE` that returned took out rows that had been written again since, and the report said that no row was lost.
And a key that had been dropped on purpose kept a file from being adopted.
