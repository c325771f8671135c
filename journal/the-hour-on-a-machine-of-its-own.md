# The hour of faults on a machine of its own

## The question

Every hour of faults on 100 nodes has shared its 32 cores with builds and other checks, and [each had queries of over 60 s](the-last-check-of-format-2.md).
Are those the product's, or the crowded machine's? One more machine of 32 cores, which runs nothing else, can tell.

## No verdict

    python -m checker --nodes 100 --duration 1h --seed 9301 --packs --store-first

On `4c37937c` the faults ran for their hour. The checker then ended with an error of its own, before healing or judging: an order to change the store's profile had had no reply from the lab in 300 s.
We guess that the lab was listing the whole store, by then over 11 GB, as it does for stale listings. The question stays open. The machine's load was 100 to 150 even so, with a fifth of its time idle.

## Why it failed

For a profile with stale listings, the lab first listed the whole store, to learn of objects that had been written behind its proxy. It did so at every `hostile-store` fault.

| objects | the order took |
| --- | --- |
| 40,000, on an idle store | 1.5 to 2.6 s |
| up to about 100,000, in the rehearsal below | 5 to 34 s |

Jobs take about 11 kB of disk for each object, with its folders, so 11 GB was about a million objects. At the rehearsal's rate that passes 300 s. The failed hour's store is gone, so this is inferred.
The store was so large presumably because sweeps fell behind, as they did in the rehearsal.

| what was wrong | now |
| --- | --- |
| The lab listed everything each time. | After the first time it leaves out `jobs/`, which only nodes write. The checker waits 20 minutes for that order. |
| One failure of a fault or a client ended the run, unjudged. | It is noted, the run goes on, and `the_checker_itself_works` fails. So too for a check that breaks down. |
| Every 12 s the clients' own process walked the whole store, to find hints to damage. | It stays out of what tasks write, and finds the same keys. |
| The observer appended to its record once for each table in each turn, and stories leave thousands of tables. | It appends once in a turn. |
| The search for the writes of a keyed version had no bound. | It gives up after 200,000 orders, and that fails the run. |

## The rehearsal

    python -m checker --nodes 32 --duration 50m --seed 9301 --packs --store-first

It ran on f851d74f, on 8 cores that it shared, at a load of 80 to 350. It had the checker's mended handling of failures, but the lab that lists everything.
**It ended in a verdict, 34 checks passed and three failed.** No write was lost, doubled or half applied, and no answer was wrong or stale.

It had 665 faults, 30,765 writes, 5,558 answers and 18,677 versions, which is a fifth to a seventh of an earlier hour's clients' record. It took 66 minutes, of which 2.6 were judging, half of that the answers.

| failed | what we found |
| --- | --- |
| `queries_finish_in_time`: 176, up to 239 s | Not traced. The store itself took 2.5 s in its worst ten seconds. |
| `everything_ends_once_healed`: 5 | All are censuses just after every node and disk was lost. They have no id, so each attempt began anew and was left after 20 s. Tasks were ending all the while, and the next censuses took 1 to 6 s. We put it down to the machine. |
| `the_list_of_nodes_is_true`: 1 | A node died before any roster named it, and its notice lay for 13 minutes. Then a node that had just started deleted the notice, and the long expired node was listed as alive for under ten seconds. It has not been repeated or mended. |

Sweeps, which are due every 30 s, came up to six minutes apart, and caught up once the load stopped. A sweep lists all of `jobs/` before it deletes anything, and others begin when it is late.
