# Journal

One entry for each key decision: the problem, the options with their numbers, what was chosen, and what we got wrong.
Many figures were taken on a busy machine, and say so. See [where the time goes now](the-farm-a-fifth-time.md), in the [fourth](the-last-run-of-the-farm.md) and [third](the-farm-a-third-time.md) runs, [after races and halos](the-farm-after-races-and-halos.md) and [on 49dae4aa](where-the-time-goes-on-49dae4aa.md), [where the main job stood before](where-the-main-job-stands.md), [the round side by side](the-round-side-by-side.md), [the final timings](the-final-timings.md) and [the baseline](baseline.md).

**Bugs**
- [Every known bug, fixed or not](bugs/README.md), and [what the fixes cost](what-the-fixes-cost.md)
- [Checking the promises again](checking-the-promises-again.md)
- [Checking the fixes to e253b37, keys and the worker](checking-format-2.md)
- [Transactions in random interleavings](interleaved-transactions.md)
- [A hunt for wrong answers](a-hunt-for-wrong-answers.md)
- [Reviewing the shortcuts](reviewing-the-shortcuts.md)
- [Attacking a node with each kind of token](attacking-a-node.md)
- [Testing bundles and stops](testing-bundles-and-stops.md), [the new spellings and plans](testing-the-new-spellings-and-plans.md), and [eased boards and shorter rounds](testing-eased-boards-and-shorter-rounds.md)
- [When eight changes met](when-eight-changes-met.md)

