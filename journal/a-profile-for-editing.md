# A profile for editing

## The problem

Every test was built as released, so one edit to a lower crate meant optimising all the crates above it again.

## The choice

The profile `quick` inherits from `release`, and turns optimisation off and incremental builds on for the workspace's own crates alone. `cargo xtask quick CRATE[/SUITE]` builds one suite with it.
DataFusion and Arrow stay optimised. Cargo's own `dev` profile would leave them unoptimised too, and tests on real nodes spend their time there. We did not measure that option.

On 32 cores that other builds kept at a load of 100 or more, a small edit took 15 to 50 s to rebuild, and a change to a lower crate 2 to 3 minutes. There is no figure from an idle machine.

## What it cannot do

Tests of memory and of time limits, and the whole suite of verdicts, need the release build. Three tests of memory first failed in the first full run of format 2.
So the profile shortens editing, and does not put off the full run.

## Splitting the crates

`query` became `exec`, `dialect`, `planner` and `query` in `b376e0a`. A script moved the files, and made public only what a higher crate names. Three `impl` blocks and two tests had to move by hand.
`3fddf7a` then replaced some forty coined words, by a script that left string literals' keys alone and gave each serialised field its old name. It also made the planted bugs' patches again.
[The suites](checking-format-2.md#full-runs), those on the bucket of `e253b37` among them, found nothing that either step had broken. Clippy found three redundancies.

Words with several meanings were not renamed, since no script can tell them apart: mark, tally, cell, board and home. `workarounds/` is not divided yet.

## The planted bugs after the regrouping

All 36 patches applied, but `damaged-block-taken-for-empty` no longer compiled, because it named a module that had moved. The test that every patch applies cannot see that.
To spare 36 builds, each patched function was put beside its original in one scratch build, and chosen by a variable of the environment. The code was of 9 January, just before `3b220f57`.

| first seed that was seen to catch it | bugs |
| --- | --- |
| 0 to 12 | 29 of them |
| 20, 50, 60, 63 | `damaged-block-taken-for-empty`, `zombie-skips-the-floors`, `outputs-share-a-folder`, `matched-file-may-be-gone` |
| 111, 138 | `checksum-not-compared`, `idle-packs-not-swept` |
| 741 | `writer-skips-the-floor-check` |

So all 36 are caught. Without a planted bug the seeds from 20 up in this table pass, as do the first 13 of the usual mode and the first five of `keys` and `vandal`.

## Cycles between files

Counted by imports, the largest cycle of `planner` went from 37 files to 23, and that of `dialect` from 74 to 43, by moving a few types and constants down.
The optimiser's driver and the dialect's list of passes are now outside any cycle, as are leases, fences and floors. These remain:

| cycle | why |
| --- | --- |
| `Member` and `jobs` | Every member must be able to close a dead node's tasks, so it registers their closer. |
| `functions`, `time_series` and parts of `workarounds` | The registry of functions shares a file with what the functions use. |
| `fusion` and `series_order` | Each uses the other's operators. |

## The order of CI

CI took 24 minutes. Python's lints ran before the build, and the simulated suites and the checker's unit tests after it. Clippy and the installing of tools competed with it.
All these now run beside the build at the lowest priority, since its last minutes keep few cores busy. The suites on real processes start first after it, four at a time as before.
The gain has not been measured; `cargo xtask test` prints when each phase ends.
