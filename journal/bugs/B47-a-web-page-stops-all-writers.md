# B47: after the carrier is shown a web page, no node can write

**Status:** fixed

**How it showed.** For two seconds the carrier got a web page for every request. Afterwards every write on every node failed until a restart.

**Cause.** Each page was committed as an unreadable ticket, so the lanes moved past their writers. The earlier, unlanded work stopped only pages without a Last-Modified.

**Fix.** Such a page is now an outage (B10). Besides, what does not begin like a ticket is passed on only once a listing shows that its slot is filled.

**Test.** `a_carrier_that_is_shown_pages_for_tickets_moves_no_lane_past_its_writer` in `crates/table/tests/ledger/strangers.rs`, and the tests of B10.

**Cost.** A ticket whose first bytes are damaged is refused only when listings have caught up.
