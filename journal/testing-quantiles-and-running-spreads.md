# An independent test of quantiles and running spreads

This tried [the new estimates and carried windows](quantiles-on-the-farm.md) on real nodes, against DuckDB. No answer was wrong.

| what | how much |
| --- | --- |
| Percentiles of eight readings: drifting, a daily wave, flat stretches, ties at zero, outliers, a huge mean, NaN and infinities | 40 statements on 2 million rows with late ones, on one node and on three |
| Running spreads and `ntile` by time | 33 statements on 5 million rows and four nodes, of which 27 took two passes. Where DuckDB refuses a NaN, the earlier build was the judge. |
| As-of joins to a few named series | 12 statements |
| Six clients' light questions on a quarter of a core | Writes and cancels took at most 0.6 s, and the node stayed alive. A scan of 3 s took 5, as before. |

`--spread always` never takes two passes, so the windows need a table that is spread by choice. Taking the idle link was not tried, since loopback has none.

## Estimates miss more often

Of 16 awkward questions, seven missed their brackets and took a second job. None did before.

- **Five are of flat stretches, ties and outliers.** They used to get no estimate, so they now take a pass more. Four other questions take a pass less. This is not mended.
- **Two are quartiles of sensors whose levels lie apart,** which used to take one pass. The doubt is judged near the quantile, and that could be in a gap where no cell has any. It is now judged at the quantile itself in that case, and both take one pass again.
