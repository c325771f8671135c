# B36: a cut answer looks whole over HTTP/1.0

**Status:** fixed

**How it showed.** When its node was killed or stopped, an answer of 4,000,000 rows ended cleanly after 32,768. Behind a proxy, `apiary sql` wrote 483,328 of them and exited with 0.

**Cause.** In HTTP/1.0 an ordinary close ends an answer, and the node reset a connection only when the query failed. Arrow's readers take a stream without its end marker for whole.

**Fix.** A connection is set to end in a reset from its start, and that is lifted only once it has ended well. `apiary sql` and the Python client require the end marker, and otherwise ask the next node.

**Test.** `values.CutAnswers` and `values.Commands.test_an_answer_without_its_end_is_asked_for_again` in `tests/clients`.

**Cost.** Idle connections of a node that is killed are reset too. CSV has no end marker, so a proxy that turns a reset into a clean end can still hide a cut from other clients.
