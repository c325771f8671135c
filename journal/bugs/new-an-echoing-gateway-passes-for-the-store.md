# A gateway that sends a request's headers back can have an upload count as stored

**Status:** fixed

**How it showed.** An independent review answered one PUT of a data file with 200, a web server's ETag and the `x-amz-` headers that every request has. The write was acknowledged, the file was nowhere, and a new node got 500 for the table.

**Cause.** The fix for B10 took any `x-amz-` header for a sign of the store.

**Fix.** A header that the request itself had is no such sign.

**Test.** `no_request_is_taken_to_have_succeeded_on_a_reply_that_is_not_the_stores` in `crates/bucket/src/backend/s3.rs` has such a reply. The case above was run before the fix and after it.

**Cost.** A copy of each request's headers.
