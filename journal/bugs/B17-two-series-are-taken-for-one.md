# B17: two subqueries that differ only in the arguments of `generate_series` get one answer

**Status:** fixed

**How it showed.** A DELETE by two series of numbers used the first for both.

**Cause.** DataFusion compares scans by name, and gives every call of a table function the same one.

**Fix.** `workarounds/table_calls.rs`, from the work that had not landed, puts the arguments into the name. We read it and ran both scenarios, which
hold.

**Test.** The example that opens that file, which must fail on plain DataFusion, and a new DELETE in `stories/conditions_mean_what_they_say.slt`.

**Cost.** None.
