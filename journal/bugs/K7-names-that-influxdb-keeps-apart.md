# K7: names that InfluxDB keeps apart share a column or a row

**Status:** fixed

**How it showed.** The fields `mW` and `MW` shared a column, the rows of `soil.temp` and `soil_temp` could not be told apart, and equal lines for two buckets left one row.

**Cause.** Names were mended and folded, and `bucket` was ignored. With lines written by key, each of those would have overwritten the other.

**Fix.** A table's definition records which key has which column, and its first bucket and spelling (`table/src/line_names.rs`). An alteration that disagrees with that record is refused by the ledger, so racing nodes agree.
Another spelling of a key gets a numbered column. A second bucket or spelling adds `_bucket` or `_measurement`, which count as tags ([why](../lines-are-points.md)).

Tables of format 1 have no such record. In one that lines made, a column's name is taken as its first spelling.

**Tests.** `line_protocol.Names`, and the races for a spelling and a bucket in `line_protocol.Races`.

**Cost.** A sender that varies the case of a key now fills two columns. An existing table is altered once, by its first line after the upgrade.

**Review.** An independent review found that after an upgrade, lines of a second bucket or spelling doubled the older rows, whose NULL was taken for the first bucket. A table now records the latest time that it had before its first names.
Up to that time the bucket and the spelling are left out of key hashes, so a line finds an older row, and the row is rewritten as that line's point. Leaving them out at all times would have made new lines read data whenever two buckets have the same series.
A table with an older row far in the future does pay that. The special case for exact resends from format 1 is gone, since this rule covers them.
The test is `a_line_of_a_second_bucket_or_spelling_matches_an_older_row_and_keeps_it` in `upgrades/lines.rs`.

One half cannot be cured. Format 1 stored nothing that says whose a row is, so a line can overwrite an older reading of another bucket that has the same tags and time. The manual says so.
