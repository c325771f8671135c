# Keys

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

## How it works

Duplicates are resolved before the commit, so queries and summaries know nothing of keys.

1. Each data file holds its *key ranges*: for each series, up to eight spans of time that cover its rows, split at the widest gaps. Evenly spaced readings make one. A series is all the key's columns but the time.
   So an outage leaves a gap for its backlog, and a reading from 2036 covers nothing else.
2. A write states its own ranges in its [commit request](protocol.md#writes). If they overlap those of no live file, it is appended. The committer remembers the ranges of recent files, and fetches those of others with one small request each.
3. Otherwise the stored rows with those keys are read, from the row groups that have their times. Rows that are stored already are left out. A stored row that changes is left out of a copy of its file,
   and written again with the new rows.

The committer does step 3 for many writes at once, if they come from the rows endpoint or as lines, have up to 64 KiB each, and change only rows in files that are too small for summaries.
Any other write is answered `Overlaps`, and its own node does it. [The protocol](../../docs/internals/protocol.md#why-the-promises-hold) says why that is safe.

Files from before the key have no ranges. When a write's times fall among theirs, a node reads their key columns once and remembers the result.

A node keeps at most a sixteenth of `--memory` of ranges. A file's take 24 MiB at most, which keeps a million series apart; beyond that, series share their spans, and more writes need step 3.

## What it costs

On the simulated store, with compaction running and processors that take no time:

    cargo run --release -p apiary-simulation --example key_costs

Each cell has the figure without a key, and then with one. The first five cases have 300 writers of 40 rows every 5 s.

| case | p99 on `near`, s | p99 on `rural`, s | requests for each write, on `near` |
| --- | --- | --- | --- |
| new readings | 0.63, 0.65 | 1.61, 1.65 | 11.3, 11.4 |
| the same, with 5% of batches late and 2% with a time from 1970 or 2036 | 0.63, 0.64 | 1.65, 1.70 | 11.3, 11.4 |
| each batch repeats the last second of the one before | 0.62, 0.80 | 1.63, 2.34 | 11.3, 12.2 |
| 10% of batches correct the one before | 0.62, 0.90 | 1.59, 2.57 | 11.3, 17.1 |
| 1% correct a reading of a minute ago | 0.62, 0.71 | 1.64, 1.82, and 26 at worst | 11.4, 12.8 |
| eight writers send an hour that yesterday's files lack | 0.49, 0.49 | 1.78, 1.84 | 16.2, 17.0 |
| 1,000 of yesterday's rows are sent again, to an idle node | 0.45, 0.50 | 2.04, 2.08 | 89, 93 |
| 30 writers correct one small file at once | 0.80, 0.57 | 2.78, 3.55 | 40, 56 |

The first two p99s on `near` are means of five seeds, which each give about 0.61 or 0.69 with a key or without. The rest are one run each.
[The journal](../one-row-for-each-key.md) has runs on real nodes: `apiary-lab writes --scenarios keys,keys-series` repeats them. A node with a million series peaked at 339 of its 640 MiB.

## Limits

- **A correction of an old row rewrites its file**, which has up to 64 MiB. Corrections of one such file go one after another, so send them in one request, or use `UPDATE`.
  Upkeep then writes the file once more, to make its [copy by series](series-copies.md). Scans of it are slower until then.
  A write that keeps losing to others asks them to wait, and in the end gets 429.
- If a series has more than seven gaps in one file, a late reading in one of the narrowest needs step 3.
- A key with a column that is different in every row, such as an id, has ranges nearly as large as the rows.
- A write of more than 2 MiB whose rows are not in order of time for each series is read back from the bucket, to be compared with itself.
