# R13: a setting that is asked for on connecting is ignored

**Status:** fixed. Found by an independent test of clients: with `-c default_transaction_isolation=serializable` an update was lost. An unknown zone was taken for UTC.

**Cause.** `Settings::at_startup` dropped every error, and cut `options` at an escaped space.

**Fix.** It refuses the connection wherever `SET` would refuse. The exception is `client_encoding`, which psql sends unasked, and of which the client is told.
So that harmless options still connect, `SET` now also takes any `search_path` that has `public`, `read uncommitted`, and some that change no answer, such as `work_mem`.

**Test.** `sessions.Settings`.

**Cost.** A client that names a setting which Apiary lacks must leave it out.
