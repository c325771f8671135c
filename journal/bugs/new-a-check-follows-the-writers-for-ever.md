# A check or a repair never ends beside steady writers on a slow link

**Status:** fixed

**How it showed.** An independent check ran both commands with 0.2 to 0.6 s added to each request, while a table got a few versions a second. Neither had ended after 240 s.

**Cause.** They read the ledger until a whole round of reads found nothing new.

**Fix.** They stop at the first empty slot that no witness speaks against. It was read after the command began, or after the repair had raised the floor, so every earlier write is before it.

**Test.** `a_check_ends_though_each_of_its_round_trips_finds_a_new_version` in `crates/table/tests/ledger/check.rs`.

**Cost.** None. They still begin again if the collector passes all that they have read, so a `history` must be longer than it takes to read.

**Review.** An independent review read the fix. A repair's last reading begins after the floor is raised, so it still has every acknowledged write. The slow link was not tried again.
