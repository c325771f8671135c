# R20: a change of type, a bare NUMERIC and --create lose digits

**Status:** fixed up to 38 places

**Found by** independent tests of writes, clients and the loader.

| how it showed | cause | fix |
| --- | --- | --- |
| `ALTER ... TYPE DECIMAL(38, 10)` made 1782907200.9999998976 of 1782907201. | Arrow scales in floating point, and the check by casting back rounded the error away. | `digits::convert_exactly` goes by digits. Arrow bodies use it too, so a decimal that a float column would round is refused, as an integer was. |
| A bare `NUMERIC` stored 0 for 0.000000000042. | It was `DECIMAL(38, 10)`, to which `INSERT` and `COPY` round. | The column is marked in its Delta schema, and refuses what it would round. A cast takes the places of its constant or decimal. |
| `x::numeric` rounded a column of floats or text to ten places. | No scale of a 38-digit decimal suits all values. | It is a decimal of 76 digits and 38 places (`wide_decimals.rs`). |
| `--create` made a `DOUBLE` of 20-digit identifiers, so ten devices became one. | Arrow's guess. | `Sample` checks each number against its double, and chooses a decimal or text. Spellings in `--key` and `--series` columns stay apart. |

**Rejected.** More places for a bare `NUMERIC`: with 18, a product of two is a `DOUBLE`, so `sum(price * quantity)` would stop being exact. Refusing the cast of a float column would refuse `avg(x)::numeric`.
Leaving such a cast a double would make `sum(x::numeric)` inexact, and change what drivers are given. Choosing its scale from the rows would change the type of a prepared statement.
Refusing a value of over 38 places was tried, but an independent test showed that one reading of 1.2345678901234e-26 then failed `round(avg(x::numeric), 2)`. A column has one scale in Arrow, and at most 76 digits, where doubles span over 600, so no type holds them all. So casts and products end at 38 places. A materialized view keeps the figures of expired rows to 18 places, or to ten if it is older.

**Tests.** The ends of `verdicts/decimals.txt`, `columns_are_changed.slt` and `a_value_is_stored_as_it_was_sent.slt`; `test_nothing_is_rounded_to_fit_a_bare_numeric`; `a_type_that_is_chosen_loses_no_digit`; `test_long_identifiers_stay_apart_in_a_table_that_is_made_for_them`.

**Cost.** Each float that is cast goes by way of its text; that was not timed. Unless it is rounded, an Arrow answer has a `decimal256`. `1.0 / 3` must be rounded before it goes into a bare `NUMERIC`. Columns that an earlier release made have no mark, and round until `ALTER COLUMN ... TYPE NUMERIC`.
