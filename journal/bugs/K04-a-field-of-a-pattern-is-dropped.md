# K4: a field of a pattern was dropped

**Status:** fixed

**How it showed.** `strptime('2026060307', '%Y%m%d%H')` gave midnight, and `INSERT` stored that.

**Cause.** chrono makes no time of an hour without minutes, and DataFusion then falls back on the date alone. Its whole family of `to_timestamp` functions did so. Our reader of Postgres's patterns
passed over a quarter, a day of the week, and any field that another took precedence over.

**Fix.** One reader serves every function that takes a pattern. chrono still reads each field, missing ones are supplied as DuckDB supplies them, and all that were read must agree.
Where Postgres or DuckDB passes over a field that contradicts the rest, we fail.

Two faults that DataFusion has since fixed went with it: text before 1970 was rounded up to seconds, and `to_char` of a constant used the first row's pattern for all.

**Tests.** The verdicts on `strptime` in `series.txt`, and on `to_timestamp` and `to_date` in `time.txt`.

**Cost.** Text with a wrong day of the week is refused.

**Review.** An independent review found that `to_timestamp` still read `%f` as chrono does, as a count of nanoseconds, so `01.123456` became 1.000123 s. It also took `%y` of 69 for 2069, and refused `+02` for `%z`.
All functions now read those three as `strptime` does. e253b37's manual promised only strftime's patterns. Its `%f` was right for nine digits, which is what `to_char` prints, so `to_timestamp` still takes nine where `strptime` takes DuckDB's six.
The verdicts are those marked `read_as_strptime` in `time.txt`.
