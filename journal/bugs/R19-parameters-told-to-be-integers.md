# R19: a parameter is described as an integer, so asyncpg sends 0 for 0.25

**Status:** fixed. Found by an independent test of drivers: `SELECT sum(tips) * $1` gave 0, and `INSERT ... SELECT` stored it.

**Causes.** A parameter took DataFusion's type of what it met, which is an integer for `sum` of `BIGINT`s, `extract` and `round`. Of several uses, the one nearest the top of the plan won.

**Fix.** One pass, `dialect/src/parameters.rs`, reads the plan as it was written, in Postgres's order of clauses. It uses the same account of Postgres's kinds of number as division does,
now with every width, and the same account of `TIMESTAMP` columns as the session's zone does. `ON CONFLICT` and `RETURNING` are read in turn with their statement; the parameters of the latter had been text.
The code that typed placeholders during coercion and assignment is gone.

An independent test of the fix found that it read all aggregates before the list of columns, and a `WITH` query only where it was used. Both now have Postgres's turn.

A statement was also described with `CAST(1 AS BIGINT)` for an integer and run with a bare `2`, so `sum(n * $1) / 7` changed its type and was refused.

A parameter that was a whole column got a type only in the topmost list of columns, or directly under a `UNION`. `bare_parameters.rs` now follows a column down to them through any operator, for set operations, the session's zone and an `INSERT` alike.

**What differs from Postgres.** Beside `sign` a parameter is a `numeric`, and beside a series or a recursion's counter an `int8`. None is narrower in a way that drops a fraction.

**Test.** `drivers.Parameters` prepares fixed and seeded random statements with asyncpg, on Apiary and on a real Postgres, and compares the types and the answers.

**Cost.** Beside a small whole number, as in `$1 / 1000`, a parameter is now an `int4`, as in Postgres. A larger argument needs `$1::bigint`.
