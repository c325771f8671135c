# `0b100` is a zero

**Status:** fixed

**Who found it.** An independent test of the clients.

**How it showed.** `SELECT status & 0b100` gave 0, in a column called `b100`. Postgres 16 gives the bit.

**Cause.** The tokenizer ends a number at a letter, and the parser takes the rest for an alias.

**Fix.** A zero that touches `b`, `o` or `X` is respelled as the number in that radix (`workarounds/tokens.rs`), and wrong digits are refused. Other letters are still an alias, as in DuckDB.

**Test.** The example in that file's header, which the tests run.

**Cost.** None.
