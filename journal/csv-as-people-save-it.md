# Reading CSV as people save it

**The problem.** One small file was written again in 72 ways, as spreadsheets and people do. The rows endpoint refused 35, among them semicolons, tabs and a header in capitals.

| option | verdict |
| --- | --- |
| Require an option for everything | Right, but nobody's first load would work. |
| Guess the likeliest form | `01/07/2026` and `1.234` would be stored wrongly and silently. |
| Have `apiary load` convert the file | The endpoint and the console would stay strict, and there would be two readers. |
| **Take only what the file proves, and name the option for the rest** | Chosen. |

The table's columns prove which line is the header and what the delimiter is. One value such as `0,25` or `13/07/2026` proves the decimal mark or the order of dates, and a later value that contradicts it is refused.
A first line that names the columns exactly ends the search, so what loaded before is read as before.

**The result.** 52 variants gave the clean file's rows, and six more gave what their changed values should. Thirteen were refused, such as a row of totals and `(1.5)`; one of those only because the trial's own script split a path.
One was misread: with a space after each comma, the names now matched but the texts kept the space. So a space after every delimiter of the header makes it part of the delimiter.

**The cost.** For 100,000 rows, an unoptimised node on a busy machine took 0.25 to 0.29 s of a processor for a clean file, and 0.36 to 0.41 s with semicolons and decimal commas, since each such number is copied.

**What was left as it was.** A line of commas alone is how an export writes a row of NULLs, so it is skipped only where it could not be one.
A time in the hour that clocks repeat is refused without an option, although SQL takes the later: under a primary key, that would replace a reading.
Telling the two hours apart by the order of the rows would be better, but needs state for each sensor and across batches.

**What failed.** `encoding_rs` 0.8.44 turns on a feature of `simdutf8`, which lies beneath DataFusion and so rebuilt all of it. The lock file has 0.8.35.
