# New: the Python client takes `WITH ... INSERT` for a query

**Status:** fixed

**How it showed.** In an independent review, just after that form was [first answered](new-ordinary-sql-that-is-refused.md); no release had the fault.
A committed `WITH ... INSERT` whose answer was lost raised `Refused` when the next address gave 404, so its caller would have taken it that nothing was applied.
By the code, it could also be sent again under a new id after a failure.

**Cause.** The client knows a query by its first word, and `WITH` was one of those.

**Fix.** A statement that begins with `WITH` is a write if it has the word `INSERT` anywhere (`python/apiary/_client.py`).

**Test.** `values.Package.test_an_insert_that_begins_with_a_query_is_a_write_too` in `tests/clients`. It failed without the fix.

**Cost.** A query that begins with `WITH` and has that word in a text, a name or a comment is retried as a write is: always under the same id.

**Review.** An independent review tried the pattern on ten statements. Mixed case, comments and line breaks hid no `INSERT`. The five writes that it takes for queries, such as `WITH ... DELETE` and `EXPLAIN ANALYZE INSERT`, were all refused by a node, and changed nothing.
