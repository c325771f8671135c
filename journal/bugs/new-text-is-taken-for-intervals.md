# `avg` of text is an interval, and three other wrong answers

**Status:** fixed

| how it showed | cause | fix | test in `differences.rs` |
| --- | --- | --- | --- |
| `avg` of `'9.5'` and the like was `32.8525 secs`. | Our signature for intervals was an exact one, to which DataFusion casts text. | It takes only intervals. | `a_column_of_text_is_never_taken_for_intervals` |
| `1e-40::numeric > 0` was false. | The cast rounded to 38 places. | It fails for such text, and for a float that would become 0. | `a_bare_numeric_of_over_38_places_is_refused_unless_it_is_rounded` |
| A row that was a column of a subquery was never NULL. | Only rows that are written out were tested value by value. | So is any struct whose fields have no names of their own. | `a_row_in_a_column_is_null_if_all_its_values_are` |
| 2.5 from a recursion was cast to 2. | A decimal beside a quotient was cast to a double as it was planned, and that cast passed for the user's, also outside a recursion. And a recursion's column can pass for a decimal until types are chosen. | The cast is marked as the planner's. In a plan with a recursion, any `numeric` is prepared for rounding. | `a_quotient_beside_a_decimal_in_a_recursion_is_rounded_away_from_zero` |

**Other functions.** All 400 names of functions were called with a column of numbers as text, in ten lists of arguments, and 27 operators and other forms were tried. Besides `avg`, three took it for intervals: `coalesce`, `CASE` and `IN`, each beside an interval.
Those are refused now, with the other forms that seek a common type. The others that accept it read the number that it spells, beside another number, or are meant for text.

**`round(x::numeric, 2)`** is how people round a float in Postgres, and a variance can well be 1e-33. Such a float rounds to 0 whatever its later places, so `round` and `trunc` of the cast still answer. Refusing every float that loses a digit was tried first, and refused `round(avg(x::numeric), 2)` for one value of 1.2e-26, as `verdicts/decimals.txt` showed. A product still drops places beyond 38, as the manual says: refusing it would refuse any three factors of 15 digits.
