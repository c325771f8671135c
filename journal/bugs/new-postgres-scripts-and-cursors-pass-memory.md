# Long scripts and unread cursors at the Postgres door take a node past its memory

**Status:** fixed

**How it showed.** With a read token, on a node of 256 MiB: eight scripts of 262,000 one-word statements took it to 422 MiB, and 845 cursors with 28,000 rows each took it to 326 MiB.

**Cause.** A script was cut into tokens, which take up to two hundred times its text, before any memory was set aside. The rows of a query that has ended are no longer counted, and a cursor keeps them.

**Fix.** All that a session computes can be refused memory by the allocator, as writing rows already could. A node that is short of memory begins no query at this door while 32 cursors are left part read.

**Test.** `long_scripts_at_the_postgres_door_are_split_within_memory` and `cursors_that_nobody_reads_stay_within_memory` in `crates/apiary/tests/hostile.rs`.

**Cost.** Both get an error of class 53. Whoever leaves so many cursors open can thus keep other queries from this door, but no write.

**Review.** An independent review ran scripts that fail midway, a rollback and an `INSERT` of 20,000 rows with psql, and forty part-read cursors each with psycopg2 and asyncpg, on a node of 256 MiB that was not full. All behaved as before.
