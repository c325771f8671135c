# One client's long queries keep another's from its turn

**Status:** not reached

**How it showed.** In the black-box scenario `queues/a_crowd`, three long queries of one client ran on a node of 512 MiB. A second client's query, a second's work on an idle machine, got 429 after waiting a minute. Light queries were answered.

**Cause.** Clients take turns for grants of memory as those fall free. But a query keeps its grant until it ends, and there is no limit on that. A read token is enough, and a `DELETE` needs a grant too.

**Fix.** None. A query that has sent no rows could be started again, when its client holds several grants and another has long waited for one. That would throw its work away.

**Test.** `a_client_whose_queries_hold_every_grant_makes_way_for_another` in `crates/query/src/runtime/tests.rs` is expected to fail.

**Meanwhile.** Ask another node, or cancel the long queries.
