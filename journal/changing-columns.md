# Changing columns by rewriting the table

## The problem

A misspelt or too narrow column could only be mended with `CREATE OR REPLACE TABLE ... AS`, which fails if anybody writes meanwhile, and forgets keys and ages.
Files, statistics, summaries, copies by series and key ranges all find a column by its name, and trust its type.

## Delta's own ways lose readers

Column mapping and type widening change only the log. We wrote a table of one file by hand with each, and read it.

| | delta-rs 1.7, SQL | delta-rs 1.7, PyArrow | DuckDB 1.5.5 | Polars 2.2 |
| --- | --- | --- | --- | --- |
| column mapping, as reader version 2 or as a feature | reads | refuses | reads | refuses |
| type widening | refuses | refuses | reads | refuses |

A drop alone could just leave the column out of the schema. But a sensor that still sends the field would add the name again and revive the old values, so that would need the rewrite too.
One mechanism serves all three, and after it no reader, ours included, has anything new to know.

**The cost** is the table's bytes, down and up one node's link. By arithmetic, 200 GB takes 30 hours through a shed's 15 Mbit/s, and more with the copies by series. Sharing the
files among nodes [as a job](rewriting-with-the-swarm.md) divides that by the number of sheds.

## Ending it while writes go on

There is always a file newer than the last that was converted.

| | against |
| --- | --- |
| try again until no write comes between | it never ends on a busy table |
| a lock in the definition | writers are turned away, and a dead node's lock must lapse by some clock |
| **the committer converts the last few small files** | every writer waits once for a GET and a PUT |

`ADD PRIMARY KEY` ends in the same way. The ledger's rule stays simple: the request must remove every live file.

## A new id

Whatever was prepared for the old columns must not land: appends, compactions, held transactions, kept partial results. Each already names the table's id, so the table gets a new one.
A counter beside the id would have had to be added to each of those, and to each that is written later. The price is that the things which *should* outlast the change need help:
idempotency keys go by the first id, and a write that meets the new id is told to try again, not that the table is gone.

## Views

A view finds its columns by name, so after two columns swap names it would silently read the other. Each column now has a number, and a view records the names that it used for them.
Where those differ from the table's, the view's mention of the table gets a list of aliases. The text is never rewritten.
