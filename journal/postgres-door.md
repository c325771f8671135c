# How much of Postgres to be, and how much of that to borrow

**The problem.** psql, drivers and Grafana must get the same answers as HTTP, from the same summaries and swarm, within the
same limits. datafusion-postgres 0.19 offers a whole server, but it plans and runs statements in a `SessionContext` of its own,
and passes each through a dozen rewrites, of which one answers NULL for a correlated subquery. We dropped it, and took its parts
one by one. Adding them switched on no feature of Arrow, DataFusion, chrono or serde_json (compared with `cargo tree -f '{p} {f}'`).

| part | kept | not kept, and why |
| --- | --- | --- |
| pgwire | every message, and the start of TLS | Its loop takes a message of 1 GiB before a login, stops hearing a cancel once rows flow, and does not notice a hang-up while a query runs. |
| arrow-pg | the encoding of values | Its row loop sends a NULL interval as zero. A time beyond chrono's years becomes NULL, and +05:45 is written as +05. |
| datafusion-pg-catalog | `pg_catalog`, and the rewrites that psql needs | It is in a session that has no rows of any table, so an approximate answer can never be about readings. |

The NULL interval got past our first tests, which had NULLs of every *column* type. It showed in `max(ts) - min(ts)` of an
empty table, which is just the sort of thing that a panel about silent sensors asks.

## Parameters become literals

The alternative was to bind values into DataFusion's plan. But a query travels to the swarm as its text, and pruning and
summaries need constants when they plan; so values would have had to go through the engine, the recipe and the id of a job.
As text, none of those knows that there is a second door. The price is that a prepared statement is planned each time, as it
must be anyway for a new version of the table, and that quoting has to be right: it is one function, tested with hostile text.

libpq describes a portal and then executes it. We start the query at the description, so it is planned once. asyncpg asks for
types before it binds, and for that we plan with a specimen of each type, and later refuse an answer whose types differ.

## Transactions

Refusing `BEGIN` would shut out psycopg's and SQLAlchemy's defaults. Holding writes back until `COMMIT` could be honest for
one table only. So writes commit at once, and a `ROLLBACK` that would have to undo one is an error and not a lie.

## What we got wrong

- The SQL sandbox bounds parsing time for DataFusion's dialect. In Postgres's, sqlparser reads each argument of a call twice:
  `upper(upper(...))` 18 deep took 3.8 s against 0.03 s, and 40 deep did not end. Questions about `pg_catalog` now have a bound of their own.
- The library's stand-in for Grafana's search path is empty, so its query builder would have listed no tables; and
  SQLAlchemy's `read_sql_table` could not be planned. Both are about things that we do not have, and are cut out of the question.

## Cost

CPU seconds of the node for 2 million rows of a time, an integer and a double; two runs each, on a busy machine:

| Arrow | CSV | Postgres, binary | Postgres, text | the same, with arrow-pg writing the times |
| --- | --- | --- | --- | --- |
| 0.24, 0.25 | 0.80, 0.82 | 0.62, 0.76 | 1.33, 1.33 | 2.90, 3.34 |

An idle node's own memory went from 5.8 to 6.3 MB, with or without `--pg-listen`. That is as much as the program's relocated
constants grew (4.3 to 4.8 MB); the tables of `pg_catalog` are loaded on first use. A statement by HTTP goes through none of this code.
