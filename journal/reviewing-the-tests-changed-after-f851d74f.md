# Reviewing the tests that changed between f851d74f and 85effb34

An independent review, by a model, put two questions to each existing test or check that these commits changed: was the old one wrong, and is the new one as strict?
The Rust tests were read and not run. Where a row says "tried", the case was sent to a release build.

| commit | test or check | old one wrong? | new one as strict? |
| --- | --- | --- | --- |
| 94b3c848, 92f9f1ed | the checker's `resent_lines_put_back_deleted_points` | no | **no: three excuses have outlived their bugs** |
| e24938d9 | `changes_are_refused_only_with_cause` | yes, tried | yes, within the promise |
| 16373948 | `one_winner_counts` | yes | a little wider than its cause |
| 22a4e48f | `a_script_is_cut_into_statements_where_the_node_would` | yes, tried | yes |
| 9d6f2f86 | `outcome` in `clients/ideal.py` | yes, tried | yes |
| 62dd438e, a47d8e2a | the first scan in `swarm/tiles.rs` | too loose | stricter than at f851d74f |
| 62dd438e | the fault `terminate`, and the stalled disk | too mild | stricter |
| 59333238 | `a_query_that_stays_on_one_node_is_joined` | yes, it would race | yes, with two new tests |
| 59333238 | `the_file_of_a_query_that_is_not_spread_kills_only_three_nodes` | no | the same, and still expected to fail |
| 593e731a | `a_dead_node_is_listed_..._all_its_watchers_die_first` | no | the same steps and 120 s, and must now pass |
| e08a3f9a, 9d6f2f86, 05d1f280 | six expected failures that must now pass | no | the same or stricter |
| 9d6f2f86 | `upserts_are_applied_in_order_*`, `each_attempt_has_its_scratch_table_*` | too loose | stricter |
| 9d6f2f86 | Telegraf's first test, `counts_are_kept_beside_*`, the callers of `add_primary_key` | no | the same assertions |

## Excuses for bugs that are fixed

63fd3105 has since taken all three out.

92f9f1ed made the check of resent lines stricter, and excused what nodes then did wrong. 94b3c848 added an excuse. e08a3f9a fixed all three in the nodes, and left the checker as it was.

| the checker excuses | nodes now |
| --- | --- |
| half a point, if it went in a version that is not called `DELETE` or `RESTORE` | search on both sides of each `UPDATE` |
| half a point, after eight deletions | search 64 deletions and updates |
| a resend that fills a NULL which corrected a point that had been put back | leave that NULL |

So the checker would pass a return of any of them. The first two are one line each in `_is_left_in_part`. Without those lines, the expected failure
`test_a_deletion_is_missed_because_it_shared_its_version_with_an_update` passes, and only `test_only_the_last_eight_deletions_need_be_found` has to change. No run of faults was made that way.
The third is in `_put_back`, and its expected failure cites a known issue that is no longer listed.

The excuse for 64 rewrites, also from 94b3c848, matches the nodes. But it is a new limit: at f851d74f no number of updates hid a deletion among the last 512 versions.

## The others

**One outcome of an id.** A refused `ADD COLUMN` gets 400, and then 409 under the same id. P127 promises only that it stays refused. Each refusal must still have a cause, and a refusal beside a success, or two versions, still fails.

**The floor of a repair.** The command does not go through the proxy, so the checker could not know that the old slots had ceased to count. The excuse covers only that table, below the version that the repair reports, and its test tries both edges.
It begins when the command is started, which is a little before the floor is raised.

**A lone CR.** It now ends a comment, so the old text was two statements. HTTP refused it, and a script rightly ran the first. The new text has a semicolon in a comment that ends in CR, and deletes both rows if it is cut there or its condition is lost.

**A transaction that changed nothing in a table.** The model demanded that its `COMMIT` fail if the table had been replaced. No document promises that, and the result is that of committing before the replacement.
All tables are still compared after it, and a transaction that holds a row, a deletion or a column there must still fail.

**Tiles.** At f851d74f nothing limited reads from the store. 62dd438e banned them in a last scan, which fails when a sleeping node's task is taken over. a47d8e2a allows as many readers as there were nodes that took a task over, and checks the first scan too.
It compares the numbers of those nodes and not their names, and does not limit what each reads. With two nodes left, one takeover excuses half of them.

**Joining.** The old test asked the second node while the first was still at work, and forbade it to read. By design it now races the first after 2 s, so the new test waits for the first node's answer.
That alone would be weaker, but another test gives the second node no rows at all, and so proves a join of a running query. Nothing bounds the doubled work.
