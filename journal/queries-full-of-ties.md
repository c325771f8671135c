# Queries full of ties

The nested queries keep each column in its place and give it many values, and so seldom tempt DataFusion to spare a sort. It had been
[found wrong](bugs/new-a-count-is-taken-for-unique.md) just there. `apiary_lab::queries::ties` nests windows, groups, pages, joins, subqueries and
set operations over four small integers that change places, tie, and are constant or NULL. [How to run it](../docs/testing-answers.md).

DuckDB is the judge, in the one-process test with its optimiser off. That test asks each query alone, on one, two or four threads, and cut into stages,
with hash and merge joins and with batches of 7 and 8,192 rows. It does not make anything spill.

| run | outcome |
| --- | --- |
| seeds 0 to 3,499, with sorts already guarded | Two wrong answers, 916 and 1938, both from [a `CASE` in a list](bugs/new-a-list-with-a-case-is-taken-for-constant.md). |

The other failures of that run were refusals: of [columns with one name](bugs/new-columns-of-one-name-are-refused.md), and of
[two `array_agg(...)[n]` in different orders](bugs/new-elements-of-two-ordered-arrays.md). The generator now spells the two commonest of those forms otherwise, so that
such queries are judged too. A long run still meets a few.

Reading DataFusion's rules, and trying what looked unsafe, found more than the generator did:
[conditions that change as they move](bugs/new-conditions-change-as-they-move.md), and [a minus sign beside bits](bugs/new-a-minus-is-taken-to-flip-bits.md).
