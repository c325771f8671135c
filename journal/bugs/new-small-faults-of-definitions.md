# Four small faults of statements that define tables

**Status:** fixed

An independent test of writes saw the first two, and the others came from reading.

| what happened | cause and fix | test in `query/tests/engine` |
| --- | --- | --- |
| `CREATE OR REPLACE TABLE t AS SELECT * FROM t VERSION AS OF 1` was refused as "written meanwhile". | The old version was guarded against later writes. Only a read of the present table is now. | `a_table_can_be_replaced_by_an_earlier_version_of_itself` |
| Two `ADD PRIMARY KEY` in one transaction both succeeded, and the first was forgotten. | The held key was not looked at. The second is refused. | `a_transaction_cannot_add_two_primary_keys` |
| `CREATE TABLE AS` could store values under another column's name, if its source changed between describing and running the query. | Only the number of columns was compared. If the names differ it starts again. | none; it was not reproduced |
| An `UPDATE` or `DELETE` with an id could record the failure of an optional rewrite as its final refusal. | Only two kinds of write withheld such a refusal. All do now, in one place. | none; it was not reproduced |
