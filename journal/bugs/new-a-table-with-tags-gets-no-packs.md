# A table that has taken line protocol gets no packs

**Status:** fixed

**How it showed.** Packing failed each time with "cannot pack summaries ... Unable to get field named _apiary_nanos".

**Cause.** The files of a table with tags have a hidden column of nanoseconds, which their summaries treat like any other. The plan of a pack looked
for the summaries' columns among the visible ones only.

**Fix.** It looks among the stored columns.

**Test.** `a_table_with_tags_gets_packs_and_answers_from_them` in `crates/query/tests/engine/summaries/packs.rs`. It also packs files from before
the table had tags together with later ones.
