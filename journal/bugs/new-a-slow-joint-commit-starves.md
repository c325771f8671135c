# A commit of several tables never got through if its search for keys took over 15 s

**Status:** fixed

**Found by** a reading of the protocol, and then shown by the test.

**How it showed.** A writer waited for the lead while the second table was searched over a slow link. It had the commit dropped each time, and after 16 attempts the client was told to try again.

**Cause.** Each attempt searched the whole table again, while it held the lead.

**Fix.** The transaction keeps what a search has found, and the next looks only at the files that have come since. `ADD PRIMARY KEY` likewise begins from the files that its statement examined.
More patience would only move the limit, and a dead node must hold nobody up for over 60 s.

**Test.** `a_commit_whose_search_for_keys_outlasts_its_rivals_patience_gets_through`.

**Cost.** None but the memory for the ranges of its keys. The first attempt still holds the lead for 15 s.
