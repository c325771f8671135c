# New: elements of two `array_agg`s in different orders are refused

**Status:** open

**How it showed.** In [the generated queries full of ties](../queries-full-of-ties.md). `SELECT (array_agg(a ORDER BY a))[2], (array_agg(b ORDER BY b))[2] FROM t`
gets "Conflicting ordering requirements". So do two calls of `string_agg` with different orders. One order and its reverse are answered.

**Cause.** DataFusion turns such a subscript into the aggregate `nth_value`, which asks for its input sorted, as `string_agg` does. An input has only one order.

**Fix.** None was tried. Where two such calls conflict, they could be planned as `array_element` of an `array_agg`, which sorts for itself. `string_agg` does that too, and need not ask.

**Test.** `elements_of_two_arrays_in_different_orders_are_found` in `crates/query/tests/engine/differences.rs` is expected to fail.

**Cost.** Since [sorts are placed afresh](new-a-count-is-taken-for-unique.md), two orders that differ only by a constant column are refused too.

**Meanwhile.** Write `array_element(array_agg(a ORDER BY a), 2)`, or `array_to_string(array_agg(s ORDER BY a), ',')`.
