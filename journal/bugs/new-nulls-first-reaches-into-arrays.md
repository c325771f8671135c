# New: `NULLS FIRST` also moves the NULLs within an array or a row

**Status:** fixed

**How it showed.** `ORDER BY (field, sensor) DESC NULLS LAST` and `ORDER BY ARRAY[a, b] NULLS FIRST` had another order than in both peers, to which a NULL item is always the greatest.

**Cause.** Arrow applies the option at every depth.

**Fix.** Such a key becomes two: whether it is NULL, and the key in the default order (`dialect/workarounds/inner_nulls.rs`).

**Test.** The last lines of `crates/query/tests/engine/verdicts/arrays.txt`.

**Cost.** None for other keys.
