# B23: a comment is run, digits are rounded, a checksum is ignored, bytes are stored as text, a read-only connection deletes

**Status:** fixed

This covers five of B23's seven parts. The resent INSERT..SELECT and the old time column belong to the ledger.

**How it showed.** `/*! OR x > 0 */` was part of a DELETE. `16777217i` and `1234567890123456.78` in lines were rounded. A Parquet page with a flipped bit was stored. `'\x00ff'` became six bytes. `default_transaction_read_only=on` at start-up was ignored.

**Cause.** sqlparser's generic dialect reads such comments as MySQL does. Numbers in lines went through a double. Parquet's reader tests checksums only under a feature. Arrow casts text to its own bytes. Unknown settings at start-up were passed over.

**Fix.** The grammar has no such comments, and the command line and the Postgres listener cut scripts with that grammar. A number in a line is read from its digits, unless they only spell out a short double, and an integer that a float column would round is refused. `rows/page_checksums.rs` tests every page that has a checksum, by HTTP and in `apiary load`. The cast from text to bytes is Postgres's. The setting is honoured, and any value but a spelling of "off" is on.

**Test.** `values.EveryDoor`, `values.Commands` and `values.Postgres` in `tests/clients`, and `stories/a_value_is_stored_as_it_was_sent.slt`.

**Cost.** A Parquet file is read once more. Lines that were rounded are refused, as is text with a stray backslash that is cast to bytes. `BEGIN READ WRITE` does not lift the guard; `SET` does.

**Review.** An independent review sent 45 Parquet files by pyarrow, Polars and DuckDB, in every codec and page version, and all were taken. Of 600 files with one byte changed, none got any answer but 200 or 400. The files of pyarrow and Polars are now a test.
