# Loading and checking a large history

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`apiary-lab history` loads [the mixed run's](benchmarks.md#the-mixed-run) rows from many machines, and checks a run's answers without a second copy of them.
The code is in `crates/lab/src/bench/mixed/history` and `oracle`.

    apiary-lab history create --nodes URL                                      once
    apiary-lab history load --nodes URL,URL --share 3 --shares 40 --progress DIR    on each machine
    apiary-lab history settle --nodes URL                                      once; waits until the tables are tidy
    apiary-lab history totals --dir DIR                                        at any time; needs no nodes
    apiary-lab history audit --nodes URL FILE                                  when the writers have stopped
    apiary-lab history check --dir DIR --for 10m TRANSCRIPT...                 needs no nodes

The default is six months at a reading a second. `--span 18d` shortens it, and `--thinned-to 10s` thins all but the last 26 hours. `--only-readings` leaves the other readings NULL. Give every command that has these flags, and `--rows-seed`, the same values.

## Loading

A share is a stretch of time. It is sent as Parquet files of about 2.3 million rows, each of all sensors for an aligned period, with one request at a time for each node.
The last six hours (`--as-live`) are sent as they arrived, 20 s at a time, with the rows that were up to three days late.

- Each part has an idempotency key, so a load can be started again within the table's `key_retention`. `--part-rows` and `--as-live` must not change.
- Files of that size are mostly written once. Smaller ones are merged, and replaced files stay for a day. If the store lacks room for those, give `create` the flag `--keep-replaced "20 seconds"`,
  and `load` the flag `--most-pending 200`, so that it waits while upkeep lags.
- Every waiting writer polls its table's head hint, every 5 to 40 ms near the store. With 400 of them that is more than versitygw serves on one core.

[sizing.md](sizing.md#loading-a-history) says how long the whole farm's load takes.

## Checking

A run writes a transcript: each answer with its versions, and the board, times and version of each acknowledged write. `check` needs those of all runs that wrote to the tables.
`apiary-lab farm` checks its own in the same way, and keeps it with `--transcript FILE`.

Every answer must name versions no older than what had been acknowledged when it was sent. DuckDB then runs its SQL on the live rows of those versions, and on the cheapest of these:

| method | in place of the history | suits |
| --- | --- | --- |
| rows | the series, times and columns that the query's conditions allow, generated again | anything |
| parts | the same, for some sensors, devices or fields at a time, so that a window need not hold them all. The order of the answer's rows across parts is not checked | answers by such a column |
| totals | each series' moments by the hour, or its count of each value by the day, and rows for the ragged ends | most routine and value questions |
| ends | the first and last rows of each series in the period | look-ups |
| sample | all rows of two sensors, devices or fields. Only their rows of the answer are compared, and it is counted as right *in part* | answers by such a column |

Floats may differ by one part in ten million. If a method differs, and gives the right answer on a history of four sensors, all rows decide. If they take longer than `--overtime`, the answer is *in doubt*.
Scans are checked first, for up to half of the time. Then each class has an equal share of the threads, and each spelling an equal share of its class's work.

The audit counts each series' rows on each day and adds up one reading, from the raw rows, and does the same for all readings from the summaries.
Several machines can each check a part of the spellings, with `--share` and `--shares`, and copies of the totals and the transcripts.
`check` fails if an answer is wrong or in doubt, or if no audit was found right.

## Limits

- The totals of the whole farm take 4.3 core-hours, or 33 minutes on eight cores of an AMD EPYC. Start them with the load.
- A window takes 64 bytes of `--check-memory` for each row. If that is too much, and the answer cannot be checked in parts, it is left unchecked.
- `humidity`, `battery` and counters with over 4,000 values in a day have no counts by value, so conditions on them need rows.
- Live rows must lie within a day of the history's end.

[The journal](../an-oracle-without-a-copy.md) says how the oracle was itself checked.
