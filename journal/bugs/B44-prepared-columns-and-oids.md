# B44: a prepared `SELECT *` swaps columns, and an oid names another table

**Status:** fixed

**How it showed.** After a table was made again with its columns in another order, a prepared statement gave the moisture as the temperature. An oid from one connection found other columns, or none, on another.

**Cause.** Only the types of the described columns were compared. The catalog's library numbers tables as each connection first meets them.

**Fix.** The names of plain columns are compared too. So are those of the last portal described, for a client that then stops asking. A table's oid is a hash of its name (`pg_catalog/oids.rs`).

**Test.** `values.Postgres` in `tests/clients`: `test_a_prepared_statement_...` and `test_an_oid_...`. A client that stops asking, such as JDBC, was not run.

**Cost.** Each query of `pg_class` or `pg_attribute` reads `pg_class` once more. If two names have one hash, about one chance in 2,000 among 1,000 tables, the oid of the later depends on whether the earlier exists.
