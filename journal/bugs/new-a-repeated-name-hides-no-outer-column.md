# New: a column whose name was a repeat is taken for one of the outer query

**Status:** fixed

**How it showed.** In an independent review of [columns of one name](new-columns-of-one-name-are-refused.md), before any release had them. In
`SELECT (SELECT g FROM (SELECT v AS g, k AS g FROM u) z(c)) FROM t`, `g` was `t.g`. Without an outer query, there was "no field named g".

**Cause.** The second `g` goes by another name while the statement is planned. It kept that name after `z(c)` had renamed the first.

**Fix.** The columns that such a list does not reach have their own names back, unless those still repeat (`dialect/workarounds/name_clashes/outputs.rs`).

**Test.** `a_repeated_name_can_be_used_once_the_first_column_has_another` in `tests/engine/ordinary.rs`.

**Cost.** None.

**Review.** An independent review tried five more forms, with three repeats and with joins, and found nothing.
