# Leads on SQL answers and drivers

**Status:** fixed, but for the last row

Independent tests of reads, writes and drivers left these. Each was put to Postgres too.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `ORDER BY $1`, given 2, sorted by the second column. So did `GROUP BY` and `DISTINCT ON`. | A parameter is written into the text, where a number is a position. | A whole key is written as a cast. | `drivers.Parameters` |
| `HAVING avg(x) = (SELECT max(a) ...)` at times found no group. | The two means were added in different orders. They shared a result only if both had the very same aggregates. | Aggregates of the same groups are made one first, whatever their table's alias. Such a query stays on one node. | `means_of_the_same_groups_are_compared_from_one_result` |
| A correlated subquery on `pg_catalog` gave NULL. | The library replaces it. | One that reads only tables, columns, keys and types is planned. | `test_a_subquery_on_the_catalog_has_its_value` |
| `make_timestamp` took the hour 25. | It added intervals. | It checks them. | `verdicts/time.txt` |
| `coalesce` of bytes and a constant, and `'1e-12'::numeric`, were refused. | DataFusion has no common type, and Arrow reads no exponent. | Ours are used. | `verdicts/casts.txt`, `decimals.txt` |
| `ON CONFLICT ON CONSTRAINT` took any name. | A key's name was not kept. | `CREATE TABLE` and `ALTER TABLE` keep it (`a_key_that_was_added_later_answers_only_to_its_name`). An older key must answer to any, since nothing recorded the name that its programs use. No value can be wrong, since a table has no other constraint. | `on_constraint_takes_only_a_name_of_the_key` |

**No bug was found** in `time_bucket` with a zone: twelve widths agreed with a minute-by-minute count at both changes of the clocks in seven zones. `date_trunc('hour')` on Lord Howe Island is Postgres's, and `date_diff('hour')` in Madrid counts each hour that begins.

**Left.** `nullif(-0e0, x)` gives 0, which equals it.
