# The arguments of a table function can kill a node, or hold a thread for hours

**Status:** fixed

**How it showed.** With a read token, `SELECT * FROM range(arrow_cast(1, repeat('List(', 2000000)))` overflowed a stack and ended the process.
`range(levenshtein(...))` of two texts of a megabyte went on after its client had gone.

**Cause.** DataFusion works these arguments out while it plans, before any of our rules has seen them. Only there does it compute the name of a type, whose depth was checked only as it was written.

**Fix.** The name of a type must be written out everywhere. Costly calls among the arguments get the same limits as any other (`limit_constant`).

**Test.** `statements_that_are_deep_or_explode_are_refused` and `the_arguments_of_a_table_function_cost_no_more_than_other_calls` in `crates/apiary/tests/hostile.rs`.

**Cost.** A computed name of a type gets 400 in a table function, as it did everywhere else.

**Review.** An independent review gave `range` and `generate_series` ordinary calls and parameters, and `arrow_cast` its type in several spellings. What was answered before still is, alike.
