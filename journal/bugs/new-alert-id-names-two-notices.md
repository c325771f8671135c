# New: after a restore, one id names two notices

**Status:** fixed

**How it showed.** In an independent test of the operator's tools, a notice from a restored bucket had the id of another that the original had delivered.

**Cause.** The id was the definition's and the state's revision, which a restore or a repair takes back.

**Fix.** It is drawn at random. The notice is committed before it is posted, so repeats still share it.

**Test.** `a_restored_alert_posts_nothing_until_it_is_replaced_and_then_uses_no_old_id`. The finder's script needs `--post-alerts` now, as its comment foresees.

**Cost.** None.
