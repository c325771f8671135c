# B67: after 40003 a look finds nothing, and the row lands later

**Status:** fixed by [K27](K27-no-way-to-send-a-postgres-write-again.md): with `SET apiary.query_id` a client sends the write again and needs no look. A look after a broken connection can still come first, as in PostgreSQL

**How it showed.** An INSERT was cut short by `statement_timeout`. The look that the manual asks for found nothing, and the row came seconds later.

**Cause.** The error was sent at once, while the commit request was still on its way.

**Fix.** A node keeps track of requests that nobody waits for any more (`commit/abandoned.rs`). 40003 is held back until they are decided or their lease has been fenced, so a look on any node tells the truth. At first that wait ended after 30 s, and a look on another node could then still come too soon. Now it ends early only if a writer of that node meets damage, since nothing but a repair might decide the request. In that case later statements from that client's address wait likewise, and fail with 58030. So they do once the node has seen a connection break during a write (`postgres/unsettled.rs`).

What stays open is a look after a broken connection, on another node or before the node has seen the break. No fix is possible. Let the client's link break while its statement is still on the way, in a proxy or in the socket of a node that is paused. No node knows of the write, so the look finds nothing, and it cannot wait for what may never come. When the statement arrives, the node has just the bytes that it would have had from a client that is still waiting, whose write must be applied. The protocol gives a server no question that only a waiting client could answer, and the write has no key by which the look could bar it. PostgreSQL 18.6 behind such a proxy did the same: the look found no row, and a second later there was one.

Withdrawing a ticket when the break is seen, or announcing each write for readers to wait on, would shorten the gap and leave it open. A client that must allow for it all the same gains nothing, so neither was built.

**Writes that were begun after the break.** That argument covers only the write that is on its way. A node reads 16 KiB ahead, and behind a longer pipeline it saw no hang-up until it had 16 KiB of answers to send. A client was killed in an
`executemany` of 5,000 rows when 33 had landed; 15 s later there were 543, and more to come. A node now sends the answers that it has before it begins a write (`session/run.rs`). That fails if the connection has been reset, and
otherwise makes a closed one be reset, so on a near link one more write is begun at most. Nothing else begins or repeats a write once the break is seen: the statement is dropped, and a request that nobody waits for is put in no ticket.
Only a ticket whose PUT has been sent is sent again. That PUT may have landed, or land later, so the node cannot take it back.

The proof, then, is of two runs. In both a client sends one INSERT, which the network holds back. In the first its own end of the link fails, and it looks on any node; in the second it is still waiting, and somebody else makes the same look.
The nodes get the same bytes in both. The look must be answered, or no query ever could be, and it finds nothing. Then the INSERT arrives, and no hang-up. It must be applied in the second run, so it is in the first.
To ask the client for a sign of life first only moves the doubt to that sign, which can be held back likewise.

**Test.** `the_pipelined_writes_of_a_client_that_has_hung_up_are_not_all_begun`, `values.Postgres.test_after_a_write_is_cut_short_...`, `after_40003_a_look_on_another_node_...` and `a_look_on_a_new_connection_...` in `tests/clients`. The open part had a test that was expected to fail; `after_a_connection_breaks_its_write_is_sent_again_under_its_id` holds the same write back and has replaced it. The paths through a lost lease and through damage have no test.

**Cost.** In the extended protocol each write sends one more packet. A write that is on its way when the store goes away is not answered until the store is back, even if it is cancelled. It also waits for other abandoned writes of that node. Until then, all Postgres clients behind the same address wait too.

**Meanwhile.** After a Postgres connection breaks during a write, wait a minute with the store well before looking. Better, give the write an id.

**Review.** An independent review found that even the same node did not wait after a broken connection, or for another connection of a pool, and added that. A second one held back the commit of an INSERT, a DELETE and a DROP for 45 to 70 s, with and without a time limit, and with the node's lease lost meanwhile, alone and beside another node. Each time 40003 came after the outcome, and the look was right. A node that is told to stop during that wait closes the connection, and the write can land after a look elsewhere: that is the open case.
A third read the wait for 40003 and found nothing more.
A fourth found that the argument does not hold for a paused node, whose socket has the client's hang-up behind the statement. But the node already heeds that: none of 60 such INSERTs was applied, in the simple or the extended protocol, short or of 100 kB.
It does hold for a link that breaks in silence. The test's own case, in which the node sees the break after it has sent the commit, could be cured only by announcing each write first, and having every query on every node bar the announced writes by a commit of its own. A query cannot know whose
client is still there, so reads would write, and could starve writes. That was not built.

Another sent 3,000 pipelined writes to a real node and hung up, three times. One more landed each time after its first look, against 32 to 111 in 1.5 s on `c3ca109`.
