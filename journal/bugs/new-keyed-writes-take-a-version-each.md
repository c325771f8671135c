# Keyed writes of many series take a version each

**Status:** fixed

**How it showed.** Of 250,000 keyed rows a second, under half got through, and nothing was merged.

**Cause.** Key ranges counted against the committer's budget for uploads, which grows only with inline rows.

**Fix.** They have a budget of their own. See [writes at a hundred times the rate](../writes-at-a-hundred-times-the-rate.md).

**Test.** `writes_share_versions_however_many_spans_their_keys_take` in `crates/table/tests/ledger/keyed_load.rs`.
