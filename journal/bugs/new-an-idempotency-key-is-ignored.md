# `Idempotency-Key` is ignored on statements and on lines

**Status:** fixed

**How it showed.** An independent check sent an `INSERT` without a `query_id`, and lines without timestamps, twice each with the same `Idempotency-Key`. The rows were stored twice.

**Cause.** Only `/v1/tables/{name}/rows` read the header.

**Fix.** On `/v1/sql` it is the `query_id` of a statement that has none. On `/api/v2/write` it makes a table's lines count once if any of them lacks a timestamp. Other lines under the same key
are stored and not refused, since agents drop a batch that is refused. Lines with timestamps count once by their text, as before. So the key is not needed from Telegraf, and is not
heeded: that sends the same headers with every batch.

**Test.** `values.EveryDoor.test_an_idempotency_key_is_heeded_by_statements_and_by_lines_without_times` in `crates/apiary/tests/clients`.

**Cost.** A client that sends one key with different statements now gets 409, and an empty key 400. Earlier releases still ignore the header.

**Review.** An independent review read the change and ran its test, and found nothing.
