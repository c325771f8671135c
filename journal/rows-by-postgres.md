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

An optimised build of `5730ad9` took these seconds for `to_sql` of 1,000 rows and four columns into a new table, five times each, on 32 cores that others were using.

| bucket | the machine's load | psycopg | psycopg2 |
| --- | --- | --- | --- |
| versitygw on loopback | 36 | 0.36 to 0.48 | 0.24 to 0.29 |
| a directory | 120, falling | 0.37 to 0.54 | 0.20 to 0.33 |
| a directory | 94, on its way to 300 | 0.94 to 1.19 | 0.41 to 0.73 |
| versitygw 25 ms away | 41 | 1.25 to 1.50 | 1.12 to 1.34 |

In the last, the time goes on the round trips that make the table. With psycopg2 a frame of one row took 1.01 s there, and appending 1,000 to an existing table 0.41 and 0.46 s.
The same build took 0.21 to 0.23 s for psql's `\copy` of 500,000 rows into a directory, and 0.22 to 0.24 s for the same file at the rows endpoint, three times in turn.

Where the joins fall depends on what the client has prepared, so a transaction that is sent again under its id could have had another text. Each original statement is therefore noted, and not the joint one.

## The catalog

The library's `pg_class` and `pg_attribute` had no keys, and were renumbered afterwards. Queries of `pg_index` and `pg_constraint` were cut short as empty.
Building those tables ourselves removed the renumbering, that cutting, and the state that the worker kept for each connection. The queries for keys then needed only a few respellings.

`CREATE INDEX` and `COMMENT ON` succeed with a notice, since pandas and Telegraf stop otherwise. Advisory locks do not, since a program would rely on one.

Postgres's names for columns are read from tokens, since the node does not parse. The first version kept each item's last token, which doubled the memory of a prepared statement that ends in a long text. A test of readers' limits caught that.

## R, MQTT and Home Assistant in the tests

All three are installed under `target/`, without root. RPostgres was not to be had from Debian or conda-forge, so R has Debian's RPostgreSQL, unpacked with all that it needs (171 MB, 16 s).
Home Assistant with all its dependencies took four minutes to install on a busy machine, so it gets only those that its core and its InfluxDB integration import.

None found a fault in Apiary. RPostgreSQL writes a time in R's zone without an offset, so in Madrid it stored 14:00 UTC for 14:00 until `PGTZ` told the node its zone.

## JSON

`datafusion-functions-json` was considered, and not tried. It would add a parser and a union type, which no encoder of ours takes. Four functions on `serde_json` give Postgres's answers in text.
