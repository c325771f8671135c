# New: groups go missing when a latest value and a count are asked of a random sample

**Status:** fixed

**How it showed.** `SELECT sensor, last_value(x ORDER BY ts), count(*) FROM readings WHERE sensor IN (SELECT sensor FROM sensors ORDER BY random() LIMIT 3)
GROUP BY 1` gave 0 to 2 rows, and always 3 without summaries. An independent review found it on da5d092, with a table of 82,500 rows. In a table of
more than 100,000 the sample is drawn ahead of the query, which hid it.

**Cause.** The latest values and the other aggregates were worked out apart and joined on their groups. Each half drew its own sample.

**Fix.** The aggregate is split only if its input is known to give the same rows twice.

**Test.** `a_latest_value_and_a_count_are_of_the_same_random_sample`. Its statement gave 4 rows of 10 on da5d092.

**Cost.** Such an aggregate reads raw rows if it is joined to a subquery with a limit, a grouping or a window that has not been run ahead.
