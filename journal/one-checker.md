# One history checker

## The problem

`checker/` and `blackbox/` did one job twice. Each had a rig, a fault proxy, a dealer of faults, a record, a report and a Python environment.
A new fault had to be written twice, and neither's rules ever met the other's faults. `blackbox/` took fixed ports, so two runs collided.

## The options

| option | why or why not |
| --- | --- |
| Move the folder, and give both one command | It is still two of everything. |
| Rewrite the black box's clients and rules as checks of the other record | That record is judged with the help of the ledgers. The black box believes only what clients were told, which is worth keeping apart. Its 43 planted errors would also have had to be written again, and so would have proved less. |
| **One rig, proxy, dealer, record and report, with both sets of clients on the same nodes** | Chosen. The clients, rules, planted errors and scenarios moved almost unchanged. |

Only the last was built. `--full` adds the black box's clients, now *the census*, and its faults to a run. Without that flag a seed deals the same faults as before.
The proxy in Go became [injections](../docs/internals/lab.md#injections) of the lab's proxy. Scenarios still start their own nodes, since many judge how a node starts or ends.

## What became of each part

| in the black box | now |
| --- | --- |
| `expired_node_committed` | `nothing_counts_after_a_fence`, and the new `nodes_listed_as_expired_commit_nothing` |
| `healthy_node_fenced` | `well_nodes_are_not_fenced`, which now allows for the time that a fault holds writes. The old rule allowed 125 s after any such fault. |
| `healthy_node_gave_up_its_lease` | the new `well_nodes_keep_their_lease`, in full runs |
| `store_let_two_win`; `exit` and `node_panicked`; `apiary_check_fails` | `one_winner_counts`; `nodes_do_not_crash`; `the_bucket_ends_sound` |
| the faults `kill`, `kill_site`, `term`, `full_disk`, `clock`, `stall_disk`, `damage_hints` | the checker's own. Its stalled disk blocks reads and writes; only scenarios still have the one that blocks every call. |
| every other rule and fault | kept. A fault that was in the deck twice or three times is now in it once. |
| DuckDB 2.0.1 | 1.5.5, as in the rest of the project |
| `--without known` | gone; it named what 674a16c fails under |

## What was shown

The nodes were of `af3fd112`, and the lab was unoptimised. Other work kept the machine's 32 cores at a load of 150 to 350, so no time below means much.

| what | result |
| --- | --- |
| the checker's unit tests; the quick scenarios; CI's run of 60 s | all passed |
| `--full`, for 240 s on six nodes; and for 150 s on eight, with twelve kinds of fault | Nothing was lost, doubled or answered wrongly. Both broke the rules about time, with 29% of the store's requests taking it over half a second. |
| `--plant`, on the second record | 40 of 43 were caught. The record had no request in which to plant the other three. They were caught in a record of their own clients alone, on three nodes. |
| `--directory` with `--upgrade-from` the same build | passed |
| the 174 scenarios that use the proxy, a port or a mount, less the two of hundreds of nodes | 167 held |

| of the other seven | why |
| --- | --- |
| `the_console_applies_once_*` | Playwright had no browser. |
| `one_workers_broken_disk_*` | P63, which is known to be broken. |
| `a_slow_node_holds_up_one_scan` | It judges times, and was broken under the old harness too. |
| `a_crowd_of_heavy_queries_*` | It judges times; a light query took 1.45 s. |
| `the_least_policy_is_enough`, `a_repair_gives_up_no_object_*` | Their own timers ran out before the fault struck. Both held when played again. |
| **`many_idle_tables_cost_what_four_do`** | [Explained later.](quiet-tables.md#four-hundred-dropped-tables) With 120 tables it counted 1,456 and 1,373 requests in two plays, where 873 and 864 were allowed. Under the old harness it counted 818 of 831. |

The first full run loaded the census's tables beside the other clients, and took over twelve minutes to reach its first fault. Those clients now wait.
