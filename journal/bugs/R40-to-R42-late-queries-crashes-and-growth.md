# R40 to R42: late queries, a crash that spreads, and nodes that grow

**Status:** open

**Found by** the history checker and the long runs. [The known issues](../../docs/known-issues.md) have each case, and its test where there is one.

No fix has been tried. The losses and wrong answers came first, and these need a machine that runs nothing else.
A review by reading suspects two causes of the late queries: a last step outlives its client only if the store counts as slow (`last_step.rs`), and a fourth holder of a task is tried only after 75 s (`work.rs`).
