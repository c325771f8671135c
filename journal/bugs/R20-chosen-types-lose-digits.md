# R20: a change of type, a bare NUMERIC and --create lose digits

**Status:** partly fixed: a *cast* of a column of floats or text to a bare `NUMERIC` still rounds to ten places

**Found by** independent tests of writes, clients and the loader.

| how it showed | cause | fix |
| --- | --- | --- |
| `ALTER ... TYPE DECIMAL(38, 10)` made 1782907200.9999998976 of 1782907201. | Arrow scales in floating point, and the check by casting back rounded the error away. | `digits::convert_exactly` goes by digits. Arrow bodies use it too, so a decimal that a float column would round is refused, as an integer was. |
| A bare `NUMERIC` stored 0 for 0.000000000042. | It was `DECIMAL(38, 10)`, to which `INSERT` and `COPY` round. | The column is marked in its Delta schema, and refuses what it would round. A cast takes the places of its constant or decimal. |
| `--create` made a `DOUBLE` of 20-digit identifiers, so ten devices became one. | Arrow's guess. | `Sample` checks each number against its double, and chooses a decimal or text. Spellings in `--key` and `--series` columns stay apart. |

**Rejected.** More places for a bare `NUMERIC`: with 18, a product of two is a `DOUBLE`, so `sum(price * quantity)` would stop being exact. Refusing the cast of a float column would refuse `avg(x)::numeric`.
A full cure needs a decimal whose scale varies by value, which neither Arrow nor Delta has.

**Tests.** The ends of `columns_are_changed.slt` and `a_value_is_stored_as_it_was_sent.slt`; `test_nothing_is_rounded_to_fit_a_bare_numeric`; `a_type_that_is_chosen_loses_no_digit`; `test_long_identifiers_stay_apart_in_a_table_that_is_made_for_them`.

**Cost.** `1.0 / 3` must be rounded before it goes into a bare `NUMERIC`. Columns that an earlier release made have no mark, and round until `ALTER COLUMN ... TYPE NUMERIC`.
