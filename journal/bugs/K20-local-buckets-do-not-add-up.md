# K20: local buckets did not add up

**Status:** fixed

**How it showed.** `interpolated_delta(..., '1 day', ...)` over local days lost an hour when the clocks went back, or got 400. `time_bucket_gapfill('90 minutes', ts, 'America/New_York')` missed a bucket that night.

**Cause.** The `interpolated_` functions took a bucket's end to be its start plus its width in UTC. And `time_bucket` could return to a bucket that had ended: after 01:30 summer time came 01:00 winter time,
which it put with midnight. Gap filling walks back from one start to the one before, and so stepped over the bucket between.

**Fix.** Planning [traces](../session-time-zones.md) a start back to the call that made it, and asks the code of `time_bucket` for both edges. `time_bucket` now gives the latest start that is not after the time, so each bucket is one stretch.
We could have left it and mended only gap filling, but no edges make overlapping buckets add up. Buckets of whole days still go by the date, which matters only where clocks went back across midnight, as in St John's until 2011.

**Tests.** `buckets.rs`: eight widths and eleven other ways to make a bucket, at seven changes of the clocks.

**Cost.** Up to an hour of rows a year moves to the next bucket, for buckets that start within a repeated hour and do not divide it. A start that is read from a table has no call to trace, so the functions also take a bucket's end.
