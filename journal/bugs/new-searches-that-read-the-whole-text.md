# Counting or replacing every match of a pattern can take hours, and cannot be stopped

**Status:** fixed

**How it showed.** `regexp_count(repeat('a', 3000000 + n), '.*b|a')` went on after its client had gone. So did `regexp_replace` with `g`, and a batch of texts of 4 kB.

**Cause.** The cost of these calls was taken to be that of one search. But each search can read to the end of the text before it settles for a short match.

**Fix.** Their rows are sliced by that worst case. If one row could cost too much, its searches are first made where they can be cancelled, and it is refused only if they really take 5 s of a processor (`dialect/limits/searches.rs`).

**Test.** `a_pattern_that_reads_the_whole_text_for_each_match_is_stopped_or_refused` in `crates/apiary/tests/hostile.rs`.

**Cost.** These calls search a text of over some 10 kB twice, and compile their pattern more often for texts of a kilobyte or more. Neither was measured.
