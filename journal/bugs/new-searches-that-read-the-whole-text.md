# Counting or replacing every match of a pattern can take hours, and cannot be stopped

**Status:** fixed

**How it showed.** `regexp_count(repeat('a', 3000000 + n), '.*b|a')` went on after its client had gone. So did `regexp_replace` with `g`, and a batch of texts of 4 kB.

**Cause.** The cost of these calls was taken to be that of one search. But each search can read to the end of the text before it settles for a short match.

**Fix.** Short rows are sliced by that worst case. The searches of a longer one are first made where they can be cancelled. It is sliced by the time that they took, and refused only if that is 5 s of a processor (`dialect/limits/searches.rs`).

**Test.** `a_pattern_that_reads_the_whole_text_for_each_match_is_stopped_or_refused` and `a_pattern_is_not_compiled_again_for_each_row_that_it_searches` in `crates/apiary/tests/hostile.rs`.

**Cost.** These calls search a text of over some 100 bytes twice. A pattern that comes from a column is still compiled more often for long texts.

**Review.** An independent review compared some 200 statements with the build before, with NULLs, long and multibyte texts and spread queries, and found the same answers. Ordinary patterns in texts of 10 to 20 MB took at most 2 s. Counting every character of 31 MB took 4.7 s on a busy machine, and was once refused by an unoptimised build, so a slow board can meet the 5 s.
But the first fix compiled the pattern again for nearly every row of a few kilobytes: a thousand rows took 110 s instead of 0.4 s. The review mended that.

The first fix also refused sound calls: 10 MB searched for `[\w.]{1,64}@[\w.]{1,64}` got 400 for its billion steps. For that limit a text now counts as 4 MiB at most, and `regexp_replace` with `g` is judged by the matches that it really has.
Test: `an_ordinary_pattern_is_counted_and_replaced_in_a_text_of_ten_megabytes`. A second review found no fault in the keeping of the compiled pattern, but two ways round the limits: [by flags](new-flags-hide-the-cost-of-a-pattern.md), and [by rows that share a text](new-calls-on-rows-that-share-a-long-text.md).
