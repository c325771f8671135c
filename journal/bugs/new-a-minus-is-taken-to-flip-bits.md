# New: `-(a & b)` and `a & -a` have wrong values

**Status:** fixed

**How it showed.** By reading DataFusion's simplifier, and trying it on 89e6f08. `-(2 & 1)` of two columns was -1, `a & -a` was 0 wherever `a` could not
be NULL, and `a # a` was 0 where `a` was NULL.

**Cause.** The simplifier applies De Morgan's laws to the minus sign, as if that flipped every bit. It cancels an operand that comes twice in a chain of `#`.

**Fix.** In an expression that has `&`, `|` or `#`, the negation of an integer becomes `0 - x`, and a repeated operand of `#` is hidden in a call
(`dialect/workarounds/bits.rs`). That is done before each pass of the optimiser, and to the condition of a `DELETE`.

**Test.** The statements that open that file, which a test runs with the workaround and without.

**Cost.** None that is known.
