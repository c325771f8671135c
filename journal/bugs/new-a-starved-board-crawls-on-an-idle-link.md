# A board that waits for its processor crawls on an idle link

**Status:** fixed

**How it showed.** On the whole farm, over a third of the scans' last tasks were fetching at 0.4 to 2 MB/s, while links were 15% full. A simulated board that stalls for 200 ms at a time took 30 s for 4 MB.

**Cause.** An answer that arrived during a stall looked late, so the pacer took the stall for a queue.

**Fix.** The stall is taken off the answer's time, and the 4 MB take 3.4 s. [The journal](../a-few-megabytes-on-an-idle-link.md) has the figures.

**Test.** `a_starved_processor_is_not_taken_for_a_full_queue`, in `crates/bucket/tests/pacing.rs`.
