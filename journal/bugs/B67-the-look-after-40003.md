# B67: after 40003 a look finds nothing, and the row lands later

**Status:** partly fixed

**How it showed.** An INSERT was cut short by `statement_timeout`. The look that the manual asks for found nothing, and the row came seconds later.

**Cause.** The error was sent at once, while the commit request was still on its way.

**Fix.** A node keeps track of requests that nobody waits for any more (`commit/abandoned.rs`). 40003 is held back for up to 30 s, until they are decided or their lease has been fenced. If they still are not, that connection's later statements wait likewise, and fail with 58030.

What stays open is a look after the connection itself has broken. The write has no key, and a new connection, perhaps to another node, cannot know of a request that has not reached the store. That would take fencing every writer before each read.

**Test.** `values.Postgres.test_after_a_write_is_cut_short_...` in `tests/clients`. The open part is `after_a_postgres_connection_breaks_...` in its `main.rs`, which is expected to fail. The path through a lost lease has no test.

**Cost.** A cancelled write can be answered up to 30 s later than its time limit, and also waits for other abandoned writes of that node.

**Meanwhile.** After a Postgres connection breaks during a write, wait a minute with the store well before looking. Better, write by HTTP or the Python package, which have keys.
