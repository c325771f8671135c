# R23: drivers read infinity as NaN or throw, and SQLAlchemy cannot list schemas

**Status:** fixed. Found by independent tests of clients. This is the part of R23 that concerns drivers.

**Causes.** arrow-pg writes `inf`, a sign before a year, no era, a difference of times in hours alone, and times in arrays without quotes, which JDBC cannot read.
An `ESCAPE` was understood only after a pattern that was written out, and SQLAlchemy writes `$1 || '%'`.

**Fix.** `columns/texts.rs` writes dates, times, intervals, infinities and arrays of them. Any other pattern goes through the function `with_backslashes`.

**Tests.** `drivers.Values`, which compares the text with a real Postgres's, and a claim in `verdicts/text.txt`.
