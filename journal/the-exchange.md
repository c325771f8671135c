# Passing rows through the bucket

## The problem

Stages can meet only in the bucket. A request takes 25 to 100 ms, a PUT costs twelve times a GET, a shed shares 15 Mbit/s upwards, and a
node has 1 GiB. So what counts is trips first, then requests, then bytes; processor time comes last.

## Trips

Each stage costs a claim, an upload, a result and somebody noticing it. We avoid them in three ways.

- **The answering node finishes small remainders.** Whether the last stage is small cannot be known when planning, since the number of
  groups is not. So it is decided from the results, by a rule that every node can apply. This is cheap only because a plan is as wide
  as one node's threads, and tasks are a second dimension on top: any stage can run as one task or as 64.
- **Small tables are read by every task**, not broadcast by a stage of their own.
- **Small outputs travel in the task's result.**

The proxy's record of a scan of 250 million rows into 121 groups, on 8 nodes and `near`, shows what is left. Counted from the reading of
the table's version, the job was written at 119 ms, every node had read it by 300 ms, and no output object was written or
read. The job was closed 100 ms after the last result was sent. The 2 s between were the scan itself, on a machine with a load of 70.

## Requests

| layout, for 32 producers and 32 consumers | PUTs | GETs |
| --- | --- | --- |
| an object for each pair | 1,024 | 1,024 |
| one for each producer, its index in a footer | 32 | 2,048, in two rounds |
| one for each producer, its index in the result **(kept)** | 32 | 1,024, in one round |
| the same with tasks of one thread, so 128 of each | 128 | 16,384 |

These are counted, not measured; a test holds the third to one GET for each producer, all within one round trip. The last row is why a
task uses all of a node's threads. The price is hashing twice: once to choose a task, and again there to choose a thread.

Objects have 64 buckets whatever the number of consumers, so that number can be chosen afterwards, from the bytes.

## Bytes

Arrow IPC batches of the benchmark's data, cut to the size that 64 buckets give, compressed with pyarrow's codecs on one core of a busy
machine. Bytes a row, and speed of compression:

| rows | plain | LZ4 | zstd 1 **(kept)** | zstd 3 |
| --- | --- | --- | --- | --- |
| partial averages by hour and field | 29.2 | 14.5, 481 MB/s | 9.9, 165 MB/s | 10.1, 124 MB/s |
| raw readings | 35.4 | 16.5, 527 MB/s | 11.3, 319 MB/s | 10.8, 302 MB/s |

A shed's uplink carries 2 MB/s, so a third fewer bytes is worth far more than LZ4's speed. Frames carry no schema: with one, an output of
121 groups, a row to a frame, grows from 16 to 29 kB and no longer fits in a result. We did not try Parquet, whose footer would have to
be repeated for each bucket.

## Memory

On 8 nodes of 1 GiB and 250 million rows, with the machine busy; the peak is the largest resident size of any node so far:

| query | wait | peak |
| --- | --- | --- |
| exact median by field | 4.2 s | 362 MiB |
| `count(DISTINCT ts)`, 15.8 million of them | 3.9 s | 539 MiB |
| readings above their field's average | 11.9 s | 539 MiB |
| `lag` over each sensor's whole history | 51 s | 589 MiB |

The third is slow because the grouped side is estimated as large, and so every reading is shuffled to meet 121 rows. Choosing the kind of
join from measured sizes would mend that.

## What we guarded against without seeing it fail

Strings are views into whole pages, and Arrow writes all that a view points into, so each bucket's strings are compacted first. An
aggregate's state can be a list of millions of values in one row, so buffers are measured by what a slice really holds.
