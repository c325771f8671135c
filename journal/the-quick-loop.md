# A quicker build, and times that the product records

## The problem

On 49dae4aa a cold release build took 17 minutes on 32 cores, of which it used seven, and an edit became an optimised binary in 6 to 13. About six of the 17 are DataFusion's. The rest
was our own crates' front ends, one after another, and then `apiary`'s code on four threads.

## Where it went

rustc's self-profile, with each proof of a trait charged to the function that asked for it, and its counts of instantiated code. Both need `RUSTC_BOOTSTRAP=1`.
With query keys, profile `--emit=metadata` only: a whole build writes gigabytes.

| crate | seconds proving `Send` and `Sync` | in |
| --- | --- | --- |
| `upkeep` | 68 | seven `UpkeepTask::tend`, 53; the jobs' `Plan`, 11 |
| `query` | 37 | one `Aggregator::aggregate`, 24 |
| `dialect` | 21 | three methods of DataFusion's planners |
| `planner` | 17 | two `TableProvider::scan` |

All are `async_trait` methods. That macro adds bounds on lifetimes, under which rustc does not use its cache of proofs, so each method walks the whole of `Tables` or `LogicalPlan` twice.
And `dialect` had 132 copies of `Expr::map_children`, one for each closure that walks an expression.

## What was changed

1. Those methods return a `BoxFuture` from a function without such bounds. `Plan` and `NoViewsInWindows` are left.
2. `apiary_exec::tree` compiles each walk once, and clippy bans DataFusion's own.
3. `apiary`, `query` and `dialect` have 16 units of code generation, and `planner` 8.
4. The commands moved from `main.rs` into the library. The program and the tests' second build of it had each compiled them.
5. The profile `fast` builds our crates optimised and incrementally.

| seconds: front end, code | before | after | by |
| --- | --- | --- | --- |
| `upkeep` | 122, 96 | 20, 46 | 1 |
| `dialect` | 59, 309 | 27, 67 | 1, 2, 3 |
| `planner` | 58, 166 | 26, 50 | 1, 2, 3 |
| `query` | 103, 218 | 40, 57 | 1, 2, 3 |
| `apiary` | 76, 256 | 45, 83 | 3 |
| `main.rs` and the link | 181 | under 40 | 4 |
| from `exec` to the last program, tests included | 750 | 285 | |

Each is one build, at a load of 35 to 60, and the later one had the higher priority. `table`, which none of this touches, went from 47, 136 to 31, 59, so up to half of each gain may be the machine.
The changes were not timed apart. The program maps 191 MiB, against 184, with the other work of these days in it. A test allows 200.

## What failed

- **Copying `target/release` to `target/fast`** to spare the dependencies. The files have the same names, but Cargo's fingerprints name the folder, so all was built again.
- **Seeding checkouts by hard links.** rustc rewrites `*.pre-lto.bc` in place, so eight checkouts corrupted each other's caches, and most had to build everything again. Copy instead.
  The incremental cache also depends on the checkout's path.
- **Eight people on one machine.** A first `fast` build of our crates takes about an hour of processor time and 5 GB, and rustc keeps two generations of each cache. With eight at once, builds took up to 25 minutes
  and the disk nearly filled. Most figures of that day are single runs at a load near 100 for this reason. Four at once would have measured more.

## A whole run

`cargo xtask test` on a clean clone of 4bb61c55 took 23.5 minutes on 32 cores, where 49dae4aa took 28. The aim is 20. Everything was built after 9.2 minutes, with the lints and the simulated suites beside it, and the aim for that is 11.
This is one run, and another build shared the cores for its first two minutes. The suites on real processes take 11.5 minutes, and the history 2.3.

## Why CI stays over 20 minutes

By 5f43dcfd a whole run took 29 minutes, and the engine's suite, which takes five, began last. We guessed that the suites mostly wait, and tried one run on an idle machine of 32 cores with the longest first and six at once, for four.

| phase | ended after, s | cores busy |
| --- | --- | --- |
| the program is built, with the lints and the simulated suites beside it | 610 | 79% |
| all tests are built | 668 | |
| the other suites | 1,242 | 87% |
| the history, alone | 1,385 | 14% |

It passed, in 23 minutes. **The guess was wrong: the suites are bound by the processor.** With six at once each took a third to a half longer, and the longest single test took all 565 s of its suite.
So no order reaches 20 minutes, and it takes a sixth less work. We kept the order and left four at once, since some suites judge time, and a full machine would fail them by chance.
The build's longest path still has 182 s of two of DataFusion's front ends. On another machine of the same kind a plain `cargo build --release` took 15 minutes, downloads included, and we do not know why.

## What is left

- 250 s of DataFusion's front ends have the same fault. Version 56 mends it, and waits for `datafusion-pg-catalog` and `arrow-pg`.
- The unit tests of `dialect`, `planner` and `query` compile those crates twice, and `cargo xtask quick table/lib` builds every crate's. Cargo's `resolver.feature-unification` cures the second, but is not stable.
- `apiary`'s twenty test programs are not merged, and suites are still scheduled whole.

## The times of tasks

The run of [49dae4aa](where-the-time-goes-on-49dae4aa.md) needed a patched build to say where a task's time went, and its `cpu` was time on a thread, which on a shared core is mostly waiting.
A statement's account now knows at each moment whether it has a thread, waits for one, reads the disk, fetches or sends. The moment counts for the first of those that applies, so the parts add up, and a read behind computing costs nothing.
Adding up the durations of reads would have counted overlaps several times. The winner of a task publishes its parts with its result, so they cost no request.

They made a chain's entries about 250 bytes longer, which was enough to fail two simulated tests of thin links until [the races](racing-late-tasks.md) were in.
