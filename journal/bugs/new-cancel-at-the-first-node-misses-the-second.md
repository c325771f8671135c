# A cancel at the first node leaves the query running on the second

**Status:** open, with no test in the project yet

**Promise.** `docs/http.md`: `DELETE /v1/queries/{id}` works on any node, and whoever is waiting for the query then gets 409 `cancelled`.

**Steps.** Three nodes have `--spread never`. Hold the reads of the table's files by nodes 0 and 1, so that a query lasts.

1. Send a query with the id `q` to node 0, and hang up after 5 s.
2. Send it again to node 1, and wait there.
3. After 6 s, send `DELETE /v1/queries/q` to node 0. It answers `cancelled`.
4. After 4 s more, let the reads go. The client gets 200 with its rows, and node 1 says `succeeded`.

A cancel at node 1 or 2 gives the client 409. One at any node is also missed during node 1's first 2 s, while it leaves the query to node 0.

**Cause.** `local_progress` in `swarm/src/jobs/local.rs` ends only the node's own attempt if it has one, and does not read the note that names a later one. df81f39b passes a cancel on only to earlier attempts.

**Since.** 85effb34 does the same. It is minor, since the answer is right.
