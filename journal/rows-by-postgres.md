# COPY, pipelined inserts, and a catalog of our own

**The problem.** psql's `\copy`, Polars, R, ADBC and Telegraf's Postgres output all need `COPY`. pandas' `to_sql` took 33 s for 1,000 rows. JDBC could list no columns, and no client saw a primary key.
Each client was first run against Postgres 18 with its statements logged, which gave the list of what had to work.

## COPY

| option | verdict |
| --- | --- |
| Gather the data and hand it to the rows endpoint | Limited to 64 MiB, outside the transaction, and it replaces rows by key where Postgres fails. |
| Turn the rows into `INSERT`s | Every value would be planned. |
| **Decode 256 KiB at a time into the transaction's files** | Chosen. It shares the endpoint's columns and the writer of `INSERT`. |

The bound is the rows endpoint, which does the same decoding and writes the same Parquet. These are the node's seconds of a processor for 100,000 rows of four columns, in three runs.
The build was unoptimised, the bucket a directory and the machine very busy, so only the ratios count.

| in | | out | |
| --- | --- | --- | --- |
| rows endpoint, CSV | 0.25 to 0.29 | HTTP, CSV | 0.12 to 0.15 |
| `COPY`, CSV | 0.21 to 0.30 | `COPY`, CSV | 0.22 to 0.31 |
| `COPY`, text | 0.17 to 0.24 | | |
| `COPY`, binary | 0.11 to 0.15 | `COPY`, binary | 0.09 to 0.14 |

100 rows took 11 to 18 ms by the endpoint, and 12 to 22 ms by `COPY`. A `COPY` of 1 GB into a node of `--memory 512MiB` raised the node process's peak from 73 to 127 MB.
`COPY TO` frames the messages of an ordinary answer anew, so that values are encoded in one place. For text that is a second pass, and it costs twice what HTTP does.

## Pipelined inserts

Each one-row `INSERT` went to the worker to be parsed and planned. A plan cannot be kept, because parameters are written into the text. Storing the values without the planner would need a second copy of the rules of assignment.
So the rows of a pipeline are joined into one statement, and run singly only if that fails. `to_sql` of 1,000 rows then took 0.9 to 1.0 s on the same unoptimised node.

Where the joins fall depends on what the client has prepared, so a transaction that is sent again under its id could have had another text. Each original statement is therefore noted, and not the joint one.

## The catalog

The library's `pg_class` and `pg_attribute` had no keys, and were renumbered afterwards. Queries of `pg_index` and `pg_constraint` were cut short as empty.
Building those tables ourselves removed the renumbering, that cutting, and the state that the worker kept for each connection. The queries for keys then needed only a few respellings.

`CREATE INDEX` and `COMMENT ON` succeed with a notice, since pandas and Telegraf stop otherwise. Advisory locks do not, since a program would rely on one.

Postgres's names for columns are read from tokens, since the node does not parse. The first version kept each item's last token, which doubled the memory of a prepared statement that ends in a long text. A test of readers' limits caught that.

## JSON

`datafusion-functions-json` was considered, and not tried. It would add a parser and a union type, which no encoder of ours takes. Four functions on `serde_json` give Postgres's answers in text.
