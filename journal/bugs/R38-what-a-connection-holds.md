# R38: savepoints take a node past its memory, and unread answers give others 422

**Status:** fixed. Found by an independent stress test.

**Causes.** The list of zones to put back had its own copy of the savepoints, without their limit. Encoded rows, the rows of a part-read `RETURNING`, and the described columns of prepared statements were counted nowhere,
so a query that failed beside them was blamed for it.

**Fix.** One type, `Savepoints`, serves both lists. `Backlog` declares unread rows to the node, so that such a query gets 429. Beyond an eighth of `--memory`, a `RETURNING` cannot be left part read; and if the node
is short as well, new cursors and long answers get 53000, and a client that takes nothing for 10 s is disconnected. Thirty-two part-read cursors used to shut a full node's door to every query; short answers now pass. A prepared statement keeps 12 bytes for each column, and those are counted.

The pool for requests was no place for answers: a reader's part of it on the smallest node is less than one long row, and writers would have been refused for what readers left.

**Tests.** `sessions.Memory.test_savepoints_of_one_name_do_not_add_up`; `answers_that_nobody_reads_do_not_make_anothers_query_too_large` and `returned_rows_that_nobody_reads_have_only_a_share_of_the_node` in the hostile suite.

**Left.** A part-read cursor is counted as 1 MiB or as its batch, which is an estimate. While clients hold their share, a query that needs nearly all of the node gets 429.
