# A cancel at the first node left the query running on the second

**Status:** fixed

**Found by** an independent test of an earlier fix.

**Promise.** `docs/http.md`: `DELETE /v1/queries/{id}` works on any node, and whoever is waiting for the query then gets 409 `cancelled`.

**How it showed.** A client hung up on a query that is not spread, and waited for its id at a second node. A cancel at the first node answered `cancelled`, and the client got its rows.
A cancel at any node was also missed during the second node's first 2 s, while it left the query to the first.

**Cause.** A node that had an attempt of its own did not read the id's note, and the note names only one attempt. A node that waited for an earlier attempt had no attempt to cancel.

**Fix.** Every node reads the note, and reports an attempt of its own only if that is running or is the later. A cancel also marks the note, which every attempt watches, so it reaches any number of them.
A node that waits for an earlier attempt looks at the mark before and after that wait.

**A regression on the way.** At first that node counted as having an attempt while it waited. An independent test found that a hang-up just then had every node show the id as `cancelled`, though the first client was answered.
That was taken back, and a node that has answered an id says so whoever hangs up elsewhere: `a_second_clients_hang_up_hides_no_answer_at_the_node_that_gave_it`.

**Tests.** `a_cancel_at_any_node_reaches_all_local_work_with_its_id_and_none_that_comes_later`, which failed without the fix, and `a_cancel_at_the_first_node_of_such_a_query_reaches_the_second` on real nodes.

**Cost.** Work with an id that lasts makes two GETs a second, and not one. Following it at its own node takes one more, and a cancel two more PUTs.

**What is left.** The note is a hint. If the id is sent yet again within a second of the cancel, the new note can replace the mark before an earlier attempt has seen it.
Other nodes also still go by the latest attempt, so they say `cancelled` if its client hung up after it had begun: `a_second_clients_hang_up_hides_no_answer_at_other_nodes` is expected to fail.
Having the first attempt write its note again would mend that, but could wipe out the mark of a real cancel.

## Two clients that share an id

A lead said that they can get their answers out of order. By reading, that happens in two ways, and neither breaks a promise.
If both wait, each runs the query on versions from after its own sending, and the slower may end last: their requests overlap, so either order is right.
If the first has hung up, the second may get its answer, of the versions at the id's first sending. No node can tell that from one client that sends its id again, and `docs/http.md` says that this is what an id means.
