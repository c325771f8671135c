# A verdict for every function

## The problem

Each review found a few more scalar expressions on which Apiary silently differed from both Postgres and DuckDB. Mending those would have
left the next review to find more. We needed a search that ends, and that a newer DataFusion cannot get past.

## The search

[Files of verdicts](../crates/query/tests/engine/verdicts/README.md) give each function, operator and cast a line, with holes for values that hurt.
The answers are not recorded: both peers are asked on every run, so a line cannot be made to pass by copying what Apiary said. A function in
the registry must appear in a line on which the peers agree at least once, or in one that is checked to have no two judges.

Each case is tried as constants, as columns, and with each argument alone as a column. That found faults which only one form has: `-0.0 IN (0, ...)`
was wrong only when folded, `-n` wrapped only in a column, and `x ~ '.*'` lost a NULL only with a constant pattern.

Postgres is asked first, one case at a time, since it is quickest and meets most of the errors. DuckDB and Apiary get 32 cases in a statement,
which is split if it fails.

The first run had 187 lines and compared 73,297 cases. **66 lines had a wrong answer**, against the eight expressions that had been reported.
Among the new ones:

| SQL | the peers | Apiary then |
| --- | --- | --- |
| `n * n` for an `INT` of 100,000 | an error | wrapped round |
| `a IS DISTINCT FROM b OR c` | `(...) OR c` | `... (b OR c)` |
| `1 / CAST(2.675 AS DECIMAL(12, 3))` | 0.37383... | 0.3738 |
| `0.1 + 0.2 = 0.3` | true | false |
| `CAST(2.675e0 AS INT)` | 3 | 2 |
| `CAST('90' AS INTERVAL)` | 90 seconds | 90 months |
| `'inf' - 'inf' > 0`, as doubles | true | false |
| `' ' SIMILAR TO ''` | false | true |
| `0 > ANY(ARRAY[1, NULL, 3])` | NULL | false |

## Choices

**Is `0.1` a decimal?** In both peers it is. DataFusion has a setting for that, which we read and did not try: it prefers a decimal of 15 places to a
double wherever the two meet, and fixes the type of a `VALUES` or a recursion from its literals, so any place that we overlooked would turn ordinary
SQL on doubles into an overflow or a rounding. Instead a literal is a double until it meets only exact numbers. A place that we overlook then
differs in the last digit, as it always did. The price is one listed difference, and the time of `ticks * 0.1` below.

**Where to check arithmetic.** As calls of functions from the start, `a * 3 + 7` would be hidden from the summary planner and from DataFusion's own
rules. So operators stay operators until the physical plan is made, and only constants are checked early. Casts go the other way, and become calls
at once: a rule that does not know one then does nothing, where it would otherwise move a rounding cast across a comparison.

**What it costs.** CPU nanoseconds a row over 50 million generated rows on one thread, the least of three runs, on a machine that was
heavily loaded. The clock's step is 0.2.

| | before | after |
| --- | --- | --- |
| `max(n)`, which is the cost of making the rows | 2.4 | 2.8 |
| `max(n * 3 + 7)` | 3.4 | 4.0 |
| `sum(x * 1.8 + 32)` of doubles | 2.8 | 3.2 |
| `sum(n * 0.1)`, now in decimals | 2.6 | 6.4 |
| `max(CAST(x AS BIGINT))`, which now rounds | 4.2 | 7.0 |
| `max(date_trunc('day', ts))` | 4.4 | 4.0 |
| the same in Madrid | 4.2 | 6.2 |
| `max(time_bucket('1 day', ts, 'Europe/Madrid'))` | 4.6 | 4.4 |

With Arrow's own checked kernels the second row was 5.8 and the fourth 12.4, so those have loops of our own. A whole query for hourly
averages of a table of one row took 3.38 ms before, and 3.45 after.

## Wrong guesses

- That the type of an expression is known while SQL is planned. Until coercion, a `CASE` or a `UNION` has the type of its first part, so
  `CASE WHEN c THEN 1 ELSE price END / 3` escaped the rule for decimals. Lines that were written to attack the mends found it.
- That an interval's text could be rewritten freely. DataFusion negates an interval by putting `-` before its text, so for a while
  `-INTERVAL '1 day'` was a day. The same habit had always made `-INTERVAL '1 day 1 hour'` wrong.
- That the type of a call is cheap to find. It builds the call's name, so checking `1 + 1 + ...` from the bottom up was cubic.
- That an example of a workaround fails reliably on plain DataFusion. One depended on which partition came first, and now sets one partition.
