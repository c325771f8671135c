# A check or a repair never ends beside steady writers on a slow link

**Status:** fixed

**How it showed.** An independent check ran both commands with 0.2 to 0.6 s added to each request, while a table got a few versions a second. Neither had ended after 240 s.

**Cause.** They read the ledger until a whole round of reads found nothing new.

**Fix.** They stop at the first empty slot that no witness speaks against. It was read after the command began, or after the repair had raised the floor, so every earlier write is before it.

**Test.** `a_check_ends_though_each_of_its_round_trips_finds_a_new_version` in `crates/table/tests/ledger/check.rs`.

**A second cause.** With a `history` of 5 s and 0.3 s added to each request, `apiary check` still never ended (`rescue/a_slow_check_passes_a_sound_bucket_that_is_in_use`). The collector deleted the floor's checkpoint before the
listings and the chain of floors had been read, and the check then began again with those. To learn whether a missing file was still needed, it read the ledger as a node does, which also begins again whenever the floor rises.

A replay that is overtaken now keeps its survey, and begins again at once from the new floor, asking for the checkpoint and the next versions together. Only a clean replay is accepted that way: if it meets damage, the table is surveyed anew.
A repair reads in the same way, and until it has raised the floor it does not take for lost what the table has let go of meanwhile. The tests are `a_check_that_takes_longer_than_the_history_ends_and_names_just_the_damage` and the one after it.

**Cost.** Versions that are collected while a check runs are not looked at, and nor are the checkpoints and files that came and went meanwhile. A command that is overtaken 100 times in a row fails, and asks for a longer history.

**Review.** An independent review read the first fix. A repair's last reading begins after the floor is raised, so it still has every acknowledged write. The slow link was not tried again.

Another ran simulated repairs beside a writer and a `history` of 5 s, on a sound table, one with a flipped bit and one with a lost file. With round trips of 0.15 to 0.5 s, those whose results it read lost and doubled nothing else.
A lost file took up to 335 s. At 0.8 s that repair had not ended after 20 minutes: it was overtaken every 23 s, so the error that asks for a longer history would take about 40 minutes to come.
A repair that has taken half the history now asks the collector, by a hint, to leave the floor where it is. That alone was not enough: it also read each file that no version names, and copied each that it set aside, in round trips of its own. It now does both side by side.
The test is `a_repair_of_a_lost_file_ends_though_a_few_round_trips_outlast_the_history`. The collector makes one more GET before it raises a floor, and a dry run may write that hint.
