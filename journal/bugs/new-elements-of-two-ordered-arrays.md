# New: elements of two `array_agg`s in different orders are refused, and one of distinct values is wrong

**Status:** fixed

**How it showed.** In [the generated queries full of ties](../queries-full-of-ties.md). `SELECT (array_agg(a ORDER BY a))[2], (array_agg(b ORDER BY b))[2] FROM t`
got "Conflicting ordering requirements". So did two calls of `string_agg` with different orders. In mending that, `(array_agg(DISTINCT g ORDER BY g))[2]` was found to count repeats.

**Cause.** DataFusion turns such a subscript into the aggregate `nth_value`, which takes no notice of `DISTINCT`. It asks for its input sorted, as `string_agg` does, and an input has only one order.

**Fix.** Where the orders differ, or there is a `DISTINCT`, each of these calls keeps its values and sorts them for itself (`dialect/workarounds/aggregate_orders.rs`).

**Test.** The statements that open that file, and lines of `verdicts/scopes.txt`.

**Cost.** Such an element then takes the memory of the whole array.
