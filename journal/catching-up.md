# Catching up at a fixed cost: manifests and their list

## The problem

Most of the farm's nodes are asked once in a minute or two, while the ledger gains three versions a second. In [the farm run](the-farm-run.md) a look-up on such a node made
14 rounds and 297 requests, and after 80 s it also loaded a checkpoint of 5 MB. Each file's entry took 6.5 KB of memory, which filled a node at five years.

## The roofline

A node must see an empty slot after the question came, and must read the floor after that. So a node in use needs one round and then one small GET, beside which the query can run.
An idle node needs one more, to learn where to look. Asking for the floor along with the slot is not safe: the floor can be answered, raised, and the slot deleted before its GET is served.
The model finds this (`FloorReadBesideVersions`). Only a bound on clocks would allow it, and no promise here rests on one.

## Options

Only the last was built. The other figures are arithmetic.

| | for an idle node | cost |
| --- | --- | --- |
| every node follows the ledger | one round | 700 nodes x 3 GETs a second: $2,200 a month |
| a compacted log file every few dozen versions | grows with idleness | a PUT each |
| rows repeated in the hint | no round for new files | some 270 KB a second of the committer's 1.9 MB |
| a list of manifests, with the net change since them | two rounds | a PUT every four versions, $10 a month; 20 to 75 KB each on the farm's slice |

With it, the witnesses of a loss go out with the versions, the newest files are fetched by guessed names in that round, and queries that arrive together share it.
The last look for a query's job is made while it runs. It now counts for six round trips, where it was made after the first rows were ready.
That was later undone: a job on quicker links was answered within those six, and 7 of 40 ids that were sent to two nodes got two answers.

## Measured

The machine's load was 100 to 250, and the new build was barely optimised, so trust rounds more than waits. The parts were not measured one by one.

`apiary-lab farm --sheds 1 --boards 12 --gateways 2 --acts probes --limit 8s`, one run each, medians:

| | n | b37c959 | with this design |
| --- | --- | --- | --- |
| look-up, idle | 4 | 4.8 s, 12 rounds, 148 requests | 1.6 s, 5 rounds, 97 requests |
| look-up, in use | 11 | 1.8 s, 5 rounds, 56 requests | 1.6 s, 4 rounds, 43 requests |

Both miss their aims. The new nodes were also working on jobs in the background, whose requests are counted. The traces showed three wrong guesses of ours, which were mended and not measured there again:

- Readers asked for exactly the versions that the pace predicted, often ran out, and then fetched the list for nothing. They now ask for half as many again, and judge what is left by the last version's age.
- While the roster remembers another build, a look for that build's job came before the ledger. It now goes beside it.
- A listing that was answered after the empty slot made the query start again.

The ledger's part alone, with those mended, on the simulated `rural` store (`--example simulate_reads`; 400 readings each; GETs include second copies):

| table | idle | until the floor is checked, median and p99 | GETs |
| --- | --- | --- | --- |
| quiet | 90 s | 270, 626 ms | 12 |
| busy | 1 s | 340, 612 ms | 20 |
| busy | 5 s | 380, 658 ms; before the mending 428, 970 | 46 |
| busy, and never compacted, so with new manifests to fetch | 90 s | 598, 944 ms | 26 |

Entries copied from the farm's table, with other times and checksums, in a directory. Real entries differ more, so their manifests will be larger.

| files | manifests | the table in node and worker | CPU of a look-up bounded in time | the first one's planning |
| --- | --- | --- | --- | --- |
| 13,105 | 13, of 4.5 MB | 19 MiB | 12 ms | 35 ms |
| 263,000 | 266, of 91 MB | 194 MiB | 14 ms | 291 ms |

## What failed

At first a new node took the list and the floor in it on trust, and so never met damage to the last versions. The test that harms every kind of key caught that.
A node that opens a table now reads the floor and the last 16 versions too. Reading a floor from nothing takes about four round trips.

## What is left

Some of this has since been done: see [shorter rounds](a-look-up-in-three-short-rounds.md) and [old manifests](old-manifests.md).

- Opening still downloads every manifest, and most of their bytes describe summaries. Those columns could be fetched on demand, but then every user of a file's entry needs a way to fail.
  Fetching manifests by range of time also needs packs that do not name each of their files.
- A look-up fetches each new small file, some 25 after a minute, and one of over 256 KB takes two rounds more, for its footer and its pages.
- Delta's checkpoints are still whole, and the committer writes them.
- A Postgres client that describes a statement before it binds it reads the ledger up to three times.
