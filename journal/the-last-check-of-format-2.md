# The last check of format 2

An independent check, made from the brief, the documents and the binary, put [the promises](../docs/internals/promises.md) to `dc93bde`. It read no source. Every run is below, and a later run cancels no earlier one.
Changes to the code after `dc93bde` were not checked.

The runs shared one machine of 32 cores with each other and with the project's tests, at a median load of 340 and up to 810. The hour had the first claim on the processors, the runs of ten minutes the second, and the scenarios the last.
So a wait says little about a sound machine. It counts as a violation all the same.

## Random faults on `dc93bde`

Each was run once, with `python -m checker --store-first`. All have keyed tables and transactions.

| flags | faults | writes | answers | longest wait | checks that failed, of 35 |
| --- | --- | --- | --- | --- | --- |
| `--nodes 100 --duration 1h --seed 9101 --packs` | 723 | 80,457 | 15,652 | 116 s | **3** |
| `--nodes 8 --duration 10m --seed 9102 --format-1` from `e253b37` | 190 | 12,039 | 2,681 | 63 s | **2** |
| `--nodes 8 --duration 10m --seed 9103 --links rural` | 166 | 9,369 | 2,358 | 69 s | **1** |
| `--nodes 12 --duration 10m --seed 9104 --packs` | 161 | 17,052 | 3,299 | never answered | **3** |

In none was a write lost, doubled or half applied, an answer wrong or stale, or anything counted after a fence.

**The hour was not clean.** 53 queries took over 60 s (P11), on a machine with no idle processor, where the store took 0.67 s in its worst ten seconds. They were not traced.
Nine attempts at 4 queries got 500 for a damaged or lost summary, as on seed 9104, though each query had an outcome in the end. One dead node was listed as alive for up to 150 s, where the checker allows 120 (P39).

**Seed 9104: a damaged summary failed a query for good** (P57, P111, P13). A spread query with an id was left at two nodes after 20 s each. Every later attempt, 108 in 100 s, got 500 `damaged` for a summary that a fault had emptied.
Each node logged that it would read raw rows, and that the summary was back, and then gave the same error. We infer that the retry joins a second job of that id, which was also planned with summaries and had failed.
A scenario of the simple case, `features/a_summary_that_is_damaged_under_a_job`, holds, so this is not reproduced. It is not mended.

**Seed 9103: one query took 69 s** (P11). Its client left three nodes in turn after 20 s each. The first was paused, and the other two had just come out of faults.

**Seed 9102: both failures lie in the step,** which kept the nodes away for 48 s. Two queries that spanned it took 61 and 63 s. The older node that woke gave two errors, which call a sound version damaged.
upgrades.md allows a minute's absence and such a node's 500, so no promise is broken. The checker knows only one wording of that error, and counts the step against the 60 s. It was left so.

**`blackbox/run.py --added --seed 9105 --duration 300 --nodes 6 --rows 400000` failed too.** Two joins took 61 s, one of them on a starved store. It had 43 faults, 2,779 writes and 2,502 answers, and broke no other rule.

## Scenarios on `dc93bde`

Of 393, 381 held, 2 were broken and 10 could not run.

| scenario | first run | then |
| --- | --- | --- |
| `jobs/one_workers_broken_disk` | **Broken:** no answer in 150 s. Reads take 9 s at the sound nodes, and they had made 109, where an earlier build was done after 77. The job had not failed. | Broken again, and on `0411698` beside it. Not mended. |
| `rescue/two_repairs_and_a_backup` | **Broken:** row 1234 was one too many after everything was sent again. | That row is a line, and a resent line puts back a deleted point (P152). The log does not say that it was deleted, but the same draw took row 1233 in four later runs. The scenario now expects exactly the deleted points back, and held 7 times of 7, in none of which it deleted a point. |
| six of `probes/`, `access/`, `answers/` and `carrying/` | Another program had their ports. | held |
| `mistaken/a_checkpoint_or_a_run_of_keys` | A folder went while the scenario walked it. That is mended. | held |
| `operations/busy_keys_and_garbled_briefs` | A `CREATE TABLE` of its set-up got 503 after 48 s. | held |
| `steps/a_repair_gives_up_no_object` | In one case its fault did not strike within 20 s. | held |
| `steps/one_garbled_read_makes_a_repair` | It was killed after 900 s. | held, in 377 s |

## The brief's three failures

