# Upgrades

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`apiary --version` prints a program's *format*, which is the layout of the bucket that it writes, and its *build*. A program that prints no
format has format 1.

| the new program has | how to upgrade | do clients notice? |
| --- | --- | --- |
| the same format | [one node at a time](#within-a-format) | no |
| a higher format | [install it everywhere, then `apiary upgrade`](#to-a-higher-format) | nodes are away for about a minute |

Either way, the new program reads all that earlier ones stored, in buckets and in backups.

## To a higher format

Clients get refused connections and 503 meanwhile, and send their batches again under the same keys, which still count once. A write that
had not been answered may or may not have been committed, as after any broken connection.

**What the command does.** It raises the format in the bucket's settings, and waits up to 45 s for the older nodes to hear of that. It fences them,
and commits a version to every table that they cannot read. Only then does it let new nodes serve. It rewrites no rows: older files are read as they
are, and [upkeep](../../docs/upkeep.md) writes those again that gain by it.

| if | then |
| --- | --- |
| the command is interrupted | Run it again. A new node that is waiting also finishes it, after about 20 s. |
| a new node starts before it | The node writes nothing, and answers 503. Its log and `/healthz` say why. |
| every older node has left cleanly | The first new node takes the step unasked, so a single node needs only a restart. |
| an older node was killed or cut off | New nodes wait for the command, since that node's machine may still have the older program. The roster keeps such a node for at least an hour, and forgives it if it came back with the same `--cache-dir`. |
| an older node was paused, and wakes | It can read and write no table that exists, and exits within a heartbeat. A table that it creates in that moment is kept like any other. |
| an idle node of a very large swarm has not heard yet | It answers 500 for tables until its next heartbeat, which is at most 5 minutes away. |
| a table is damaged | The command names it and goes on. Run `apiary repair` afterwards. |

### From format 2

Format 2 committed a transaction's tables one after another, so the step can cut such a `COMMIT` in two. Sent again under its id, it is completed if what is left
only adds rows or tables. Otherwise it gets 40003, which names a table that lacks its writes; make those under a new id.

### From format 1

- A backup of format 1 can lack the id of a `DROP ... IF EXISTS` that found nothing, if that ran seconds before the backup. After a restore, sending that statement
  again could drop a newer table of that name. Step 5 ends this.
- If the first release, `674a16c`, has written to the bucket, run `apiary check` beforehand. Its checkpoints do not name their keys, and the step
  ties each to the key under which it finds it. Its packs are made again. Each of its large files is read whole when a node first opens it, to verify it,
  until upkeep has written it again.

## Within a format

1. Take the node out of its load balancer, if it has one. Otherwise a client that reaches it while it restarts has to try another node.
2. Install the new binary and restart the service, as [farm.md](../../docs/farm.md#the-boards) shows.
3. Go on to the next. While the builds differ, `apiary status` counts the nodes of each, and `GET /v1/nodes` has every node's `build`.

## Builds

A node's *build* is a hash of the source that it was compiled from, the pinned dependencies included. It does
not depend on the processor or the compiler, so ARM boards and x86 servers made from one checkout are one build. Any change to the source makes
another build, so nobody has to judge whether a change alters a plan or a function.

| what nodes exchange | rule |
| --- | --- |
| a job's plan, its results and its shuffled rows | Only nodes of the build that made the job read them. They may change freely. |
| ledgers, commit requests, keys, leases, the roster, the board, a job's header and its task chains | Every build of the format reads them. A change that another build would misread needs a higher format. |
| summaries and packs | Every build reads them, unless their number has changed. They can be done without. A build that keeps more in them [writes older files again](summaries.md#values). |

So writes, DDL, `DELETE` and upkeep work across builds, while each [job](../../docs/internals/jobs.md) stays within one:

- A query is spread over the nodes of the build that took it. Half-way through an upgrade a large scan therefore has half the swarm, and
  the first node of a new build works alone. The same goes for a backlog of merges.
- Nodes of other builds honour the job's pins, fence its holders, report on it, cancel it, and take it down if it is abandoned.
- A `query_id` that is sent again to a node of another build does not join the job. A query runs again, on the job's versions and with its `now()`, if those are still in the history
  and its build has been in the roster within the hour. A statement that changes a table is still applied once, since its id is in the ledger.
- A node that is told to stop goes on with the jobs of its own clients for up to 10 s, since it may be the last that can run them. If a
  build dies out with jobs open, their clients ask another node, and the jobs are taken down after three minutes.

## Tests

    cargo build --release --workspace --example other_build
    cargo test --release --workspace --test upgrades
    APIARY_UPGRADE_FROM=/an/earlier/apiary cargo test --release --workspace --test upgrades rolling
    APIARY_FORMAT_1=/apiary/of/e253b37 cargo test --release --workspace --test upgrades format -- --ignored

The rolling upgrade replaces four nodes one by one, under keyed writes, DDL, `DELETE`, upkeep and spread queries. Any error or wrong answer fails it.
By default the nodes start as `other_build`, which is this source compiled again under another identity. The last two commands use real earlier
programs, of this format and of a lower one: `APIARY_FORMAT_1` also takes one of b51c7532. **Run whichever applies before a release.**

`crates/apiary/tests/upgrades/buckets` has a small bucket from each earlier release, and from `e253b37` a backup too. The tests upgrade or restore them, check
exact answers with and without summaries, send every old key and statement id again, write, compact, and run `apiary check`. To add one:

    python3 crates/apiary/tests/upgrades/write_bucket.py target/release/apiary crates/apiary/tests/upgrades/buckets/COMMIT.tar.gz

`format_2.tar.gz` beside them has a bucket and a backup of `b51c7532`, with keys, points, changed columns, views, alerts, figures of expired rows, tokens and a loaded file.
