# A board that waits for its processor crawls on an idle link

**Status:** fixed

**How it showed.** On the whole farm, over a third of the scans' last tasks were fetching at 0.4 to 2 MB/s, while links were 15% full. A simulated board that stalls for 200 ms at a time took 30 s for 4 MB.

**Cause.** An answer that arrived during a stall looked late, so the pacer took the stall for a queue. Its window also grew by only a twentieth in a round trip.

**Fix.** The stall is taken off the answer's time, and quick answers lend the window more. [The journal](../a-few-megabytes-on-an-idle-link.md) has the figures.

**Tests.** `a_starved_processor_is_not_taken_for_a_full_queue` and `a_few_megabytes_do_not_crawl_on_an_idle_link`, in `crates/bucket/tests/pacing.rs`.
