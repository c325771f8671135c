# Notes on the promises

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/internals/promises.md) still has word for word. It is not kept up to date.

## The current result

The verdicts are of `19534a48`: 244 held, 47 broken, 3 not checkable here and 13 not checked. [The known issues](../../docs/known-issues.md) say which are still broken.
They come from an independent test by a model, and from the history checker, with small loads on four cores of a crowded machine. Many promises held on one trial, or on a scenario whose scope was taken from its name.
[The known issues](../../docs/known-issues.md) say what to do about each breach, and [the journal](../the-check-of-format-3.md) has the checker's runs.

No run of random faults lost, doubled or half applied a write, or gave a wrong or stale answer. The breaches below were found by aiming at them, or are known issues.

| broken | how |
| --- | --- |
| P1 | `apiary load` can delete the row of an earlier one-row file that has no final newline, if the next file of the same name, in another folder, begins with the same characters. |
| P1, P123, Q107 | If the lost version of an `UPDATE` returns, the next repair can remove a row that was deleted and written again since, and say that nothing is lost. |
| Q107 | After several versions were lost, one of which changed columns or replaced or restored the table, a repair can leave out updates or an append though all objects are back. |
| P1 | A node without `--bucket-id` that starts before an unlisted disk is mounted can begin a new bucket, whose rows the mount then hides. |
| P1, Q25 | A line can overwrite another bucket's reading that was stored before format 2. |
| P7, P22, P80, P116, P127 | After the store has lost objects, an expired node can commit, a statement can run again, or a node can answer from before the loss. |
| P22, P118, P127 | A `DROP TABLE IF EXISTS` that did nothing in format 1 can drop a table when it is sent again, if a stale listing hid its id from the backup that was restored. |
| P118, Q50 | A restored bucket can have a `COMMIT` in only some of its tables, if the others were damaged at the backup and older copies stand in for them. That takes `--skip-damaged`. |
| P19, Q26 | A batch that is sent again under its key counts twice if its table has since been replaced 33 times, or by a copy that `INSERT` filled. |
| P152 | After a table is replaced by a query of itself, a line that lacks or changes a text field gives its point a second row. |
| P87, P127, P156 | An applied write gets 55000 when a driver such as asyncpg sends it again after a change of type, or after the upgrade from format 2. |
| P163 | After a change of columns, an asyncpg program that replays its batches can have its first new one refused. |
| P151, P163 | After `DROP COLUMN`, an unchanged repeat of an expired row that a materialized view counts gets 409. |
| Q19, Q20, Q21 | Without a primary key, `apiary load` can double readings that the table has with other values, if their file has a new name or has grown over corrected rows. |
| Q20 | Half of a value stays if its line was loaded while still being written, with a token that may only add. |
| Q136 | The console can take a file whose first row was edited and then set back for one that it has added, and leave the edit. |
| P75 | Rows expire up to a day early if every clock is set forward while no node runs. |
| P75 | A file never expires if an output of its materialized view fails for a group that `HAVING` leaves out. |
| P73, P75 | A file of an earlier release with a row of over 8 MiB is neither compacted nor expired by a small node. |
| P4 | `TIMESTAMP AS OF` a time within a `COMMIT` of several tables gives more than the version that it names has. |
| P35 | A CSV answer that a node's death cuts short can look whole behind a proxy. |
| Q68 | A view of an earlier release can show other columns after its table is dropped and made again in another order. |
| Q71 | A materialized view of an earlier release gives two groups for one value if its key is now rounded differently. |
| Q93 | A Delta stream with `skipChangeCommits` misses the new rows of an upsert. |
| Q59 | JDBC's simple query mode stores a `TIMESTAMP` shifted to UTC. |
| P50, P142, Q57 | A cast to a bare `NUMERIC` rounds to 38 places, and in a recursion a quotient's half can be cast to the even integer. |
| P142 | A row that is a column of a subquery is never NULL, whatever its values are. |
| P60 | A node's memory grows without limit, though slowly, if tables of new names are made and dropped without end. |
| P60 | A busy node of 256 MiB can give 422 to a query that fits an idle one. |
| P61 | A window's answer can break off when it runs out of memory late. |
| P62 | Dozens of heavy statements can hold up a light one for seconds, and one client's long answers can keep another's heavy statement out. |
| P11 | A query can pass 60 s after a node's failure if the other nodes are short of processors or have thin links. |
| P12 | A sound query fails if sixteen nodes in turn die while they run one task of it. |
| P13 | On a very slow store, a client that gives each node 20 s may never get its answer. |
| P16 | Hundreds of nodes that load one table have all but stopped for two minutes, and that load has not been run again. |
| P37 | A statement that is cancelled while it is being planned can keep a thread for five minutes. |
| P68 | A file that takes down the whole machine that reads it can reach more than three nodes. |
| P69 | A node that died while idle delays each small scan by half a second for as long as it is listed. |
| P39, Q133 | A dead node can be listed as alive for over two minutes. |
| P36 | With two clients on one query id, it can be shown as `cancelled` or `failed` though it runs on or has been answered. |
| P89 | An `ALTER TABLE` in a transaction can get 42701 for a new column, after a race for a column of another table. |

