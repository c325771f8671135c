# New: `x % 1` of a decimal is 0, and `x * 0` rounds its neighbours

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504, for a `DECIMAL` that cannot be NULL. `DELETE ... WHERE kg % 1 = 0` took every row.
`CASE WHEN ok THEN kg * 0 ELSE 1.25 END` gave 1.

**Cause.** DataFusion takes whatever is not a float for a whole number. And it puts the 0 in the place of the product, though its type has no places.

**Fix.** It does both only to what cannot be NULL, so there the decimal is made one that can (`dialect/workarounds/identities.rs`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`, and `no_part_of_a_condition_is_lost_as_it_is_planned` in `deletes.rs`.

**Cost.** One more step for each row in such a formula, and in any remainder of decimals by a column. Not measured.

**Review.** An independent review put 33 statements to DuckDB and Postgres. Five were still wrong, whose 1 or 0 came of a formula of columns, such as `kg % coalesce(1, k)`.
So a remainder by any such formula is now covered, and a product with one that holds a 0 or a remainder.
A second found three more on c3ca109, such as `kg * (k IS NULL)::int` and `kg * coalesce(1 - 1, k)`. The cast of a test, and arithmetic on constants that comes to 0, now count too; their verdict line failed without that.
To take every formula for a possible 0 was tried, and kept ordinary products from being answered by summaries.
