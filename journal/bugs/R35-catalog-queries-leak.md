# R35: each query of `pg_catalog` leaks 5 MiB

**Status:** fixed. Found by an independent stress test: the 91st `SELECT version()` ended the worker, and with it another client's export.

**Cause.** `setup_pg_catalog` was called for each statement. It decodes the library's tables, and its schema holds the list of catalogs in which it is registered, so nothing was freed.

**Fix.** It is called once for the process, on a session of its own (`pg_catalog/library.rs`). A statement's session borrows the schema and the functions, and nothing refers back to it.
Merely breaking the cycle would have left 5 MiB uncounted for each such query that runs at once.

**Test.** `sessions.Memory.test_questions_about_the_catalog_leave_nothing_behind`.

**Cost.** A worker that has answered one such query keeps those 5 MiB.
