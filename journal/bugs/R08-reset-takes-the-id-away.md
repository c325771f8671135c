# R8: `SET apiary.query_id; INSERT; RESET` drops the id, so a resend doubles the rows

**Status:** fixed. Found by an independent test of writes.

**Cause.** The statements of one message are one transaction, and it was committed under whatever id was set at its end.

**Fix.** The held writes remember the id under which the first of them was made (`Writes::make_under`), until a rollback undoes that statement.
A block whose writes had none still takes the id that is set at its `COMMIT`, as before. That id then ends: an independent test of the fix found that the next transaction made its writes under it, and was taken for a resend. Outside a block, an id that is set after a write is left for the next one.

A write or a `COMMIT` under a second id in one transaction is refused with 0A000. A commit records one key for each table. Committing the first write apart would
break the promise that a message is one transaction, and passing over either id is the bug itself.

**Tests.** `sessions.Ids` in the clients suite.

**Cost.** A message that has several writes, each under its own id, needs a `COMMIT` between them.
