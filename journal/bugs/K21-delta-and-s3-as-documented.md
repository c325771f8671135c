# K21: five departures from Delta's protocol and S3's documents

**Status:** fixed, except that `vacuumProtocolCheck` was tried and left out

| how it showed | fix |
| --- | --- |
| Spark and delta-rs missed rows of NaN in `v > 1e300`. Parquet's bounds leave NaN out, and engines skip row groups by them. | A chunk with a NaN states no bounds and has no page index. Stored files keep theirs until they are rewritten. |
| Checkpoints had no tombstones. | The state keeps those of the table's history, up to 1,000 or the number of live files. |
| delta-rs's `cleanup_metadata()` deleted 201 objects of a log. | The properties `delta.enableExpiredLogCleanup` and `delta.logRetentionDuration`. |
| An older `VACUUM` ignores writer features. | `delta.deletedFileRetentionDuration` is a century, so a `VACUUM` with its defaults finds nothing old enough. |
| A listing in no order gave a backup 1,007 of 3,000 ids, since it resumed after each page's greatest key. | Continuation tokens. A bounded listing stops early only after 32 keys in order. |

**Why not `vacuumProtocolCheck`.** It must be a reader feature too. A table of two rows was given it:

| | delta-rs 1.8.0, `QueryBuilder` | its `to_pyarrow_table()` | Polars 2.2.0 |
| --- | --- | --- | --- |
| as a reader and writer feature | reads | refuses | refuses |
| as a writer feature only | refuses | refuses | refuses |

That would trade readers that work today for a guard against a command that the manual forbids. A `VACUUM` of an old engine with its safety check turned off can still do harm.

**Why tombstones are limited.** By arithmetic, a table that commits five files a second removes 432,000 a day: some 50 MB in every node's memory, and 5 MB in a checkpoint that is written every 20 s on a link of 0.11 MB/s.
Their only use is to hold a `VACUUM` back, which the property above does too.

**Test.** `other_engines_find_nan_and_tombstones_and_their_housekeeping_deletes_nothing` uses delta-rs and DuckDB. Spark 4.0.1 and Polars were run once, and found the rows of NaN too. `a_listing_in_no_order_has_every_key_once`.
The two tests in `parquet_writer.rs` that compared our bounds with the `parquet` crate's now require none beside a NaN.

**Cost.** A scan for NaN of each page of floats. About 115 kB of memory for a table's 1,000 tombstones.
