# B79: times become integers in Parquet, an empty query id is shared, and a claim about stolen boards

**Status:** fixed

This covers three of B79's four parts. `to_timestamp(1767225600.123)` belongs to the functions.

**How it showed.** `--output x.parquet` wrote `from_unixtime` as integers. An empty `query_id` joined a stale job. access.md said that the token on a stolen board can destroy nothing.

**Cause.** Parquet has no time in seconds. Only an id's greatest length was checked. The sentence forgot that a board which runs a node holds the bucket's key.

**Fix.** Such times are written in milliseconds. An empty id is refused with 400, and so is an empty `--id` of a load. The page says which boards it means, and what to do for the others.

**Test.** `values.Commands.test_times_in_seconds_...` and `values.EveryDoor.test_an_empty_query_id_is_refused` in `tests/clients`.

**Cost.** A client that sends `""` for no id must leave the field out. The claim was corrected and not made true: every node needs the key, so a stolen node can still destroy the bucket.