| failure | run | result |
| --- | --- | --- |
| 300 writers | `queues/three_hundred_writers`: 300 nodes flat out for 45 s, with stale listings and 1% of requests throttled | Held. All 7,760 batches were acknowledged at the first attempt and count once. The p99 was 4.5 s, and there were no orphans among 553 files. |
| 1,000 members under stale listings | `apiary-lab fleet --nodes 1000 --rows 3000000 --memory 512MiB --cache-size 8MiB --acts peak,peak --profile stale --duration 120s --check-for 15s --seed 9106 -- --heartbeat 5s` | Held. Nobody was declared dead, none of 14,309 writes failed, and the 1,025 answers that were checked were right. The p99 of writes was 32 s in the first peak, which began at a load of 176, and 0.62 s in the second. The table was too small for any query to be spread. |
| a stall of 45 s | The hour on 100 nodes: 15 paused nodes, 6 frozen committers and 8 stalled disks of that length | Held: nothing counted after a fence. Two tries at freezing a whole shed, in the run above and in one of 300 nodes (seed 9107), did not strike, by mistakes in our script. The latter run was otherwise clean. |

## Earlier runs, and what they led to

| build | run | result |
| --- | --- | --- |
| `5730ad9` | `steps/`, `upkeep/` and four others | 30 held. One could not run, since its cleaning up raced with a dead node's last request. |
| `5730ad9` | four of `queues/` | `a_crowd` and `on_a_slow_store` were **broken**. Both hold on `dc93bde`. |
| `5730ad9` | the twelve new scenarios of `features/`, and `builds/a_bucket` | **One id had two answers,** if a node on a slow link ran the query by itself while another made a job of it: 1 of 27, and 7 of 40 with more writes. On `dc93bde` it is 0 of 40. The rest held, though one's process first ended at once, with no output and for no known reason. |
| `5730ad9` | the 60 of `quick.txt`; `apiary-lab fleet` on 20 and 100 nodes | held |
| `5730ad9` | the checker, 100 nodes, 60 s, seed 9001, at a load of up to 220 | **Failed three.** 25 queries took up to 162 s, and no table was dropped. A running job's key was won twice, since a sweep had deleted it unannounced, which `6376a41` is to mend. |
| `5730ad9` | the checker, 8 nodes, ten minutes on `rural`, seed 9002 | **Failed four.** A resent query got 404 for its job's version, which `97058d9` is to mend. Two queries took 77 and 91 s. A dead node was listed for 250 s. No fence of a write queue was seen. |
| `5730ad9`, `0411698` | the checker with `--format-1`, seed 9004, as that flag was being written | The first failed four checks, by holding the older nodes to format 2's rules and by not seeing the upgrade's fences. The second passed. |
| `0411698` | twelve scenes, seed 9005, at a load of 110 to 330 | Eight passed. `frozen` and `health` **failed** on queries of over 60 s, and `backup` on a repair that had not ended in 120 s. `damage` stopped in its cleaning up, and its 159 trials up to then pass. No scene was played on `dc93bde`. |
| `f299f0c` | five of `builds/` beside `5730ad9`, and `features/a_copy_by_series` | held |

## The checks themselves

**The history checker had seen no fence of a write queue since format 2,** which put a checksum before it. So a commit request that was taken from behind such a fence could have passed.
`the_run_proves_something` had said so, and that was taken for a gap in one run. The checker now reads them, and saw over 1,100 in each run of ten minutes.

The changes to the black-box checks since `e253b37` were read again.

| change | verdict |
| --- | --- |
| `tight_joins` | Strict. Any 422 fails, and a planted error tests that. Nothing confirms that its joins are short of memory. |
| `queues/heavy_queries` | It reaches its fault: 13 of 14 queries waited, and got 429 after 63 s. Its cap of twelve running is looser than three, but is what sql.md says. |
| `local_days` | Strict. `local_dates` asks its first question. |
| `ledger/a_bad_read_of_its_own_version` | Strict. It fails unless a read after the 412 was garbled and the version added a file. |
| `mistaken/a_checkpoint_that_holds` | It reaches its fault, but passed an error, where P111 allows only a cost in time. It now wants the right answer. |
| the lines of `run.py` | Weaker: they never meet on one point, and deleted ones are not sent again. The history checker's keyed tables do both. |
| the rest | As strict, or they follow a change of meaning that the changelog states. |

This check's own changes to the checks have not been reviewed by another.
