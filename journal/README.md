# Journal

One entry for each key decision: the problem, the options with their numbers, what was chosen, and what we got wrong.
Many figures were taken on a busy machine, and say so. See [where the main job stands](where-the-main-job-stands.md), and [the baseline](baseline.md).

**Writes and membership**
- [How Delta and Iceberg commit, and what we took from them](how-delta-and-iceberg-commit.md)
- [Group commit: how 300 nodes write one ledger](group-commit.md)
- [What "expired" means, and why it can be enforced](what-expired-means.md)
- [The bill](the-bill.md), and [a thousand nodes on separate machines](a-thousand-nodes.md)
- [Bursts: keeping each prefix under S3's limit](bursts.md)
- [Relieving a slow store, and getting over the loss of half](a-slow-store.md)
- [Reading bodies from strangers](untrusted-bodies.md)

**Questions**
- [Exact summaries](summaries.md), and [packs of them](packs.md)
- [One sensor's six months, over a thin link](one-sensor.md)
- [Half a million groups, and the round trips before them](a-long-answer.md)
- [Our own scan, and time in microseconds](scan.md)
- [The cache](the-cache.md)
- [Keeping a node within its memory](query-memory.md), and [the allocator](allocator.md)

**The swarm**
- [Cutting plans into stages](cutting-plans-into-stages.md)
- [Passing rows through the bucket](the-exchange.md)
- [Proving that every row is counted once](proving-exactly-once.md)
- [Scheduling without a scheduler](scheduling-without-a-scheduler.md)
- [Stragglers, zombies and poison](stragglers-zombies-and-poison.md)
- [Keeping tasks with their data, and resting slow nodes](keeping-tasks-at-home.md)
- [A scan in fewer trips, on more nodes, reading less](a-job-in-fewer-trips.md)
- [Exact quantiles and distinct counts of values that never repeat](frugal-aggregates.md)

**Upkeep**
- [How rows are laid out in a compacted file](file-layout.md), and [when to merge which files](compaction-levels.md)
- [Tidying a billion rows in two minutes](tidying-fast.md)
- [Which rows a DELETE takes, and what makes a row old](delete-and-retention.md)
- [One rule for deleting files](one-rule-for-deleting-files.md)
- [Checkpoints for a long ledger](checkpoints-for-a-long-ledger.md)

**The ways in**
- [Revoking a token without polling for it](tokens.md)
- [The console reads CSV, and has no build step](console.md)
- [One binary for every board, tried without a board](boards.md)
- [Counting a batch of points once, when the protocol has no keys](points-without-keys.md)
- [How much of Postgres to be, and how much of that to borrow](postgres-door.md)

**Testing and measuring**
- [The test rig and its fault proxy](test-rig.md)
- [Checking every answer on a billion rows, and a fair peer](checking-every-answer.md)
- [Deterministic simulation](simulation.md)
- [A second opinion on every answer, and fuzzing](generated-queries-and-fuzzing.md)
- [What the history checker and the reviews found](independent-checks.md)
