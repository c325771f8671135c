# No node sweeps after the store's clock is put right

**Status:** fixed

**Found by** an independent test of wrong clocks.

**How it showed.** The store's clock was 14 minutes ahead for one sweep. No other came, so heartbeats, jobs and ids piled up.

**Cause.** The next sweep was due by the date of the last, which now lay ahead.

**Fix.** It is due when that date is far from the store's time in either direction. Any node may sweep at any time, and what a sweep deletes has not changed.
What was written while the clock was ahead may stay until its date has passed.

**Test.** `sweeps_go_on_after_the_stores_clock_has_been_put_right`.

**Cost.** None.
