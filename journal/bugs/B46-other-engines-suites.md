# B46: differences found by other engines' test suites

**Status:** fixed: a number beyond a double is refused by name, and not answered

**How it showed.** On DuckDB's suite, where Postgres and DuckDB agree, 674a16c had 2,791 right, 1,012 refused, 77 different and 53 internal errors.
With the work that had not landed it was 3,088, 811, 22 and 2.

**Cause.** Of those 24, nine were B3 and two were B76. Six were arithmetic on whole numbers of 39 digits, done in doubles. Three rounded half a
microsecond of an interval up. Three converted an offset in a cast to `TIMESTAMP` (B41). One had keys in brackets beside `GROUPING SETS`.

**Fix.** That arithmetic is refused, the half is dropped, and the brackets are taken away. `IN` and `EXISTS` of a subquery now work outside a
condition too, since `ANY` and `ALL` needed that. The suite then gave 3,230 right, 703 refused, none different and no internal error, so there is no
difference of formatting to name. That run was before the last few small changes. Both runs were on a busy machine, which cut 44 and 28 of the 1,926
files short.

**Test.** `crates/query/tests/engine/verdicts/syntax.txt`, `casts.txt` and `clauses.txt`. The suite itself is not in the project.

**Cost.** That arithmetic is refused, also where the double happened to be right. A statement may have 64 `IN` subqueries outside conditions, counting
the copies that nesting makes.

**Review.** An independent review put 34 files of the regression suite of Postgres to all three: 1,102 right, 263 refused, no internal error and 4 different.
One is the order within `array_agg(DISTINCT a)`, which has no `ORDER BY`; three round numbers such as `4e131071`, which are infinity in a double. Such a
number is now refused by name (`workarounds/literals.rs`; `a_number_beyond_a_double_is_refused_by_name`). That is a cost, for Postgres has an answer, but no type
of ours holds the number, and DuckDB too reads it as infinity. The peers differ on
the order: of 3, 1, 2, 1 Postgres makes 1, 2, 3 and DuckDB made 3, 1, 2. The values of a column [are now sorted](new-ordinary-sql-that-is-refused.md), as in Postgres.

A second review checked the change of that test, which used to ask for Postgres's answer. The peers do not agree on the statement, so the rule asks for no answer, and
the test still fails if the number is taken for infinity.
