# B34: `t FOR VERSION AS OF 1` and `t old VERSION AS OF 1` read the present

**Status:** fixed

**How it showed.** A restore put no row back, and doubled those that were left.

**Cause.** The clause was folded into whatever word came before it, which then became an alias.

**Fix.** `FOR` is now a part of the clause. After parsing, every folded word must be the name of a table, or the statement is refused (`sql/past.rs`).

**Test.** `stories/looking_back.slt`.

**Cost.** The clause after an alias is refused.

**Review.** An independent review kept the refusal: neither Postgres nor DuckDB has this clause, and the error says where to put it.
