# Checkpoints for a long ledger

## The problem

A node with an empty disk must load a checkpoint and read every version after it before it can answer. The
carrier wrote one every 100 versions whatever the size of the table, by way of JSON. With 100,000 files that is
megabytes up a shed's link every half minute. The aim was a first look-up within 5 s, inside 1 GiB, at 100,000 versions
and 100,000 live files.

## A wrong guess

We meant to replace the JSON step with code that reads and writes the Arrow columns directly, and timed it first. For
100,000 made-up files (3.75 MB), three runs on a very busy machine: encoding 0.17 to 0.30 s, decoding 0.24 to 0.29 s,
and 0.39 to 0.84 s with the state built. At best we would have saved a quarter of a second, for a second description of
every action. It stays as it is.

Checkpoints in parts, or V2 checkpoints with sidecars, would let most of the bytes be written once. We did not
try them: some readers cannot open them, and one file is small enough.

## What changed

The interval is 100 versions up to 8,000 files, and doubles as the table does: 1,600 at 100,000. It is a function of
the state, so carriers need remember nothing, and whoever wants an earlier version finds its checkpoint by arithmetic
rather than by listing. Catching up also no longer asks for `_last_checkpoint` again before each 64 versions.

`cargo run --release --example cold_start` has the real commit code write 100,799 versions of one file each, which
stops 1,599 versions after a checkpoint: the worst place. It wrote 222 checkpoints, 142 MB in all, the last 2.5 MB. The old
rule would have written 1,007. Five nodes in turn then started on `near` with 4 threads, while the machine's load
average was near 80 on 32 cores:

| | least | most |
| --- | --- | --- |
| from launch to serving | 0.58 s | 0.73 s |
| first look-up | 1.74 s | 1.86 s |
| second look-up | 0.11 s | 0.14 s |
| peak memory | 265 MiB | 269 MiB |

The table has four columns. Statistics grow with the number of columns, and memory with them.

## Other readers

delta-rs and DuckDB read a trimmed ledger as it was. Spark refused every table with a `NOT NULL` column, because the
protocol did not list the `invariants` feature, although that is a feature for writers. It does now.
