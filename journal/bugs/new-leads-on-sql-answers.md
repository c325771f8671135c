# Leads on SQL answers and drivers

**Status:** fixed, but for the name of an older key

Independent tests of reads, writes and drivers left these. Each was put to Postgres too.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `ORDER BY $1`, given 2, sorted by the second column. So did `GROUP BY` and `DISTINCT ON`. | A parameter is written into the text, where a number is a position. | A whole key is written as a cast. | `drivers.Parameters` |
| `HAVING avg(x) = (SELECT max(a) ...)` at times found no group. | The two means were added in different orders. They shared a result only if both had the very same aggregates. | Aggregates of the same groups are made one first, whatever their table's alias. Such a query stays on one node. | `means_of_the_same_groups_are_compared_from_one_result` |
| A correlated subquery on `pg_catalog` gave NULL. | The library replaces it. | One that reads only tables, columns, keys and types is planned. | `test_a_subquery_on_the_catalog_has_its_value` |
| `make_timestamp` took the hour 25. | It added intervals. | It checks them. | `verdicts/time.txt` |
| `coalesce` of bytes and a constant, and `'1e-12'::numeric`, were refused. | DataFusion has no common type, and Arrow reads no exponent. | Ours are used. | `verdicts/casts.txt`, `decimals.txt` |
| `ON CONFLICT ON CONSTRAINT` took any name. | A key's name was not kept. | `CREATE TABLE` and `ALTER TABLE` keep it (`a_key_that_was_added_later_answers_only_to_its_name`). An older key must answer to any, since nothing recorded the name that its programs use. No value can be wrong, since a table has no other constraint. | `on_constraint_takes_only_a_name_of_the_key` |
| `nullif(-0e0, x)` gave 0. | Zero was added to both arguments, since the library compares their bits. | It compares floats as numbers itself. | `nullif_keeps_the_sign_of_a_zero` |

**No bug was found** in `time_bucket` with a zone: twelve widths agreed with a minute-by-minute count at both changes of the clocks in seven zones. `date_trunc('hour')` on Lord Howe Island is Postgres's, and `date_diff('hour')` in Madrid counts each hour that begins.

| lead | why it is no bug |
| --- | --- |
| `ts AT TIME ZONE z` of a `TIMESTAMP` column goes the other way than in Postgres, also in an `UPDATE`, and for a local midnight that `CREATE TABLE AS` has stored. | The manual of b51c7532 gives this form for local days, so programs rely on it. It is listed among the deliberate differences. |
| `CREATE TABLE AS` stores a `sum` of `BIGINT`s as a `BIGINT`, so `/` then drops its fraction. | The column has the type that the query was described with, and divides as any `BIGINT` does in Postgres. |
| `AT TIME ZONE 'CET'` follows summer time. | DuckDB's does too, and so do the stored views of b51c7532. The manual now says so. |
| `->> '$.a.b'` is NULL. | Postgres takes it for one key too. |
| `time_bucket` of a `DATE` is a timestamp. | Postgres has no such function, and the value is that day's midnight. |
| `bucket=db/autogen` and `db=db` are two buckets. | InfluxDB 2 keeps the buckets `db` and `db/autogen` apart as well. |
