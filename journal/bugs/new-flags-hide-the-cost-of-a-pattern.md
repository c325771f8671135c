# The flags of a pattern hide its cost

**Status:** fixed

**How it showed.** With a read token, `regexp_like(s, '(?:[ab] {90}) {90}c', 'x')` on 16 MB kept a thread after a hang-up. So did a whole pattern in the place of the flags, as `':[ab]*a[ab]{9000}'`.

**Cause.** The cost was worked out from the pattern alone. DataFusion puts the flags into it unread, and `x` changes what a repetition repeats.

**Fix.** The cost is that of the pattern as it is compiled (`dialect/limits/cost.rs`).

**Test.** `the_flags_of_a_pattern_count_towards_its_cost` in `crates/apiary/tests/hostile.rs`.

**Cost.** Such calls are refused, as they are without flags.

**Review.** An independent review put ordinary calls with constant, NULL, varying and wrong flags to this and to `4776504`, and got the same.
