# R25: a view shows other columns once its table gains, loses or regains one

**Status:** fixed

Independent tests of everyday use and of the operator's tools found it. One new field in a line replaced a view's formula, emptied a `NATURAL JOIN`, and captured a name of an outer query.
The manual's way of changing a type swapped two columns of a `UNION`. So did a table that was dropped, restored and given its fields in another order. A view's times were read in each reader's zone, and an alert's in UTC.

## Cause

The text was bound anew by each query, and only the outermost list of columns was fixed. A restored table used the numbers of its later columns a second time.

## Fix

A view records all the columns of each table and view that it names, and its session's zone. A table whose columns have changed is written out as a subquery with the old ones (`table/src/column_names.rs`).
A column that has gone leaves a stand-in, and the view fails if that survives the pruning of unused columns (`dialect/src/views/missing.rs`). The view's alias carries its zone into the plan.
A restored table marks the numbers that it gives from then on, since it cannot know how many it has used.

Leaving a missing column out would let its name bind to an outer query, and shift a `*`. Failing for any missing column would break `WITH t AS (SELECT * ...)` at every drop.

A view that is already stored lists the columns that its text could name. One that it could name and does not list came later, and is hidden. It keeps its reader's zone, since none was recorded.

## Tests

`bound_views` in `crates/query/tests/engine`.

## Cost, and what is left

A definition is larger by the names of its tables' columns. `date_trunc('day', at)` in a new view no longer follows the reader, as it would in Postgres.
An old view does not list the columns that it reaches only through an inner `*`, or by position. So a table records how many columns it had before its first change under this release, and the names of those that it drops (`first_columns.rs`).
A table that replaces another keeps that record, and the column names, of the first of its predecessors (`an_older_view_keeps_its_columns_when_its_table_is_replaced`).
Nothing of a definition outlasts `DROP TABLE` and its history, so in a table that is then made again such a view takes those columns as it finds them (`an_older_view_keeps_its_columns_when_its_table_is_dropped_and_made_again`, expected to fail).
That is also what its own release answered. Three cures were weighed, and none was built. Having `apiary upgrade` bind each older view anew is whole, but makes it write to ledgers, which it never does.
Having `CREATE TABLE` read the dropped table from the history costs every such statement a checkpoint, and fails after a day. Refusing the view would break programs that make their table again with the same columns.
