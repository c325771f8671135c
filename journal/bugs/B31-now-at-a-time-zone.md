# B31: `now() AT TIME ZONE z` is another instant

**Status:** fixed

**How it showed.** "Today so far" missed rows.

**Cause.** `now()`, `timestamptz` and `to_timestamp` carried no zone.

**Fix.** In the work that had not landed, all three are instants (`functions/instants.rs`, `workarounds/microseconds.rs`). We ran both scenarios,
which hold.

**Test.** `crates/query/tests/engine/verdicts/time.txt` and `verdicts/zones.rs`.

**Cost.** None.
