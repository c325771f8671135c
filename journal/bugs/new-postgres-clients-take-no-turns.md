# Postgres clients take no turns

**Status:** fixed

**How it showed.** From reading. In every queue all Postgres clients counted as one, and as the node's own work at that. So one of them could keep all the others waiting, against P62.

**Cause.** The door left the account of a request at its default.

**Fix.** A statement, or a question about `pg_catalog`, takes its turns with those from the same address.

**Test.** `postgres_clients_take_turns_by_their_address` in `crates/apiary/tests/hostile.rs`.

**Cost.** None.
