# Queries full of ties

The nested queries keep each column in its place and give it many values, and so seldom tempt DataFusion to spare a sort. It had been
[found wrong](bugs/new-a-count-is-taken-for-unique.md) just there. `apiary_lab::queries::ties` nests windows, groups, pages, joins, subqueries and
set operations over four small integers that change places, tie, and are constant or NULL. [How to run it](mechanisms/testing-answers.md).

DuckDB is the judge, in the one-process test with its optimiser off. That test asks each query alone, on one, two or four threads, and cut into stages,
with hash and merge joins and with batches of 7 and 8,192 rows. It does not make anything spill.

| run | outcome |
| --- | --- |
| seeds 0 to 3,499, with sorts already guarded | Two wrong answers, 916 and 1938, both from [a `CASE` in a list](bugs/new-a-list-with-a-case-is-taken-for-constant.md). |
| seeds 3,500 to 7,499, with all the fixes on this page | No wrong answer. Five queries were refused, and DuckDB judged all 4,000. |

The other failures of the first run were refusals: of [columns with one name](bugs/new-columns-of-one-name-are-refused.md), and of
[two `array_agg(...)[n]` in different orders](bugs/new-elements-of-two-ordered-arrays.md). The generator now spells the two commonest of those forms otherwise, so that
such queries are judged too. Four of the second run's five refusals were of names too.

The fifth, seed 5351, "can't compare arrays of different types", on 89e6f08 too. It is a correlated `IN` over a `UNION` of `INT` and `BIGINT`. It has been answered since the types of a `UNION` are chosen as it is planned, and is in `verdicts/clauses.txt`:
`SELECT p FROM (SELECT g p, g q FROM t UNION ALL SELECT k::bigint, k::bigint FROM t) z WHERE p IN (SELECT 2 FROM t WHERE t.g = z.q)`.

Reading DataFusion's rules, and trying what looked unsafe, found more than the generator did:
[conditions that change as they move](bugs/new-conditions-change-as-they-move.md), and [a minus sign beside bits](bugs/new-a-minus-is-taken-to-flip-bits.md).
