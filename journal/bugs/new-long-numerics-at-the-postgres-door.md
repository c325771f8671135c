# New: asyncpg cannot send a float as a `numeric`, nor read one of over 28 digits

**Status:** fixed

**How it showed.** In an independent review of [B41](B41-differences-that-the-manual-admits.md), `SELECT $1 * 1.8 + 32` with 21.557 from asyncpg got "a parameter cannot be read
as numeric", and so did most floats beside a number with a point. A product of a few constants got "too large to be sent", in binary or in an array.
Both had been answered while such numbers were doubles. For `DECIMAL` columns both faults were older.

**Cause.** Such a parameter is now described as `numeric`, as in Postgres. asyncpg then sends every digit of the float's binary value, some 50, and a decimal holds 38.
Answers were encoded by a library that stops at 28.

**Fix.** A `numeric` that is too long for a decimal, and is exactly a double, stands for that double's shortest text, as a float does in an `INSERT`. If that is too long
as well, or is infinite or NaN, it is a `DOUBLE` (`node/postgres/literal.rs`). Any other long number is still refused, and never rounded.
Decimals are encoded from their text (`node/postgres/numeric.rs`).

**Test.** `test_asyncpg_gives_a_float_to_a_parameter_beside_a_number_with_a_point` and `test_a_decimal_is_sent_with_every_digit`, in `crates/apiary/tests/clients/postgres.py`.

**Cost.** A parameter that becomes a `DOUBLE` so, such as 1e300, gets an error if it changes the type of a column that was described as `numeric`. Write `$1::float8`.

**Review.** An independent review sent and read 400 random decimals of every precision and scale, by asyncpg, and by psycopg in text, in binary and in arrays. None changed.
A number that is exactly a double but too long for a decimal, such as 2 to the power of -50, is taken for that double even if it was sent as a `Decimal`.
