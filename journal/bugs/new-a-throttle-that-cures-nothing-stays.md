# A throttle that cures nothing stays on

**Status:** fixed, unless over half of all requests are refused

**How it showed.** A store that said `SlowDown` to three requests in ten, however few were sent, took the 95th percentile of a look-up from 0.73 s to 6.9.

**Cause.** A node lowered its rate until one in five was refused, which never came.

**Fix.** All nodes lift their limits together, and put them back only if more are then refused. [The journal](../a-store-that-says-slow-down.md#a-store-that-says-it-at-random) has the figures.

**Test.** `a_store_that_says_slow_down_at_random_holds_no_read_back_for_long`, in `crates/bucket/tests/pacing.rs`.
