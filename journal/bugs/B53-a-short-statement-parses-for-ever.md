# B53: a statement of 200 bytes is parsed for ever

**Status:** fixed

**How it showed.** `SELECT case-case-...-c`, forty deep, kept a query thread for good. One copy for each thread, and the node answered no more SQL while `/healthz` said 200.
So did forty `WITH` queries that each make `struct(a, a)` of the last.

**Cause.** The parser tries one reading after another, and the only defence was a list of the keywords at which it was known to. The second statement doubles a type forty times while it is planned.

**Fix.** Parsing has a budget of the thread's own processor time, and is unwound from the dialect's hooks when that is spent (`dialect/limits/parsing.rs`). The list of keywords is gone.
Questions about `pg_catalog` are parsed by a library that has no such hook, so each is first parsed under the budget in the same dialect (`sql/rehearsal.rs`).
Types are measured as each relation is planned.

**Test.** `statements_that_are_deep_or_explode_are_refused` in `crates/apiary/tests/hostile.rs`, and `test_a_question_about_postgres_cannot_be_parsed_for_ever` in `tests/clients/access.py`.

**Cost.** A hostile statement takes a second of one thread before it is refused. Questions about `pg_catalog` are parsed twice. Types of over 2,048 parts are refused.
More than ten nested `CAST(` are now accepted. Planning and optimising have no such budget: they are bounded by the sizes that `dialect/limits/expansion.rs` checks beforehand.
