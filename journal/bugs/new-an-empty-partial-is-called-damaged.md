# `apiary check` calls a kept result with no rows damaged

**Status:** fixed

**How it showed.** An independent review asked for an aggregate that no row passed. `check` then said that the kept partial result did not match its checksums.

**Cause.** In a file with no column chunks the footer's checksum was taken from the first byte, though it was written from after Parquet's four-byte mark.

**Fix.** It is taken from after the mark.

**Test.** `a_file_with_no_rows_is_not_called_damaged` in `crates/table/tests/ledger/damage.rs`. It was not run without the fix.

**Cost.** None.
