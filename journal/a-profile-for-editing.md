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
