# Where the main job stands

Commit `fbadcbb` unless another is named, on an idle 32-core machine that also ran the store, the proxy and the clients. The store
and the nodes' caches were in memory, so no figure here says anything about SD cards. A billion rows, 8 nodes of 4 threads and 1 GiB,
`near`. Waits are in seconds. Every answer was checked and none was wrong, except that those of the `rural` standard run were not
checked: it ran out of time first. No query of ours failed. [The commands](../docs/benchmarks.md) all had `--data-dir DIR --kept NAME`,
and a different `--round` for each run.

## Thirty users and 300 writers

Three runs of `standard --duration 190s`, pooled. DuckDB had 32 threads and the same users for 30 s after the first.

| class | samples | p50 | p99 | longest, by run | target | DuckDB: samples | p50 | longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1,100 | 0.085 | **0.139** | 0.22, 0.17, 0.20 | 1 | 22 | 0.33 | 58.7 |
| routine | 1,098 | 0.133 | **0.459** | 0.70, 0.51, 0.48 | 2 | 28 | 3.65 | 39.4 |
| dashboard | 580 | 0.201 | too few | 0.49, 0.44, 0.40 | 3 | 15 | 4.03 | 52.3 |
| scan | 1,392 | 1.09 | **3.42** | 3.99, 4.12, 3.97 | 30 | 7 | 2.03 | 59.5 |
| write | 34,200 | 0.305 | **0.472** | 0.63, 0.63, 0.57 | 1 | | | |

DuckDB answers too few questions for a p99. Its longest look-up was 260 times ours and its longest routine query 57 times, where the
target is 10; its medians are 4 and 27 times ours. It did no better in [three earlier runs](baseline.md), where the baseline's longest
waits were 46 to 53 s. The nodes kept 25 cores busy, and the largest took 523 MiB. The slowest routine shape is now the join to two
tables by soil and depth (p50 0.22, longest 0.70); the headline question takes 0.30 in this crowd.

One run each of the variants. Cells are p50 / longest.

| | look-up | routine | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- |
| `--overload`, 90 s | 0.08 / 0.15 | 0.12 / 0.40 | 0.17 / 0.38 | 0.82 / 3.4 | p99 0.46 |
| DuckDB in the same run, 20 s | 0.27 / 47.4 | 8.4 / 47.0 | 1.5 / 42.2 | 12.2 / 41.5 | |
| `--profile rural`, 60 s, unchecked | 0.47 / **1.06** | 0.72 / **7.06** | 1.08 / 2.43 | 2.7 / 13.7 | p99 1.78 |
| `--fault kill`: longest before, after | 0.3, 0.2 | 0.6, 0.7 | 0.4, 0.4 | 2.9, 4.7 | 0.6, 0.6 |
| `--fault pause`: longest before, after | 0.2, 7.2 | 0.5, 7.2 | 0.4, 7.2 | 3.0, 3.1 | 0.5, 7.6 |

- The overload variant no longer overloads anything: with scans this short it keeps 11 cores busy, against the standard run's 25.
- On `rural` look-ups and routine queries pass their targets (routine p95 2.3 s). We did not look into why.
- A fault may add 20 s. The 7 s of a pause is the benchmark's client giving up on its own frozen node (2 s, then 5 s for a health
  check). No scanner sat at that node. A client that never checks would wait for as long as the pause.

## Hourly moisture by field over six months

Three runs of `headline --cold 1 --warm 7`; warm figures are each run's median.

| | runs | ratio | target |
| --- | --- | --- | --- |
| warm, with ingest | 0.250, 0.200, 0.231 | | |
| DuckDB warm, 32 threads | 3.07, 3.32, 3.50 | we are 12.3 to 16.6 times as fast | 5 |
| ClickHouse on a hand-made rollup, 4 threads | 0.139, 0.140, 0.157 | we take 1.4 to 1.8 times as long | 2 |
| empty disks | 0.415, 0.396, 0.389 | | |
| DuckDB cold | 6.71, 6.85, 6.84 | we are 16.2 to 17.6 times as fast | 4 |

The longest warm waits of the runs were 0.61, 0.44 and 0.46, which is longer than cold and 2.1 to 3.6 times ClickHouse's longest.

From 250 million rows to 2 billion the warm wait grew 1.12, 1.17 and 1.22 times, against a target of 1.5. **That was `8b65917`,** whose
wait was twice as long (0.35 to 0.43, and 0.41 to 0.53) and which had no packs, so it should be measured again.

## Scans

| | figure | target | runs |
| --- | --- | --- | --- |
| warm, seven shapes, geometric mean of our wait over DuckDB's | 0.73 | 1.25 | one, of 21 questions |
| a second scan's bytes, as a share of the first's | under 0.1%; 0.1% on `rural` | 10% | one each |
| from empty disks on `rural`, over the time that the needed bytes take | 1.22 (21.7 s) | 1.25 | one |
| one node ten times slower | +29% at the median; from +1% to **+152%** | 30% | one, of three scans |
| speed-up from 1 node to 8, as a share of DuckDB's from 4 threads to 32 | 72%, 78%, **67%** | 70% | three |

- The first scan to meet a slow node pays for finding it out, so that target is met only by those that follow. One scan in three
  took 3.3 s in place of 1.3.
- The speed-up straddles its target. Eight nodes take 1.34 to 1.40 s and keep only 21 cores busy; DuckDB takes 1.61 to 1.66 with 31. One
  node takes 4.8 to 5.2 s, against DuckDB's 7.9 to 8.6 on as many threads.
- DuckDB wins one shape, sensors in frost (0.10 against 0.37). Warm scans of other ranges still read 4 to 50 MB from the store.

## Tidying, and one node's users

A billion rows are loaded in 159 s and are tidy 104 s later, in 2.45 GB; the target is ten minutes. At `8b65917` it took 117 s, and
2 billion rows 193 s. Each is one run.

One node with `--threads 4` that also takes all 300 writers, with nobody scanning (`capacity --users 25 --step 30s`, one run of `8b65917`):

| users | cores busy | longest look-up | routine | dashboard |
| --- | --- | --- | --- | --- |
| 25 | 1.0 | 0.29 | 0.46 | 0.35 |
| 50 | 1.6 | 0.26 | 0.60 | 0.40 |
| **100** | 2.9 | 0.68 | 1.18 | 0.97 |
| 200, past the targets | 4.7 | 1.50 | 2.80 | 1.73 |

## Before the work on speed

One run of each at `7bd2c6b`, on the same kind of machine.

| | then | now |
| --- | --- | --- |
| longest routine query in the standard run | 1.29 | 0.70 |
| headline warm, and as a multiple of ClickHouse | 0.57, 3.6 | 0.20 to 0.25, 1.4 to 1.8 |
| warm scans over DuckDB's wait | 1.53 | 0.73 |
| one slow node | +82% | +29% |
| `rural`: cold scan, and the second's bytes | 1.26, 10.2% | 1.22, 0.1% |
| share of DuckDB's speed-up | 70% | 67 to 78% |
| tidy after the load | 534 | 104 |

## Wrong guesses

- From a run on a busy machine we took the standard run's tail to be the problem. On an idle one it was already within every target,
  and what missed were the single queries beside peers.
- We allowed for checking to take half as long as a run. Scans then became twice as fast, so there were twice as many to check, and
  the second and third runs of `scans` were never made.
