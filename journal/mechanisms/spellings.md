# Other words for the same question

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

Files, pages and summaries are chosen by lists of series, ranges of time and orders by time. Programs write those in many ways, and the planner
puts them in the plain form. No answer changes. Paths are under `crates/planner/src/optimizer`, unless they name the dialect.

| the query says | it becomes | where |
| --- | --- | --- |
| `sensor = ANY($1)`, `<> ALL`, or `<` and the like, with any constant array of up to 50,000 texts, integers, decimals or times | a list, or a comparison with its least or greatest | the dialect's `constant_arrays.rs` |
| any other condition on series columns alone: `LIKE`, `~`, `lower(sensor) = ...`, `field BETWEEN 3 AND 5` | the list of the keys that pass, if they are at most 2,048 and half of all. They come from rollups or latest rows, which takes a round, so only a plan that would read over 100,000 rows or cells asks | `summaries/series_keys.rs` |
| over 16 times or ranges in an `IN` or `OR`, perhaps each for its own series; or any number for a formula of time | one test of many ranges | `spellings/time_lists.rs` |
| `ORDER BY` a formula of time with a `LIMIT`, or in `DISTINCT ON`, `first_value` or `row_number()` | an order by time | `summaries/latest.rs` |
| such a `LIMIT` with later keys, or by local time | the newest rows are read first, and then all that are no further off by the formula | `summaries/tied_times.rs` |
| a condition on the keys of a `DISTINCT ON` | a filter below it | `distinct_keys.rs` |
| a join that compares formulas of two times, one of which has a range | a range for the other | `spellings/join_bounds.rs` |
| a join on `ended IS NULL OR ts < ended`, `coalesce(ts < ended, true)` or `ts <= coalesce(ended, ts)` | `ts <` a bound that may be the end of time. A row without a time must be impossible, or fail another comparison | `open_ends.rs` |
| a join on `IS NOT DISTINCT FROM` beside `=` | one more key to hash | `spellings/null_safe_keys.rs` |
| an aggregate, latest rows, a small `LIMIT` or `EXISTS` over a `UNION ALL`, also through filters and joins to small tables | the same of each branch, merged | `summaries/unions` |

A *formula of time* is one that never falls as time rises, or never rises: an epoch, a shift, a bucket, a date in UTC, or casts and arithmetic of those
(`summaries/monotonic.rs`). The range in which it passes a constant is found by bisection.

A range stops short of the greatest time. If a row may be there, a list without an end stays as written, and a join keeps its condition beside the bound.

`"summaries": false` turns off all but the arrays and `DISTINCT ON`.

## Long chains and large limits

A chain of over 32 `OR`s or `AND`s is made a shallow tree as it is parsed, since many rules take the square of a tree's depth.

A sort keeps up to 10,000 first rows in a heap, which cannot spill. With a larger `LIMIT` and `OFFSET` it is a whole sort of the rows that pass a *sieve* (the dialect's `limits/sieve.rs`).
That drops each row that enough others are known to precede, and holds the rest back for as long as they fit in memory.

## Not yet

These still read raw rows: the medians of two readings in one aggregate of a union; a union on the padded side of an outer join; a `LIMIT` in order of a time that is printed to the second.
A join takes no range through local time. Alternatives that each test a reading beside their range are all tried on every row in those ranges.
