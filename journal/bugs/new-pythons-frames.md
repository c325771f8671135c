# New: the Python package loses a stream's rows, and stores a number as a time in 1970

**Status:** fixed

**Found by** an independent test of the clients, on f851d74f.

| how it showed | cause | fix |
| --- | --- | --- |
| `create_table` and then `write` of one `RecordBatchReader` stored no rows, with no error. | `create_table` read every row to learn the types. | A stream that knows its schema is not read. |
| `-9999` in a pandas column of times was stored as a time near 1970. | Arrow takes a number among times for an offset from 1970. | It is a `TypeError` that names the column and the value. |
| `to_polars` panicked on `x::numeric`. b51c7532 did not. | A bare `NUMERIC` now has 76 digits, and Polars has 38. | Each such column keeps the places that its largest value leaves. |

The conversions are now in `python/apiary/_frames.py`.

**Tests.** `test_a_stream_keeps_its_rows_when_a_table_is_made_for_it`, `test_a_number_among_times_is_refused` and `test_polars_gets_a_bare_numeric_in_38_digits`, in `tests/clients/package.py`. Each failed without the fix.

**Review.** An independent test found that the look for numbers failed on an index that is named by a number. Levels are now taken by position (`test_an_index_may_be_named_by_a_number`).
Another found that such a level was dropped in place of one without a name, as on b51c7532. Names now become text first (`test_a_level_that_is_named_by_a_number_is_kept_beside_one_without_a_name`, which failed before).

**Cost.** One more pass in Python over a column of times that pandas holds as objects. Polars gets 38 digits at most.
