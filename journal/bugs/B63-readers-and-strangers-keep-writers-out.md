# B63: a revoked reader, or a stranger, keeps everybody else out

**Status:** fixed

**How it showed.** The statements that 45 idle Postgres connections had prepared took all the memory for requests, so every write got 429, and revoking their token changed nothing. A revoked token could still `FETCH`.
Without any token, 2,048 idle connections shut a node for two minutes. The names of portals were not counted, and killed a node (part of B55).

**Cause.** Readers and writers drew on one pool of memory and one of connections. A token was checked only when a statement began.

**Fix.** Read tokens have a quarter of the memory for requests, and 224 of the 256 Postgres sessions. The token is checked for every message, and an idle session gives up all that it holds once its node hears of the revocation.
A full node makes room by closing a stranger's connection, or a reader's if readers have more than half, from the address that has most. Names of portals, cursors and settings are counted, and those of savepoints are limited.

**Test.** `a_strangers_idle_connections_keep_nobody_out` in `crates/apiary/tests/access.rs`; `test_a_revoked_token_can_fetch_no_more`,
`test_a_reader_keeps_no_writer_out_and_holds_nothing_once_it_is_revoked` and `test_long_names_are_counted` in `tests/clients/access.py`; `readers_leave_room_for_writers_of_every_size` in `node/memory.rs`.

**Cost.** Readers get 429 sooner. On a full node a newcomer may wait 2 s, and a client that shows no token within 2 s may be cut off. One reader can still keep other readers out until it is revoked.

**Review.** An independent review flooded both doors without a token: unfinished heads, unread pages, wrong tokens and long Postgres greetings. A writer always got in, but [the heads filled a small node](new-a-strangers-heads-fill-a-small-node.md).
