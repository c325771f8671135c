# The checker on format 3

The history checker's scenes and upgrade scenarios had not been run since the bucket became format 3. Every run is below, and a later one cancels no earlier one.
All shared one machine of 32 cores with builds and other tests, at a load of 120 to 350. So a late query says nothing about a sound machine.

## The scene `mixtures`

It is new. We built it on the keyed tables, whose checks already explain every version row by row, in place of a second model. A change of columns must then change no row,
and a `RESTORE` is the one version that no write explains. [The checker's page](mechanisms/history-checker.md#the-mixtures) has its clients.

| build | seed, `--duration` | result |
| --- | --- | --- |
| b51c7532 | 1, 60 s of faults only | **Failed three checks:** a `RESTORE` told that its table was dropped ([R4](bugs/README.md)), a transaction in one of its two tables (R9), and committed ones refused when sent again (R11). |
| b51c7532 | 3, 150 s | **Failed five:** R4 again, with an `ALTER TABLE IF EXISTS` that did nothing; R9; a point put back in half (R14); and a view that failed once its table had gained a column (R25). |
| f851d74f | 1, 60 s | Failed one, by the scene's mistake: its view's `*` took in columns that it then dropped. |
| f851d74f | 2, 90 s | Failed one, by the check's mistake: a refusal is 400 at first and 409 when it is sent again. It passes when judged again. |
| 85effb34 | 4, 100 s | Passed. |

It did not show R2 or R5 on b51c7532. Its transactions have since come to read their target through a view, as R2 needs, but that has not been tried on that release.

## The other scenes

All had the seed 9401.

| scene | build | result |
| --- | --- | --- |
| `damage`, `keys`, `tags`, `bucket-names` | f851d74f | Passed. |
| `live-repair` | f851d74f | Failed `one_winner_counts`, by the check's mistake. A frozen node sent its version again after the repair had deleted the old ledger, and the check did not know the repair's floor. It passes when judged again. |
| `backup` | f851d74f, 85effb34 | **Failed both times: the repair of the plain copy had not ended in 120 s.** [It is slow, and does not hang.](bugs/new-a-repair-of-a-live-copy-is-slow.md) The three backups passed. |
| `upgrade` | from f851d74f to 85effb34 | **Failed:** one query was left after 20 s, at an older node, and was answered by the next. Others there took up to 18 s, at a load of 325. |
| `frozen` | f851d74f | Stopped unjudged, to spare the machine. |

`analyses`, `gateways`, `health`, `poison` and the six scenes of claimants and readers were not played.

## Random faults

| flags | build | result |
| --- | --- | --- |
| `--nodes 8 --duration 60s --seed 1` | f851d74f | **Failed:** two queries took up to 68 s, at a load of 320. |
| the same | 85effb34 | Passed. |
| `--nodes 6 --duration 60s --seed 9402 --format-1`, from b51c7532 | 85effb34 | **Failed two,** as earlier steps have. Two queries that spanned the step took up to 62 s, and four requests were told by an older node that a version of the new format is damaged. |
| `--nodes 32 --duration 50m --seed 9301 --packs` | f851d74f | [Failed three.](the-hour-on-a-machine-of-its-own.md#the-rehearsal) |
| `--nodes 20 --duration 5m --seed 9301 --packs` | b51c7532 | Stopped unjudged after 15 minutes. It served to count the objects of jobs. |

## Scenarios

On f851d74f, 274 of those outside `quick.txt` were played, and 273 held. `a_script_is_cut_into_statements_where_the_node_would` was stale: one case took a lone CR for part of a comment. It was mended, and holds on 85effb34.

All six of `builds/` held. The bucket of an earlier release was tried from e253b37 and from b51c7532, and the other five with 85effb34 beside f851d74f.

Not played were `three_hundred_writers_*`, all of `rescue/` and `steps/`, eight of `upkeep/`, six of `recovery/`, one of `operations/`, and `quick.txt`, which CI plays.

## On 4b1a51a1, on a quiet machine

| run | load | result |
| --- | --- | --- |
| `--nodes 8 --links rural --duration 10m --seed 5313` | under 20, beside the scripts of known bugs | **Failed:** one census took 71.6 s with the store well. Its first node said after 15 s that the swarm had too many jobs, and the next two gave no answer in 20 s. Not traced. The other 36 checks passed. |
| `--nodes 12 --full --duration 10m --seed 5312` | up to 41 | 39 passed, 0 failed  |

300 writers on `rural` were not run.

## 300 writers, on e1dac333

`apiary-lab writes --scenarios kill --profile rural --duration 60s` ran once, at a load of 87 to 212. It has 300 nodes with a writer each, and killed the committer three times.
All 3,600 writes were acknowledged, and the audit passed. They took 1.4 s at the median and 8.6 s at most, and the longest gap between versions was 4.6 s. 18 attempts had no answer and were sent again.

## On 19534a48

| run | load | result |
| --- | --- | --- |
| `--nodes 8 --links rural --duration 10m --seed 5413` | 80 to 170, beside the full tests | 37 passed, 0 failed. The longest wait was 39.8 s. |
| 5 nodes for 120 s, by an independent test, on four saturated cores | over 80 | **Failed two:** 14 queries waited over 60 s, at worst 111 s, and the run had no `DROP`. |
| the 86 scripts of known bugs, and their controls | over 80 | All hold. |

No run was made on a quiet machine. `--full`, the scenes, the scenarios outside `quick.txt`, 1,000 members, stalls of 45 s and the hour on 100 nodes were not run on this code.
