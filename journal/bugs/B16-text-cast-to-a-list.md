# B16: `'{a,b}'::text[]` is a list of one

**Status:** fixed

**How it showed.** `DELETE ... WHERE sensor <> ALL('{a,b}'::text[])` deleted a and b too, and `unnest($1::text[])` inserted `{a,b}`.

**Cause.** Arrow casts any value to a list by making it the only item.

**Fix.** The cast from text reads Postgres's syntax, with the reader that list parameters use too. `x = ANY('{1,2}')` reads its text likewise.

**Test.** `stories/a_value_is_stored_as_it_was_sent.slt`, and `values.Postgres` in `tests/clients`.

**Cost.** Text that is not a list of one dimension in that syntax is refused, DuckDB's `'[a,b]'` among it. So is a parameter with an empty item that has no quotes, as in Postgres.

**Review.** An independent review tried empty lists, NULLs, quotes and `ANY` against Postgres and DuckDB, and found no wrong answer.
