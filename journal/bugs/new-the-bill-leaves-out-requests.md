# A young node's bill left out many of its requests

**Status:** fixed

**How it showed.** In the check of P41, the bill projected some 55 to 60% of the GETs and PUTs that the proxy had counted. The metrics were exact.

**Cause.** Since 674a16c, a node under three days old was billed by its quietest fifth, so that the burst of starting is not taken for a month's work. That also left out real work.

**Fix.** A node's month is again thirty times its last day, or its whole life if that is shorter, with every request in it. That is what was promised. The bill says `provisional` for the first day.

**Test.** `leases::bill::the_bill_counts_every_request_of_the_last_day_and_no_earlier_one` compares the bill with the store's own count. It replaces `a_first_load_is_paid_for_once`, which pinned the rule that broke the promise.
The scenario `queues/the_metrics` of `blackbox/` first showed it, and now finds the bill within 2%.

**Cost.** A first load is taken for the usual traffic until a day has passed, so the first day's figure can be far too high.

**Review.** An independent review read the fix and the two changed tests, and found nothing. The test that was replaced asked for the opposite of P41, and its successor holds the bill to within 5% of the store's count.
The other expects thirty times a day's bytes, without the first load, within the same margin as before.
