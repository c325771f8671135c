# A view is a table without rows

## The problem

A view needs what a table has: one order of changes to its name, statement ids, transactions, backups, checks and repairs. It must also read summaries as its
query would, and `CREATE OR REPLACE TABLE ... AS` must never show a reader an empty table.

## Where a view is kept

| | for | against |
| --- | --- | --- |
| a chain of all views, like the tokens' | one read gives them all | a table and a view could take one name at once; ids, backups and repairs would be written twice |
| **a definition in its name's ledger** | all of the above comes with it | other Delta readers see an empty table; a view's tables are known only after it has been read |

The second cost would be a round trip for each level of views. So a node pins, along with a view, the tables that the view read when the node last saw it, and
goes round again only if the view has changed.

## How it is planned

DataFusion's `ViewTable` holds a finished plan. But much of our dialect, and our limits on depth and size, work on the syntax tree, and a finished plan holds
its tables' snapshots. So each mention of a view is written out as a subquery before any other rewrite. Summaries, spreading and the query worker needed no change.

The price is late binding: nothing stops a table from being dropped under a view. Postgres refuses that, but to do so we would have to commit to two ledgers at once.
DuckDB and SQLite bind late too.

## `CREATE TABLE ... AS`

It is a transaction of a drop, a creation and an insert, which is one entry of the ledger. A replacement removes whatever files the table has when it commits, so
writers to the old table cannot starve it. A table made of *itself* would then silently lose their rows, so that case conflicts instead.

## dbt

Its Postgres adapter builds under a temporary name and renames twice. We have no rename, and an atomic replacement is better anyway, so the recipe overrides the
two materialisations. It was run with dbt-core 1.10; the newest release downloads a program while it is installed, and was not tried.
