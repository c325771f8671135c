# Holding writes until COMMIT, and UPDATE

## The problem

Drivers put everything in a transaction, and people rely on that: they try a DELETE, look at the count, and roll back. Apiary committed each statement ([K1](bugs/K1-a-transaction-that-never-commits-destroys-rows.md)).
Nodes share only a bucket, so there are no locks, and a live table is compacted every few seconds. A held DELETE that fails whenever one of its files is replaced would never commit.

The options below were weighed by reasoning. Only the chosen ones were built.

## What is held

| option | why not |
| --- | --- |
| Refuse what is hard: DDL, a second table, reading one's own writes | pandas' `if_exists="replace"` drops, creates, inspects and inserts in one transaction. Programs that work today would fail. |
| Hold the statements, and run them at COMMIT or again after a conflict | The DELETE of `INSERT INTO archive SELECT * FROM t; DELETE FROM t` would take the rows that arrived since, which were never archived. The count that the user approved would be false. |
| Hold files, and make compaction wait | One forgotten psql would stop a table's compaction, and a merge that is under way still wins. |
| Hold files, and undo the compaction by its lineage | It unsorts the table, and cannot follow a correction or somebody's DELETE of other rows in the same file. |
| **Hold files, and find the deleted rows again by value** | Chosen. |

Each write does its work at once and leaves files that no version names. A view of the transaction is then an ordinary snapshot, so summaries, packs and the swarm need no change.
Small inserts stay in memory up to 64 KiB, so an `executemany` takes no file for each row, and no request unless the table has a primary key.

Rows have no ids, but equal rows cannot be told apart. The rows deleted from a replaced file are those that it has and its copy lacks, and each is struck off against one equal row of the live files.
That is exact for any cause of the replacement. A row that is not found was changed by somebody else, which is a true conflict (40001). It costs two more reads of the replaced files and one of their successors,
and only when compaction has really got in first. Rows are sought 800,000 at a time by a 128-bit hash, so memory is bounded.

The first search (5ad44c6, "Hold a transaction's writes until COMMIT, and add UPDATE") chose each part by its hashes, and so read every file again for every part. A COMMIT of 20 million deleted rows, all of
whose files had been compacted, took 154 s. Parts are now taken in stored order, the replaced files are read once, and only files and batches with the same times are compared. That has not been timed on an optimised build.

## UPDATE

The review proposed to change rows in place within each file's copy. That keeps them sorted and summarised, but needs rules for when the layout's tags stop being true. It also breaks the search by value:
`SET v = v + 1` turns {1, 2} into {2, 3}, whose difference says nothing of the row that was 2, so a concurrent DELETE of that row would go unnoticed.

So an UPDATE is a delete and an insert. Copies only lack rows, and the new rows are like any that have just arrived. A primary key is checked on exactly the new files. The price is that updated rows
are written again when compaction sorts them in, have no summaries until then, and begin their retention anew.

`FROM` and correlated subqueries are run once as a query, and kept as a map from the linking columns to the values that `SET` takes from the other side. The arithmetic is then done row by row.
Keeping the finished values instead would have put an entry in memory for each distinct reading of `SET v = v * gain`; this way there is one for each sensor.

## Several tables

Each table has its own ledger, and other Delta readers would not heed a commit record outside it. So tables are committed in turn, after all have been checked. A hang-up does not stop that; a cancel does, and gets 40003
with the names. An [id](bugs/K27-no-way-to-send-a-postgres-write-again.md) completes it.

## Times

One run each, through psycopg, on one node of 640 MiB and four threads with a directory as its bucket. The machine was heavily loaded, and the new build has other changes too, so differences of a fifth mean little.

| | e253b37 | 2c2633c |
| --- | --- | --- |
| 200 single INSERTs, autocommit | 7.2 s | 8.5 s |
| 200 of INSERT and COMMIT | 7.4 s | 8.8 s |
| `executemany` of 2,000 rows | 68.6 s | 6.2 s; 11.7 s with a primary key |
| INSERT ... SELECT of 20 million rows, and COMMIT | 2.7 s | 2.6 s |
| DELETE of one sensor from those, and COMMIT | 13.9 s | 13.8 s |
| UPDATE of one sensor | | 17.8 s |
| UPDATE of all, FROM a table of 1,000 gains | | 32.4 s |

The node's peak was 463 MiB. An UPDATE of all those rows whose join also compared their times was refused for memory (53200), since the map then has an entry for each row. Running the join file by file would cure that.

## Review

An independent review and the history checker found four faults where transactions meet primary keys.

- **A transaction read two rows with one key** once another writer had taken it, since only the COMMIT checked keys. Each read now compares the transaction's rows with the files that have come since its last read,
  and with nothing if their times do not meet. The same fault made a later UPDATE report a duplicate key instead of 40001.
- **Racing upserts failed with 40001** whenever the driver had opened a transaction. Postgres makes one wait, so programs have no retry. A transaction now logs its inserts from the first upsert on, and applies them again
  after a conflict (`transaction/redo.rs`). They are applied in memory, 256 statements at a time, because one file rewrite for each would take so long that it lost the race again.
  This is the "hold the statements" option above, but for the rows that were proposed, so no query runs twice. Its weakness is the same: the client has already been given a count.
  A program that inserts a message's id with `DO NOTHING`, and its rows only if the count is 1, would have doubled those rows. So a count may not change once such a write has followed, and nothing is applied again after a read.
  A program that acts on the count outside the database can still be misled; the manual says so. A `DO UPDATE` is kept in the query worker without its permit, which an idle transaction would otherwise hold.
- **An autocommit UPDATE of a key column got 40001** (45 times in 199 under contention). It started again only if its commit found the conflict, and matching the new keys could find it sooner.
- **An INSERT panicked** if another writer had added a column since the transaction's last one, because rows of two widths were joined.

The tests are `table/tests/ledger/keyed_transactions.rs`, two in `query/tests/engine/transactions.rs`, and `test_racing_upserts_need_no_retry` through psycopg. The costs have not been timed.
A long `executemany` applies all its earlier upserts again each time that one of their rows is changed, which is quadratic if that happens at every statement.

The review also met the limit of `UPDATE ... FROM` that is described under Times, at 6 million matches on a node of 2 GiB. It is not mended, and no cure was tried. The map cannot simply be spilled,
because rows are looked up in it at random and spill files are read only in order.

## Left out

`MERGE`: its branches must share one reading of the source and notice a row that matches twice, which these parts do not give. `ON CONFLICT` covers its common use.
`ADD PRIMARY KEY` on a committed table must be a transaction's only change to that table, because the carrier examines the last files for it.
