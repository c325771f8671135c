# R39: one slow write held up those of other tables

**Status:** partly fixed: a slow `DELETE` still holds up its own table, and begins again on each node

**Found by** an independent test of stress, and by reading the manual.

**How it showed.** Beside a `COPY` of 10 KB a second, or an `INSERT ... SELECT` whose worker had stopped, large writes to other tables got no answer.

**Cause.** `Engine::fill` kept its memory for files for as long as its source lasted, and a small node has room for one such write.

**Fix.** Once it has had that memory for 5 s and another write is waiting, it uploads what it has, and queues again with its next rows. That serves `COPY`, `INSERT`, `UPDATE` and `CREATE TABLE AS`.

**Test.** `a_write_whose_rows_come_slowly_holds_up_no_other`.

**Cost.** Large writes that compete end a file every 5 s, so compaction has more of them to merge.

**Still open, with no attempt yet.** A slow `DELETE` keeps the right of way on its table for up to six hours. A large one is thrown away when its client hangs up, so it never ends if the client goes from node to node. Neither has a test.
