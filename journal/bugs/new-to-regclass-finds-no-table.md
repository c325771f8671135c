# `to_regclass` finds no table, and other wrong answers of the catalog

**Status:** fixed, but a `regclass` that is not cast to text is sent as its number

**Who found it.** An independent test of the clients. b51c7532 does the same.

| how it showed | cause | fix, in `query/src/pg_catalog` |
| --- | --- | --- |
| `SELECT to_regclass('readings')` was NULL. A job that made its table anew on that answer kept one day of three. | The tables were listed only for a query that reads a catalog table. | They are also listed for one that names a function which looks a table up. |
| A correlated subquery on `key_column_usage` was NULL. | The list of tables that describe something lacked the views of keys. | It takes them from the list of those views. |
| `oid::regclass::text` and `::regtype::text` gave numbers. | Both types are plain oids in the library. | A cast of one to text looks the name up. |
| `pg_total_relation_size` was 0. | It is a stub in the library. | It gives the bytes of the table's files. |

**Test.** `test_the_catalog_knows_tables_by_name_and_oid` in `clients/postgres.py`. Its first seven queries all failed before.
An independent attempt to break the fix added the name and size of a key's index, and a `::regclass` by itself. `pg_size_pretty` is still NULL, since clients put it round functions that do not exist here.

**Cost.** A query that names such a function reads every table's definition, as one of `pg_class` does.
