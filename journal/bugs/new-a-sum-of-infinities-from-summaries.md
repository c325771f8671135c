# New: from summaries, a sum of both infinities is below every number

**Status:** fixed

**How it showed.** Where a column held both infinities, `HAVING sum(temp) > 0` was false with summaries, and true without them and in both peers. The sum printed as NaN either way.

**Cause.** Cells are added by DataFusion's own `sum`. The NaN that x86 makes there has its sign bit set, and sorts first.

**Fix.** The sign is cleared, as it is for a sum of rows (`optimizer/summaries/aggregates.rs`).

**Test.** `a_sum_of_both_infinities_is_above_every_number`.

**Cost.** One pass over the sums.
