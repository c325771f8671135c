# Reviewing the tests of the last mends

An independent review of the existing tests that ad005e0d, ee659b23, f2014b04, 1fb46a88, 19534a48, 005f3d6a, e1dac333, c3b285f1 and f5cb2286 change. They were read beside the code at 19534a48, and none was run for it.

**Most are as strict as before, or stricter. Three ask for less in some way:** one of the loader, one of expired keys and one of resends. f2014b04 and 1fb46a88 only add tests.

| test | verdict |
| --- | --- |
| the first repair after several losses | Stricter. A missing row must again be in a file that the report names. |
| a view's count while a `RESTORE` is lost | Right, and stricter than it was. See below. |
| the fixed cases of several losses | As strict. They run side by side, and any failure still fails the test. The head hint is now kept in one place, where timing used to decide, and one case has an older hint. |
| `test_only_new_compares_the_rest_of_a_grown_file` | **Asks for less.** It is now expected to fail, because its fix was taken back. The test was right, the doubling is real, and the known issues say so. A copy under a new name must still pass. |
| `a_transactions_rows_are_looked_for_among_the_expired_keys_only_once` | Rightly moved to a node that reads nothing in the background, and stricter that a read looks for new rows. But it **asks for less** twice: one quiet read in twenty is enough, and its `UPDATE` of a row's time is gone. |
| `test_a_resend_that_was_prepared_for_other_columns_is_not_called_unapplied` | Stricter on the whole, since any error of the driver used to pass. It now demands the server's message, but **no longer checks the code** 40003. |
| the edges of types, by lines | Rightly changed. Lines of the year 9999 are now refused on purpose, and the test demands that. The other values, and the other doors, are checked as before. |
| the catalog, time zones, `FLOAT`, decimals and `USING` | Stricter. Cases were added, and one query was split so that each half must work alone. |

## An expiry may stand while its RESTORE is lost

That allowance is right. Without the `RESTORE`, the expiry is the last thing known to have happened, and the report names the lost version.
It used to last to the end of a trial. Now it ends once the version has returned, unless the latest repair still calls it lost or undone.

It now also applies to the table's rows, which is a little wider. There it excuses only a row that is present and should have gone. It never excuses a missing row or a changed value.
While it applies, either count passes, so the test does not say which of the two a view must give.

## Gaps with bugs behind them

Real nodes showed both.

- The new test of a row without a line ending gives each station one row. If the last station's file has two, the first station's row is still deleted.
  So it is if the two are loaded straight after each other, as before these changes. The journal says that, but the known issues do not.
- The new test of rows that are written again loses a `DELETE`, but never an `UPDATE` before it. An `UPDATE` that returns removes such a row, and the report says that no row is lost.
