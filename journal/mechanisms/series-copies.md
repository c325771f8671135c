# Copies by series

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

A data file is in slices of time, each of which has every sensor. A large one also has a *copy*: the same rows in order of series, and packed.
Scans read it in the file's place wherever that is cheaper. There is nothing to create or refresh, and other Delta readers do not see it.

`EXPLAIN` counts its rows as `raw`, and says how many files are read this way:

    ScanExec: table=readings, files=13, partitions=4, columns=[ts, sensor, moisture], series_copies=10

The code is in `crates/table/src/series_copy` and `crates/exec/src/scan/copy`. [The journal](../series-copies.md) has the reasons and the measurements.

## Which files have one

Compaction, `DELETE` and `UPDATE` write a copy of each sorted file of 262,144 rows or more, if the table has `series`. It is `summaries/<t>/<the file's name>.series`,
and the tag `apiary.seriesCopy` names it in the commit that adds the file. It is checked, backed up, repaired and collected as [summaries](../../docs/internals/summaries.md) are, so deleted rows
leave it when they leave the file's history. Upkeep writes older files again to give them one, eight at a time, and also those that a [correction](keys.md#limits) has rewritten.

| there is no copy | if |
| --- | --- |
| of a file | it has over 400,000 series, or under eight rows for each; its series change over four million times, and more often than once in four bytes; one share has over three million rows or 16 MiB, as with a handful of series; or the copy would be larger than the file by over a byte a row |
| of a column | it has strings of over 256 bytes, over 16 MiB of different strings, or a decimal of over 63 bits. A scan that needs such a column reads the file |

The farm's copies take 10.0 bytes a row beside the files' 15.4, and 5.8 of those are one unrounded reading. The time and three rounded readings take 2.5, against 5.0 in Parquet.

## Layout

Rows are in order of the hash of one series column, which is the one with the most values in the file: `sensor`, for `series = 'field,sensor'`. The hashes are cut into 32 equal *shares*, and
a share into pages of up to 8,192 rows. Each column is one range of bytes, and so is each share of it. An index at the end, of 14 KB for three million rows, says where each page is and which hashes it has.

| values | stored as |
| --- | --- |
| text, and numbers of which a share has up to 4,096 different ones | keys into a sorted dictionary, in runs or bit-packed |
| other floats | integers, if a power of ten gives every bit back; otherwise their bits |
| times and other integers | their distance from a level, from a line or from the value before, bit-packed |

Each series has a base of its own, so a value takes the bits that its noise needs. Outliers such as -999 are listed apart. Every packed page is decoded and compared before it is uploaded.

## When it is read

| the scan wants | it reads |
| --- | --- |
| named values of the hashed column | the pages of those values, in one round after the index |
| values of the hashed column, each at times of its own, as a [search](summaries.md#searches) finds them | the pages of those that have a time in the file, if they are few |
| up to eight values of the first series column, such as one field; or only one, if the file has slices of a minute | Parquet, where those rows lie together. Tasks read the copy, which is on their cards |
| named values of another series column, such as one metric | that column of the copy, and then only the pages that have them |
| two fifths or more of a file's time | the copy |
| a fortieth or more of the files' time, and over eight million rows, as tasks on nodes with cards | the copies |
| less than that, or the first or last rows in time | Parquet |
| a share of the series, as a [task](../../docs/internals/queries.md) may | that share of the copy. Files without one are read whole and filtered |
| [series order](series-order.md) by the hashed column | the copies, in passes that each have a share of the series and hold about 32 MiB. Each pass reads the other files again, so if those are many it reads only Parquet. Tasks count only the passes of one tile |

The choice depends only on the ledger and the query, so all tasks of a job make the same one.

## A copy that is missing or damaged

Each page has a checksum that depends on its file and its place, and the ledger has the index's. The rows of a share follow from their values alone. So a scan that cannot read some shares filters
the same rows out of the data file, and nothing starts again. Its node then computes the copy anew, and uploads it if it has the checksum in the ledger.

In the proof that each row is counted once, each share stands for a fixed, uneven part of its file's rows. It counts only when all of its own have been decoded or ruled out, from either source.

While a copy answers, queries do not read its data file, and so do not notice damage to it. `apiary check` does.
