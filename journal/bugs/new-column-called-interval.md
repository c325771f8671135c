# `interval - 1` is minus one second, where a column has that name

**Status:** fixed. Found by an independent test of clients, beside Postgres and DuckDB.

**Cause.** sqlparser takes `INTERVAL` and any expression for a literal.

**Fix.** Before a sign, the word is a name unless a unit follows, as in `INTERVAL -1 DAY`.

**Test.** `ordinary::a_column_may_be_called_interval`.
