# R40: the pacer took a slow store for a queue

**Status:** fixed

**Found by** a review of the tests that had been deleted, and by [a trace of late queries](R40-one-failure-is-paid-for-in-every-stage.md#a-run-of-the-history-checker).

**How it showed.** If the store's delay rose from 100 to 180 ms as transfers began, they all but stopped on an idle link.

**Cause.** A board cannot tell that delay from its neighbours' queue, so its window shrank to a quarter. One read at a time was also too few to grow it again soon.

**Fix.** The window for uploads keeps half of its first size, and so does that for tiny reads. Up to four reads measure the delay.
Half for all downloads was tried, and failed `four_more_links_save_over_a_third_of_a_cold_scan`.

| simulated | before | after |
| --- | --- | --- |
| 17 boards upload 5 MB each under that delay | 234 s | 122 s |
| two boards make 640 tiny reads each under it | 30 s | 21 s |
| one board uploads 5 MB on a free link, as the mean of four seeds | 8.7 s | 5.8 s |
| the p99 of writes beside scans and shuffles | 2.9 s | 3.0 s |

No safety argument rests on the pacer, which only delays bulk transfers.

**Tests.** `a_short_upload_does_not_spend_most_of_its_time_gaining_speed` and `boards_keep_a_quarter_of_their_link_under_a_delay_that_begins_with_their_transfers` are back as they were.
`a_small_shuffle_keeps_moving_under_a_delay_that_begins_with_it` is new.

**Cost.** The last row. A shed's paced uploads also make 13,500 GETs where they made 8,100.
