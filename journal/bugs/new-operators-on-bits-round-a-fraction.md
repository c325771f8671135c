# New: operators on bits round a fraction

**Status:** fixed

**How it showed.** An independent review found that `~x` answered for a float, where Postgres and DuckDB refuse. So did `&`, `|`, `#`, `<<` and `>>`, for a float or a decimal
beside an integer.

**Cause.** If either side is an integer, DataFusion casts the other to that.

**Fix.** A float, or a decimal with places, is refused by name before any cast is added (`workarounds/bits.rs`).

**Test.** `a_fraction_has_no_bits` in `crates/query/tests/engine/ordinary.rs`.

**Cost.** A column of flags that was stored as a `DOUBLE` now needs `CAST(flags AS BIGINT) & 4`.

**Review.** An independent review put 29 kinds of operand before `&`, `|` and `>>`, among them sums, `floor(k)` and casts. Nothing that Postgres and DuckDB agree on was refused or answered otherwise.
