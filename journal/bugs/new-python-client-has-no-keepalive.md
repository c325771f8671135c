# New: the Python client can wait for ever on a connection that its node has forgotten

**Status:** fixed

**How it showed.** From reading. A node that loses its power and is back within the client's time-out answers `/livez`, but will never answer the old connection. The socket had no keepalive, which was confirmed; the hang itself was not reproduced, since loopback always sends a reset.

**Cause.** Only the node's health was asked for, on a new connection.

**Fix.** The client turns TCP keepalive on, at its `timeout`, and takes the kernel's giving up for a failure. The command line sets its own interval likewise.

**Test.** `values.Package.test_a_connection_that_waits_for_an_answer_is_probed` in `tests/clients`.

**Cost.** A probe every ten seconds of silence.
