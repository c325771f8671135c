# The whole farm on separate machines

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`apiary-lab whole-farm` runs 700 boards in 40 sheds on 39 billion rows, or any part of that. [The farm run](benchmarks.md#the-farm-run) is the slice of it that fits on one machine.
[The benchmarks](benchmarks.md#the-whole-farm-on-separate-machines) have its figures. [Another page](large-histories.md) covers loading the rows and checking the answers.
Nothing here has authentication, so use a network that you trust.

| machine | how many | size | runs |
| --- | --- | --- | --- |
| a shed | 40 | 8 cores, 32 GB, and 53 GB for cards, with more for spills | `whole-farm shed`: 17 or 18 boards, their link, and a router to the store |
| a shard of the store | 96 | 1 core and 24 GB of disk, but 4 cores for the two that have the large tables' head hints | versitygw |
| the users | 1 | 8 cores, 32 GB | `whole-farm run`: the writers, the questions and the faults |

The router sends each key to one shard by its hash, and that store decides every put-if-absent. Listings are merged from all shards.
Reads of one key that queue up at a router share its next request to the shard, since a small shard serves only about 1,000 a second. Links and counts are not affected.
A shed takes orders on port 8400, serves the
whole bucket without limits on 8401, and has its boards on 8470 and up.

## The steps

For four sheds, give `--thinned-to 10500ms` to `run` and to every `history` command but `settle`. The six months then have a tenth of the rows, so each board has its true share.

To change the build (`--binary`), end each shed with SIGTERM and start it again. The cards and the store keep their data.
Any number of runs may follow one another, with the same `--dir` and different names. `check` needs the transcripts of all, since they are the record of the live rows. So let a run end by itself.

These machines have 430 cores, so each minute takes about 7 core-hours. [700 were too few](../the-whole-farm.md#what-was-run-and-what-was-not) for a load, every act and the check.

## The acts

`run` plays [the same acts](benchmarks.md#the-acts) as the slice, and prints the same tables. Its defaults are longer, and each act begins with 45 s of ingest. `runs/NAME.json` has every figure.

During the acts each board's four threads are held to one core, which it shares with one or two others. Two sheds and one other board in twenty are slow, unless `run` has `--even`.
That needs a control group for each board, so start the sheds as root. Without one a slow board has only a slow card, and every act says so.

A question is charged with all that its board did meanwhile, which includes its part in any scan, so take rounds and bytes from `users`. A p99 of look-ups needs `--duration 15m`.

With fewer than 30 sheds, the writers share ten boards of each. All the users still ask, so each link carries more of their questions than on the farm unless `--users` is lowered.
