# An index of keys: taking over without reading them all

## The problem, and how we knew

Idempotency keys lie in runs of 65,536, cut by time, and a carrier kept four bytes of each in memory. That is free once it is loaded, and every node that
stepped in had to load it first. While it did, the ledger stood still, so the next node stepped in and loaded it too, over the same link. A node that
was sent five lines again loaded it for that one request.

Sixteen real processes in four sheds, `rural`, on a busy machine. 30 keyed writes a second, 400 runs of made-up keys (26 million), and the carrier is killed.
Bytes are those of runs and index, counted by the proxy.

| | `932f5b6` (one kill) | with the index (three kills) | a table without keys (three kills) |
| --- | --- | --- | --- |
| from the kill until a write sent after it is answered | 30.0 s | 4.3 to 4.6 s | 4.2 to 4.7 s |
| read by then | 1,392 MB | 0.5 to 2.1 MB | 0 |
| read in the next 30 s | 186 MB | 14 to 19 MB | 0.1 MB |
| the longest wait of any write | 34.9 s | 6.0 to 6.5 s | 5.0 to 5.6 s |
| five lines sent again | 210 MB | 0.59 MB | 0 |

What is left of the takeover is the writers' patience and the round trips of any write. The index of those 400 runs was made from nothing in 43 s, on a store without delays.

`simulate_takeover`, in the table crate's examples, does the same in simulated time with all sixteen nodes behind one link. One seed; bytes and GETs are of all kinds.
"Without" is the same code with no index made, which reads as the old code did.

| keys, writes a second | five lines again | first write after the kill | longest wait | GETs a write: first 30 s, after two minutes |
| --- | --- | --- | --- | --- |
| none, 30 | 0.01 MB | 4.0 s, 1.7 MB | 5.1 s | 10.7, 9.1 |
| 2.6 million, 30, without | 21 MB | 4.9 s, 14 MB | 18.6 s | 8.2, 9.1 |
| 2.6 million, 30 | 0.56 MB | 3.7 s, 2.4 MB | 5.2 s | 12.2, 9.2 |
| 26 million, 30, without | 210 MB | 4.6 hours, 75 GB | | |
| 26 million, 30 | 0.82 MB | 4.6 s, 4.2 MB | 7.0 s | 12.7, 10.8 |
| none, 300 | 0.01 MB | 3.9 s, 6.1 MB | 5.6 s | 1.6, 1.6 |
| 26 million, 300 | 0.82 MB | 3.8 s, 5.3 MB | 10.2 s | 3.2, 2.0 |

The 4.6 hours are no misprint: with one link, the nodes kept each other from ever finishing. In another run it was 172 s.

## Options

Only the last was built. The figures for the others are arithmetic, for 26 million keys a day.

| option | why not |
| --- | --- |
| Read a window of each run, where the hash says that the name would be | 400 runs are 400 reads a key. |
| A Bloom filter for each run, or all of them side by side in one object | A third of the bytes, or one read of 25 KB a key. Both still grow with the keys. |
| Cut the runs themselves by hash, in levels | This was the plan. It rewrites 48 bytes a key at each level, on the carrier's uplink. Runs would no longer expire whole, repair could no longer make one again from its versions, and earlier builds would go on merging the last runs in the list as if they were cut by time. |
| **Leave the runs, and index them** | 8 bytes a key and padding, written by upkeep. It can be recomputed, so it needs no place in the ledger, a backup or a repair, and earlier builds never see it. |

There are two segments and not a level for each factor of ten, because reads are on the way of a write and rewriting is not. The small one joins the large at
√(2 × 131,072 × large) keys. By arithmetic that rewrites about 5 GB a day at 26 million keys a day, and 0.15 GB at 2.6 million. Blocks are padded to one size, about a fifth more, so that no directory has to be read first.

## The bill

Two GETs for every write would be $60 a month at 30 writes a second, and a round trip on each. So a carrier still loads the prefixes, but only as fast as the blocks that it
reads would have paid for them, and one run at a time. One that loses its first race loads nothing. With 2.6 million keys it is back to no reads within two minutes; with 26 million at
30 writes a second it needs about seven, by arithmetic. It no longer loads more than 128 MiB.

## How we know that nothing is doubled

Half of the simulation's runs now seal keys every three versions and index every four keys. Three planted bugs are caught as W5, a batch added twice:
runs that the index lacks are not searched (seed 0), a merge misnumbers the keys that it keeps (seed 0), and a damaged block is taken for an empty one (the vandal's seed 51).

## What still grows

The ledger's list of runs and the index's list of segments take about 170 bytes a run between them: 70 KB at 26 million keys. And one name in 160 then matches a prefix by chance, which costs two small reads.
What the carrier holds is bounded, but not charged to the memory pool.

The simulated case of 26 million keys at 300 writes a second without an index never ended, and the example leaves it out. A bucket that was just upgraded, or has lost its index, is in that state until upkeep has built one.
