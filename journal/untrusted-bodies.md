# Reading bodies from strangers

## The problem

A node has 1 GiB and nobody to restart it, and it must take JSON, CSV, Arrow and Parquet from anybody. A body must be
stored exactly or refused whole, with its line and column. Reading the source of arrow and parquet 59.3 showed that
their readers are not made for that:

- Arrow's stream readers take a stream that stops between two messages for a whole one. They allocate the size that a
  compressed buffer declares, and read LZ4 to its end whatever was declared.
- The Parquet reader allocates what the footer, a page header or a delta header declares. It inflates gzip, Brotli and
  LZ4 pages without a limit, and recurses once for each level of the schema. A failed allocation and a stack overflow
  both abort the process.
- `parse_decimal` drops the digits past the scale, and the date parser drops a time of day.

## Text: our own scanners

Rows are flat, so a scanner is some 200 lines for each format. We wrote them for strictness: the line and column of an
error, a CSV quote that is never closed, and Python's bare `NaN`. Escapes are still left to `serde_json`, floats to the
standard library and time zones to Arrow.

`cargo run --release --example decode`: one thread, best of nine, alternating, with the machine very busy (load 90 on 32
cores).

| rows a second | ours | Arrow's reader |
| --- | --- | --- |
| JSON, 266 bytes a row | 1.93 million | 1.54 million |
| CSV, 129 bytes a row | 2.65 million | 2.70 million |

So strictness costs nothing, and the whole farm's 2,500 rows a second are a thousandth of one of these cores. We stopped
tuning there.

## Arrow: weigh each message first

The framing is simple, and the headers are checked by flatbuffers. We frame the stream ourselves, add up what each
message will inflate to, and only then hand it to Arrow. Dictionaries and views are spelled out a megabyte at a time.
Arrow still panics on some damage (the test that flips bytes finds several places), so the decoder runs under
`catch_unwind`.

## Parquet: a process of its own

| option | |
| --- | --- |
| Check the file first, with a Thrift walker of our own | Not built. It is safe only if it reads every byte just as the real reader does, in this version and the next. Some of the sizes are inside compressed pages, so it would inflate everything twice. |
| An allocator that panics past a budget | Not built: unwinding out of an allocator is undefined behaviour. |
| **A child process whose allocator has a limit** | Stops every allocation, stack overflow and endless loop, known or not. |

The child turns the file into a plain Arrow stream, so from there on Parquet and Arrow share one path. It costs a process
start: a 100-row write took 19 ms as Parquet against 4 to 5 ms as Arrow (medians of 100, twice; a directory in memory;
the same busy machine). That is less than one trip to the store, and Parquet is for large batches anyway.

With `--memory 384MiB`, the bombs in `tests/hostile.rs` (1.6 GB of gzip and of zstd, one value repeated to 2 GB, a 64 MiB
page, a schema with two billion children and one 50,000 deep) left the node's peak at 86 MiB, against 73 MiB for a node
that was sent only nonsense headers. The child's memory comes on top, and is set aside in the node's budget.

## What we got wrong

- **INT96.** Spark's timestamps were read as nanoseconds, and the year 1 was stored as 1754 with no error. No test of ours
  could see it, because they all wrote Parquet with the library that reads it. One now uses pyarrow.
- **Resuming a load.** The first `apiary load` cut each batch at the last line that fitted, and left checking to the node.
  Mending a bad line would then have moved the cuts under batches that were already committed. Now a cut depends only on
  the bytes before it, and the loader checks each batch itself, so nothing after a bad line is ever sent.
- The Parquet reader never frees the values of a column of Arrow's `Null` type. Such a file with many millions of rows is
  refused as too large although it is honest. We left that: the error is clear, and `apiary load` takes the file.
