# New: a NaN in an older file counts as below zero, and a DELETE takes it

**Status:** fixed

**How it showed.** A NaN whose sign bit is set, which is the kind that x86 computes, was stored as it came in Arrow. `WHERE x < 0` counted it, and
`x = 'NaN'` did not. [B41](B41-differences-that-the-manual-admits.md) stopped such values from being stored, and left those that are there already.

**Cause.** DataFusion orders floats by their bits.

**Fix.** Scans and `DELETE` read every NaN as the ordinary one. No file changes.

**Test.** `a_nan_that_an_older_version_stored_with_its_sign_is_above_every_number`. The wrong counts were seen on da5d092; the wrong `DELETE` follows from
the code. The reference table of `optimizer/fusion/tests.rs` now holds ordinary NaNs, while its files still hold both kinds.

**Cost.** A pass over each page or dictionary of floats that is decoded, which was not timed.
