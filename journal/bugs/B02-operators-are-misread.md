# B2: operators are misread, so a DELETE takes other rows

**Status:** fixed

**How it showed.** `ok IS DISTINCT FROM true AND sensor = 1` and `status >> 1 & 1` were grouped wrongly.

**Cause.** The parser's generic dialect has other ranks than Postgres.

**Fix.** `workarounds/precedence.rs`, from the work that had not landed, gives it Postgres's. We then put 3,080 expressions to Postgres, DuckDB and
Apiary: pairs of 38 infix, 14 postfix and 4 prefix forms, with operands for which the grouping matters. One more was misread, `7 ^ + 3 ^ 2`, and so
were `ISNULL` and `NOTNULL` (B45). Both are mended. 207 are refused, for the prefix `~` and for `&&`. Nine shift by a negative count, which DuckDB
refuses and Postgres does in 32 bits.

**Test.** `crates/query/tests/engine/verdicts/syntax.txt`, and the first two DELETEs of `stories/conditions_mean_what_they_say.slt`.

**Cost.** None.

**Review.** An independent review put new mixtures of `NOT`, `IS`, `BETWEEN` and `ISNULL` to all three, and found no wrong answer.
