# B21: the Python client drops a partly named index

**Status:** fixed

**How it showed.** The result of `groupby("field").rolling(...)` was written with NULL for `field`.

**Cause.** The index was kept only if every level had a name.

**Fix.** Only the levels without a name are dropped.

**Test.** `values.Package.test_each_named_level_of_an_index_is_written` in `tests/clients`.

**Cost.** A named level that the table has no column for now refuses the write.
