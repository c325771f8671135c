# A newcomer's reading

Can an engineer from another database find where the README's five promises are kept? An independent review, by a model
that had only the repository, tried. It read the main files of the commit path, the ledger, leases, tasks and the query engine,
and ran nothing. It did not read the code of collection, primary keys, repairs, the exchange or the optimiser.

## What it found

Each promise leads to a few functions, which [ARCHITECTURE.md](../ARCHITECTURE.md#where-the-promises-are-kept) now names.
The review saw no way to lose or double a row in what it read. Three promises mean something narrower than they first seem to:

- **"Delay or refuse" has a third outcome.** After 30 s `Writer::submit` returns `Unconfirmed`, and the write may still be applied.
  It is whole either way, but only an idempotency key makes it safe to send again.
- **The proof takes a scan that was cut short on trust.** If any partition is unfinished, `Witness::checksum` counts all of the
  scan's pieces as read. That is meant for a `LIMIT`, and the function cannot tell why the scan stopped.
- **The 60 s is an aim of several timers.** One of them is longer: a task with three unfinished attempts waits at least 75 s
  for a fourth, unless their nodes are found dead first.

## Where it went astray

| it expected | in fact |
| --- | --- |
| The head is found in `ledger/mod.rs`, as the old table said. | That is in `ledger/catch_up.rs`. |
| `swarm` has `lease.rs` and `fence.rs` at its top. | They are under `membership/`. |
| A follower is a replica. | It is where a write is acknowledged. |
| A lease expires by the clock, and `Lease::renewed` guards the commit. | That call only saves requests. A lease has expired once its fences are in place. |
| `likely_latest` may return a stale snapshot to a client. | Its check ends two crates away, at `doubts.settle()` in `Engine::attempt`. |
| `Draft::admit` returns true when it has admitted something. | It also does when it drops a commit request of a closed write queue. |
| `Err` is a failure in `Engine::attempt` and `Engine::plan`. | In one place in each it carries a find, so as to end a `try_join` early. |

## The words that got in the way

| kind | words |
| --- | --- |
| not in the glossary | carry, stint, ring, step in, land, trim, claim, damage, beat, hold, watcher, follower, draft, state, stamp, hole, thorough, seal, reminder, owner, holder, adopt, hand back, quarantine, descriptor, proof, card |
| with several meanings | doubt, witness, rest, run, share, rewrite, settle, standing |
| figures of speech | "a habit, not an office", "the real thing", "everybody burying everybody", "writers in a hurry", "drowned out", "lots come up", "while the swarm sleeps" |

The commonest obstacle was a comment without its subject or its consequence: "Those of one process", "Changes whenever that
does", "Ends the node's attempt, and does not". Replacing words mechanically had also left "admission classs" and "the
post-commit work have seen".

## What was mended

Some 180 comments in 26 files of `table`, `swarm` and `query` were rewritten, and no code was changed. The glossary now has
the words of the first two rows, but for *settle* and *standing*, which need renaming instead. The other files of those
crates have not had this treatment.

Later these were renamed: `is_compact_header` to `forgets_keys_early`, `carry` to `run_committer`, `ring` to `wake`, `Loudness` to `WakeHints`,
the committer's `Standing` to `FenceStatus`, `Draft::above` and `knowing` to `with_floor` and `with_key_ranges`, the `Doubt` of an abandoned request to
`AbandonedRequest`, `Lease::settle` to `retry_until_answered`, and `Fencer::unborn` to `placeholder_beat`.

So were `Found` to `QueuedRequest`, the ledger's `Doubt` and `is_unfounded` to `SnapshotCheck` and `passes`, `likely_latest` and `surely_latest` to
`latest_with_pending_check` and `latest_checked_thoroughly`, `condemns` to `is_below_watermark`, `Engine::settle` to `agree_on_answer`, `Stake` to `PendingHold`,
the proof's `Witness` to `ScanAuditor`, and `Stage::mends` to `boundary_input`. `Operation::Condemn` and `Retry::Outlasted` are serialised, and keep their names.
