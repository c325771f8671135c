# Exact quantiles and distinct counts of values that never repeat

## The problem

A quantile keeps a tally of a group's different values, and `count(DISTINCT x)` beside any other count keeps a set of them, in one thread. For readings
to one decimal place that is a few hundred. For a billion timestamps, or doubles at full precision, the query was refused.

## The options for a quantile

- **Sort, and count along.** It spills, so it fits, but every value goes through the bucket and then through one node. Not built.
- **A histogram of a fixed number of leading bits,** then a second pass over one bin. Eight bits of mantissa put all air pressures in five bins,
  and twelve give each group of values between 0 and 1 tens of thousands of bins. Not built.
- **A histogram that drops a bit whenever it is too large** (kept). It fits any range, and any two can be merged.

The second pass needs no operator of its own. Clamping every value to the bracket moves none past the quantile, so it is the query's own aggregate
of clamped values. Clamping only some groups is as right, so brackets are kept for large groups alone and are always few enough to broadcast.

On a billion rows and 8 nodes of 1 GiB, one run each. The machine was far too busy for the waits to mean anything; these answers were not checked
against another engine, as the tests' are.

| query | plan | CPU seconds | largest node so far |
| --- | --- | --- | --- |
| median of all readings | usual | 17 | 320 MiB |
| median by sensor | usual | 49 | 430 MiB |
| median by sensor and day | usual | 79 | 484 MiB |
| median of values that hardly repeat | frugal | 103 | 430 MiB |
| the same by field (cold) | frugal | 156 | 360 MiB |
| distinct times, distinct sensors and all rows together | frugal | 53 | 484 MiB |

## When

The frugal plan reads twice. We thought of trying the usual plan first and starting again if it fails, as one node does. In the swarm the failure
comes late, after every value has been shuffled, and a job that has failed under a client's id cannot become another. So the choice is made
beforehand, from the size of the column's dictionary in one footer. That can be fooled by a column whose values repeat within a row group and not
between them, and such a query is still refused.

It was fooled in another way, which a test with real processes found. A dictionary that overflows keeps only the first values, and if those are regular, like serial numbers, it
compresses to very little. So 8 million different values were taken to repeat, and refused. Now every page of the column must also be drawn from the dictionary.
