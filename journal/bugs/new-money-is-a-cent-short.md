# A rounded quotient of decimals is a cent short

**Status:** fixed

An independent test of everyday use left the lead. `round(2.01 / 2, 2)` was 1.0, `floor(1.15 / 0.01)` 114, and `round(avg(x), 2)` of 1.00 and 1.01 was 1.0. Postgres has 1.01, 115 and 1.01.

**Cause.** A quotient is a double. Both operands were rounded before they were divided, and `round` then multiplied a double that lay just below the half.

**Fix.** A quotient of exact numbers is worked out from their digits and rounded once. Where Postgres would round a `numeric`, a double within two bits of a place or a half is taken to be just that (`by_digits.rs`). A cast to a decimal does likewise.
Making quotients decimals would have changed the type that programs get.

**Test.** The end of `verdicts/decimals.txt`.

**Cost.** Such a division is slower if an operand has a fraction; that was not timed. Summaries still give its sums and means, but no longer narrow a condition on it.

**Casts and columns.** `(5 / 2.0)::int` was 2 and `(1.15 / 2 * 100)::decimal(9, 0)` 57, and `INSERT` and `UPDATE` stored the same. They now round as Postgres does. A number with an exponent stays a `DOUBLE`, as the manual says.
Tests: the same file, and `a_quotient_is_stored_as_its_digits_would_be`.

**Arrays and recursions.** An independent test found that `ARRAY[5 / 2.0]::int[]` was `{2}`, and that a recursion's own columns counted as doubles. A cast of an array now rounds its items alike,
and a recursion's floats have the kinds of its first term. The two tests that were expected to fail became the last lines of `verdicts/decimals.txt`, with more forms. The cost was not timed.
An independent attempt to break that found a quotient beside a decimal, as in `coalesce(k / 2.0, n)::int`, which passes for a decimal until types are chosen. It is now looked into.
The same in a recursion's later term was [fixed later](new-text-is-taken-for-intervals.md).
