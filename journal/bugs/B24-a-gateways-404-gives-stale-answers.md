# B24: behind a gateway's 404s a node answers from a stale version

**Status:** fixed

**How it showed.** A gateway said "404 page not found", and the node behind it answered without the newest writes.

**Cause.** Any 404 was taken for an empty slot.

**Fix.** Only a 404 whose whole body is S3's `NoSuchKey` is one. The earlier, unlanded work looked for that code anywhere in any reply; `backend/replies.rs` now also wants the status, the whole document, and no sign of a cache.

**Test.** `a_404_that_is_not_about_the_key_is_an_outage` in `crates/apiary/tests/damage`, which was not run without its fix; `no_request_is_taken_to_have_succeeded_on_a_reply_that_is_not_the_stores` in `crates/bucket/src/backend/s3.rs`.

**Cost.** A node asks for one byte where it sent HEAD, since the 404 to a HEAD has no body.

**Review.** An independent review answered every GET of a running node with S3's own `NoSuchKey`, as a portal that is kept on S3 would. The node said 503 to all, and recovered by itself.