**Writes and membership**
- [How Delta and Iceberg commit, and what we took from them](how-delta-and-iceberg-commit.md)
- [Group commit: how 300 nodes write one ledger](group-commit.md)
- [A statement that is sent twice](statements-sent-twice.md)
- [One row for each key](one-row-for-each-key.md)
- [Holding writes until COMMIT, and UPDATE](holding-writes-until-commit.md)
- [The step to format 2](the-step-to-format-2.md)
- [An index of keys: taking over without reading them all](an-index-of-keys.md)
- [Quiet tables, old tables, and the second trip](quiet-tables.md)
- [Catching up at a fixed cost: manifests and their list](catching-up.md)
- [A look-up in three short rounds](a-look-up-in-three-short-rounds.md)
- [What a light question's processor does, with 17,600 files](planning-over-many-files.md)
- [The rounds after the ledger](the-rounds-after-the-ledger.md), [pages at once and fewer rungs](pages-at-once-and-fewer-rungs.md), and [where a write's time goes](where-a-writes-time-goes.md)
- [The worst light questions](the-worst-light-questions.md)
- [Ten years of files: old manifests stay in the bucket](old-manifests.md), and [closed packs stand in for them](closed-packs.md)
- [Checking every schedule of the commit protocol](model-checking.md)
- [What "expired" means, and why it can be enforced](what-expired-means.md)
- [Nodes on call, briefs, and the roster's changes](nodes-on-call.md)
- [The bill](the-bill.md), [an idle board's part of it](an-idle-boards-bill.md), and [a thousand nodes on separate machines](a-thousand-nodes.md)
- [Bursts: keeping each prefix under S3's limit](bursts.md)
- [Relieving a slow store, and getting over the loss of half](a-slow-store.md)
- [Bulk transfers give way](bulk-transfers-give-way.md), [also to writes](writes-beside-scans.md), and [what makes progress is not started again](progress-is-not-raced.md)
- [A rhythm for commits](a-rhythm-for-commits.md), [bundles](bundles.md) for many tables, and [a calm swarm's bill](a-calm-swarms-bill.md)
- [Writes at a hundred times the rate](writes-at-a-hundred-times-the-rate.md), and [new tags that rewrite nothing](new-tags.md)
- [What connections cost](what-connections-cost.md)
- [A few megabytes on an idle link](a-few-megabytes-on-an-idle-link.md), and [a store that says "slow down"](a-store-that-says-slow-down.md)
- [Delays that are not a queue, and tiles that were fetched three times](delays-that-are-not-a-queue.md)
- [Knowing that a node is cut off, without paying for it all month](health.md)
- [Not trusting the store's answers](trusting-the-store.md), and [rebuilding the floors without trusting a listing](rebuilding-the-floors.md)
- [Reading bodies from strangers](untrusted-bodies.md)

**Questions**
- [Exact summaries](summaries.md), and [packs of them](packs.md)
- [Slices of a minute, and packs of every grain](finishing-the-pyramid.md), and [packs of the newest files, and in pieces](packs-of-the-newest-files.md)
- [Open packs](open-packs.md), [one field in slices of a minute](one-field-in-slices-of-a-minute.md), and [fetching only the new files that are wanted](only-the-new-files-that-are-wanted.md)
- [Searches in four rounds](searches-in-four-rounds.md), and [quantiles in one pass](quantiles-in-one-pass.md), [also on the farm](quantiles-on-the-farm.md), and [a test of that](testing-quantiles-and-running-spreads.md)
- [Fewer cells for value questions](fewer-cells-for-value-questions.md), [ordinary spellings](ordinary-spellings.md), [roundabout light questions](roundabout-light-questions.md), and [shorter rounds](shorter-rounds.md)
- [Summaries that know values](histograms.md)
- [How many questions need no raw scan](fewer-raw-scans.md)
- [One sensor's six months, over a thin link](one-sensor.md)
- [Fetching only the cells that a question needs](pages-and-shards.md)
- [The worst spellings of look-ups and value questions](the-worst-spellings.md), [bins for histograms](bins-for-histograms.md), and [a test of those](testing-bins-and-their-upgrade.md)
- [Half a million groups, and the round trips before them](a-long-answer.md)
- [Fewer cells, fewer entries, and less of the index](fewer-cells-and-a-shorter-index.md)
- [Rollups of files with gaps](rollups-of-files-with-gaps.md)
- [Our own scan, and time in microseconds](scan.md)
- [Windows over the stored order](series-order.md), and [halos for those in tasks](halos.md)
- [Rare steps](rare-steps.md), and [a task on one core](a-task-on-one-core.md)
- [Reading raw rows as dictionaries and runs](dictionaries-and-runs.md)
- [Keeping runs through windows, joins and aggregates](operators-on-runs.md)
- [The slowest scans beside ClickHouse and DuckDB](slowest-scans.md)
- [What is left of a raw scan's CPU time](what-is-left-of-a-scan.md)
- [Using freed blocks again](freed-blocks.md)
- [The SQL of time series, and why we stay on DataFusion 55](time-series-sql.md)
- [Letting a join's small side restrict its large one](keys-sideways.md)
- [The cache](the-cache.md)
- [Keeping a node within its memory](query-memory.md), [the ways past it](past-the-memory-limit.md), and [the allocator](allocator.md)
- [Running statements in a worker process](query-worker.md), [keeping that worker](keeping-the-worker.md), [also when it is full or starved](a-full-worker-is-not-a-leaking-one.md), and [the node's own heap](the-nodes-heap.md)
- [A light question beside heavy ones, when to spread, and the slow node](light-beside-heavy.md), [on one core](one-core-for-the-light-question.md), and [what still held them up](what-held-light-questions-up.md)
- [The whole board's processor, a slow board's ration, and overload](the-whole-boards-processor.md)
- [Four small nodes against one large one: windows by time, cold scans, the slow node, spellings](four-nodes-and-one.md)

**The swarm**
- [No scan waits for a board that is known to be slow](no-scan-waits-for-a-known-slow-board.md), [holders help unasked](helping-unasked.md), and [the oldest scan goes first](oldest-scan-first.md)
- [Cutting plans into stages](cutting-plans-into-stages.md)
- [Passing rows through the bucket](the-exchange.md)
- [Proving that every row is counted once](proving-exactly-once.md)
- [Scheduling without a scheduler](scheduling-without-a-scheduler.md)
- [Stragglers, zombies and poison](stragglers-zombies-and-poison.md)
- [Racing late tasks, easing slow boards, and addressing work to disks](racing-late-tasks.md)
- [Taking scans off their cliffs](scans-off-their-cliffs.md), and [overlapping copies, relayed values and more cliffs](overlapping-copies-and-more-cliffs.md)
- [Any number of deaths](any-number-of-deaths.md)
- [Rolling upgrades: a job belongs to one build](rolling-upgrades.md)
- [Keeping tasks with their data, and resting slow nodes](keeping-tasks-at-home.md)
- [A scan in fewer trips, on more nodes, reading less](a-job-in-fewer-trips.md)
- [What a job's own objects cost 700 boards](jobs-among-700.md), and [the board's reads at the start of a run of jobs](the-start-of-a-run-of-jobs.md)
- [Exact quantiles and distinct counts of values that never repeat](frugal-aggregates.md)

**Upkeep**
- [How rows are laid out in a compacted file](file-layout.md), and [when to merge which files](compaction-levels.md)
- [A copy of each file by series, or tiles](series-copies.md)
- [Tidying a billion rows in two minutes](tidying-fast.md), and [bringing a history in](bringing-a-history-in.md)
- [A million series](many-series.md), and [questions about all of them, or about one](cumulative-packs.md)
- [What a row costs to load and to tidy](what-a-row-costs.md), in CPU and in bytes
- [Which rows a DELETE takes, and what makes a row old](delete-and-retention.md)
- [One rule for deleting files](one-rule-for-deleting-files.md)
- [Checkpoints for a long ledger](checkpoints-for-a-long-ledger.md)

**A farm with no server**
- [A view is a table without rows](views.md)
- [Alerts that nobody owns](alerts.md)
- [Names for boards, outside the roster](named-boards.md), and packages
- [Restoring by copying files](restore.md)
- [Changing columns by rewriting the table](changing-columns.md), or [by mapping them](column-mapping.md), and [an independent test of that](testing-column-mapping.md)
- [Rewriting with the whole swarm](rewriting-with-the-swarm.md), and [an independent test of it](testing-rewrites-by-the-swarm.md)
- [A materialized view stores only what has expired](materialized-views.md)

**Backups and repairs**
- [Backing up a bucket that is in use](backups.md)
- [Repairing beside running nodes](repair.md)

**The ways in**
- [Seeing and stopping statements](seeing-and-stopping-statements.md)
- [The forwarder](the-forwarder.md), [an independent test of it](testing-the-forwarder.md), [gathering without merging](gathering-without-merging.md), and [a test of that](testing-gathered-batches.md)
- [Revoking a token without polling for it](tokens.md)
- [The console reads CSV, and has no build step](console.md)
- [One binary for every board, tried without a board](boards.md)
- [Counting a batch of points once, when the protocol has no keys](points-without-keys.md)
- [Lines are points](lines-are-points.md)
- [A session's time zone, and columns as they were declared](session-time-zones.md)
- [How much of Postgres to be, and how much of that to borrow](postgres-door.md)
- [COPY, pipelined inserts, and a catalog of our own](rows-by-postgres.md)
- [Reading CSV as people save it](csv-as-people-save-it.md)

**Testing and measuring**
- [The test rig and its fault proxy](test-rig.md), [a profile for editing](a-profile-for-editing.md), and [a quicker build](the-quick-loop.md)
- [Checking every answer on a billion rows, and a fair peer](checking-every-answer.md), and [an oracle without a copy](an-oracle-without-a-copy.md)
- [A benchmark that we did not write for ourselves](the-mixed-run.md), with the latest figures
- [A slice of the farm on one machine](the-farm-run.md), [the whole farm on separate machines](the-whole-farm.md), and [a smaller one](a-smaller-farm-on-separate-machines.md)
- [The main job at full size on 49dae4aa](the-farm-on-49dae4aa.md), and [uneven boards on one machine](uneven-boards-on-one-machine.md)
- Independent tests of [new tags, open packs and searches](testing-new-tags-open-packs-and-searches.md), [rounds and connections](testing-rounds-and-connections.md), and [parcels](testing-parcels-and-the-changed-tests.md)
- [What failed when seven changes met](when-seven-changes-met.md)
- [Deterministic simulation](simulation.md)
- [Aggregates that never subtract and never wrap](aggregates-that-never-subtract.md)
- [Every clause is used or refused](clauses-used-or-refused.md)
- [A second opinion on every answer, and fuzzing](generated-queries-and-fuzzing.md)
- [A verdict for every function](a-verdict-for-every-function.md), and [what `AT TIME ZONE` means](two-kinds-of-time.md)
- [Two judges, one text, and DataFusion's own tests](two-judges.md)
- [Queries full of ties](queries-full-of-ties.md)
- [Tiles on cards, and shuffles that are left out](tiles-on-cards.md)
- [What scans would have moved at the farm's size](scans-at-full-size.md), and [scans at a true share](scans-at-a-true-share.md)
- [Planning a scan once](planning-once.md), with smaller jobs and more even shares
- [Scans that still shuffled](scans-that-still-shuffled.md)
- [Joining totals and extremes back to their rows](joining-totals-back.md)
- [What a quantile uploads](uploads-of-quantiles.md)
- [Why scans fetched Parquet beside full cards](parquet-beside-full-cards.md)
- [Giving tasks the refined plan](summaries-in-tasks.md)
- [Keeping partial aggregates](kept-partials.md)
- [Running a query without the rewrite that failed](failed-rewrites.md)
- [What the history checker and the reviews found](independent-checks.md), and [a review of changed tests](reviewing-changed-tests.md), with [a later one](reviewing-the-tests-changed-after-b51c7532.md)
- [Reviewing the tests that may have been weakened](reviewing-the-weakened-tests.md), and [those that were changed for format 3](reviewing-the-tests-changed-for-format-3.md)
- [Rows in doubt](rows-in-doubt.md): when a load refuses, and what `--only-new` leaves out.
- [Keys follow rows](keys-follow-rows.md): a batch counts once through any number of replacements, and [a test of that](testing-keys-that-follow-rows.md).
- [An audit of the known losses](auditing-the-known-losses.md), with a forwarder's order of lines, a copied card and three restored tests.
- [A loader without guesses](a-loader-without-guesses.md): one row in doubt refuses a file, and half a line is replaced only in the same file.
- Reviewing the tests that changed after f851d74f: those [of writes, jobs and the checker](reviewing-the-tests-changed-after-f851d74f.md), [of stored data](reviewing-the-tests-of-stored-data.md), [of `--only-new` and several losses](reviewing-the-tests-of-only-new-and-of-several-losses.md), and [of resent types and blanked fields](reviewing-the-tests-of-resent-types-and-blanked-fields.md)
- Reviewing the last changes: those [of resends and replacements](reviewing-the-tests-of-resends-and-replacements.md), [of rows in doubt](reviewing-the-tests-of-rows-in-doubt.md), [of repairs](reviewing-the-stricter-test-of-repairs.md), [the new limits](reviewing-the-new-limits.md), and [the last mends](reviewing-the-last-mends.md)
- [One history checker](one-checker.md), and [a review of its model of resent lines](reviewing-the-model-of-resent-lines.md)
- [A newcomer's reading of the code](a-newcomers-reading.md)
- [A short manual](a-short-manual.md), [the long accounts](mechanisms) that left it, and [every change by release](changes-by-release.md)
- [Checking the promises again](checking-the-promises-again.md), against [the frozen list](../docs/internals/promises.md)
- [The last check of format 2](the-last-check-of-format-2.md)
- [The check after the changes to packs, partials and jobs](the-check-after-packs-and-partials.md), and [its hour of faults](the-hour-on-a-machine-of-its-own.md)
- [The checker on format 3](the-check-of-format-3.md), and [the last check of the promises](the-last-check-of-the-promises.md)
- Independent tests of [turns and news](testing-turns-and-news.md), of [halos](testing-halos.md), of [races, restarts and throttling](testing-races-disks-and-throttling.md), of [light questions and the pyramid](testing-light-questions-and-the-pyramid.md), of [the newest packs and the standstill](testing-the-newest-packs-and-the-standstill.md), of [carried windows](testing-carried-windows-and-roundabout-questions.md), of [unasked help](testing-unasked-help-and-the-changed-tests.md), and of [the closed losses](breaking-the-closed-losses.md)
- [Past verdicts on the promises](verdicts-on-the-promises.md)
