# Rows expire late if all nodes are restarted just after their write

**Status:** not reached

**How it showed.** In an independent check of 4776504 (`later/a_leap_while_all_nodes_are_off_expires_nothing`), a row with a retention of 15 s was still there 60 s after both nodes had been killed and restarted.

**Cause.** By reading: a file gets its age when it is first compacted, from the version that is then the newest. If the dead nodes stand first in the table's line, that is the version of their fence, 50 s later. Nothing goes early.

**Fix.** None was tried.

**Test.** `rows_expire_soon_though_all_nodes_were_restarted_just_after_their_write` in `crates/upkeep/tests/rewrites/retention.rs` is expected to fail.

**Meanwhile.** The rows go about a minute late. `DELETE` removes them at once.