## Where documents disagree

The stronger promise stands, so each of these exceptions breaks one when it is met.

| stands | though |
| --- | --- |
| P7, P8: an expired node commits nothing | damage.md and protocol.md allow it if the store has lost that node's last heartbeats. |
| P11: 60 s | The known issues list misses on thin links and on nodes that are short of processors. |
| P12: any number of deaths | P133 and P169 fail a sound query at the 16th. |
| P18, P75: a wrong clock expires nothing | collection.md lets one shorten an age by ten minutes, and all clocks together by a day. |
| P60: within `--memory` | The known issues admit an excess. |
| P66: the cache can always be deleted | Its note may be the only sign of lost versions (Q99). |
| P68: three nodes | jobs.md allows four or five. |
| P87: any other error means not applied | damage.md leaves the outcome unknown after XX001. |
| P142: right or refused | The known issues admit wrong answers. |
| P152: a resend undoes no correction | The known issues admit that it fills a blanked field of a point that was once deleted. |
| P165: a worker's death costs only time | sql.md lets an answer that has begun break off. |
| P166: a paused older node changes nothing | upgrades.md lets it create a table. |

## Changed since format 1

| id | change |
| --- | --- |
| P46, and half of P128 | Withdrawn. Lines with one series and time all counted. They now have InfluxDB's meaning (P152), which P32 also allows for. |
| P42 | It speaks of good lines, since bad ones are kept apart (P153). |
| P60 | It began at 64 MiB, which was never kept. A node now refuses to start with under 256. |
| P88 | Withdrawn. Every statement committed by itself. Writes are now held until `COMMIT` (P155). |
| P93 | It names `--may-replace`, which tokens from before format 3 have. Every `write` token could replace values, against the promise. |
| Q50 | It said that an interrupted `COMMIT` names the tables that it has reached. There is no such state any more. |
| P126 | It holds within a format. Between formats there is a step (P166). |

## What neither checks

The project's other tests cover most of these, and of the promises whose last two columns are empty.

| id | not checked |
| --- | --- |
| P79, P80 | Damage to an object that no query reads, such as a data file behind its copy by series. Only `apiary check` finds it. |
| P109 | All of it. |
| P150 to P156 | An `UPDATE` of a key's columns, `UPDATE ... FROM`, the table of rejected lines, and in a transaction the extended protocol or any definition but `ADD COLUMN`. |
| P158, P159 | `COPY TO`, binary `COPY`, and `apiary load --create`. |
| P160 | The death of all three of an alert's nodes. |
| P166 | An `apiary upgrade` that is interrupted. |
| P167 | A store that begins to do so under running nodes. |
