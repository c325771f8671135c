# A small `GROUP BY` is refused because the node keeps its partial results

**Status:** fixed

An independent test of reads found it: 20,000 groups got 422 on a node of 256 MiB, and passed with `"partials": false`.

Results are kept by period, and a key that is no dimension is guessed to have 300 values. Here that made 460,000 cells. No guess is always right, so a statement that is too large
with kept partials now runs once more without them. It costs the time of the first attempts.

Test: `a_statement_that_is_too_large_with_kept_partials_runs_once_more_without`.
