# B4: `OVER (w ORDER BY ts)` ignores `w`

**Status:** fixed

**How it showed.** "Keep each sensor's newest reading" kept one row in all.

**Cause.** DataFusion drops the name of a window that another builds on.

**Fix.** `query_syntax/named_windows.rs`, from the work that had not landed, writes every window out in full. We read it and ran the scenario, which
holds.

**Test.** The example that opens that file, which must fail on plain DataFusion, and a new DELETE in `stories/conditions_mean_what_they_say.slt`.

**Cost.** None.
