# A file without times is doubled if it is saved again with other values

**Status:** open. 49dae4aa does the same.

**Found by** an independent test of the loader.

**How it shows.** Load `ts,s,v` into a table without a key, in which `ts` is a `BIGINT` or is missing. Change every value, save the file under its name, and load it again. Both versions are stored, without a word.

**Cause.** `Seam::find` looks for a stored row of the same time, and knows a time only by its type. Without one, the file is like the next day's under the same name. Refusing each such file would be certain, but would stop every daily export without times.
