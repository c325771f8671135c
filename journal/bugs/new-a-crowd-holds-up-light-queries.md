# A crowd of heavy queries holds up a light one

**Status:** not reached

**How it showed.** Forty heavy queries were sent to one node at once. Light queries beside them took a median of 0.05 s, but the longest took 7 s in one run and 10 s in another, both on a busy machine. The limit is 1 s.

**Cause.** Every statement starts in one of 32 places, and a heavy one keeps its place until it has run for 3 s or more. A light query from the same client waits behind all that came before it. The machine's load is not needed to explain that.

**Fix.** None. More places would only move the limit. A query would have to give up its place as soon as another waits, and what those places bound, in memory, would have to be bounded otherwise.

**Test.** `queries::a_crowd_of_heavy_queries_holds_up_no_light_one`, which is expected to fail.

**Cost.** None.

**Meanwhile.** Send no node more than about thirty heavy queries within a few seconds. No answer is wrong.
