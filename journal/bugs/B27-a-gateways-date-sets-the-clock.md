# B27: a gateway's error sets the node's clock, so lines are stored under 1970

**Status:** fixed

**How it showed.** A router answered 502 with a Date in 1970. A line without a time was then stored under 1970.

**Cause.** The clock was set by the Date of any reply.

**Fix.** Only the store's own replies are asked the time. Since a gateway may put its own Date on those too, a Date is ignored if the store could not have accepted our signature at that time. When the store refuses a signature for its time, its `ServerTime` is preferred.

**Test.** `only_the_store_sets_the_clock` in `crates/bucket/src/backend/s3.rs`.

**Cost.** A gateway that replaces Date can still move a node's clock by about a quarter of an hour. If the clock of a store that accepts any signature leaps further than that, a node follows it only after a restart.

**Review.** An independent review started a node behind a gateway that dates every reply 2036. The store's `ServerTime` had put its clock right before it served.
