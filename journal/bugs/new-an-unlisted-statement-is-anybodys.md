# A statement that is not listed can be read and cancelled by any token

**Status:** fixed

**How it showed.** A token that knew another's `query_id` got that statement's text, and could cancel it, in its first two seconds and after its end.

**Cause.** Only the list of long statements said whose a statement was.

**Fix.** The records that an id has anyway name their token: the job, the note of local work, and the slot of a write. So no request is added. Each cancel is judged at the record that it changes,
since anybody can make a record of their own by sending the id. The mark by which one cancel reaches other nodes holds for one token, unless an admin made it. A failure can quote the text, and is hidden too.

**Rejected.** A space of ids for each token needs no checks, but an `INSERT` that is sent again after its token was replaced would be applied twice, and an admin could not find an id.

**Tests.** `test_a_statement_that_is_not_listed_is_no_other_tokens_to_read_or_cancel` and the one after it, both with local and with spread queries.

**What is left.** Another token still learns the state and the tasks. Whoever sends the very same text under the id joins the job, and loses it if its owner cancels in the first seconds. A record of an earlier release names no token, so only an admin may cancel it.
