# B10: an upload that was redirected to a web page counts as stored

**Status:** fixed

**How it showed.** A portal answered a PUT with 303. The page's 200 was taken for the store's, the write was acknowledged, and its file was nowhere.

**Cause.** The HTTP client followed redirects, and any 200 with an ETag was believed.

**Fix.** No redirect is followed. `backend/replies.rs` checks every reply to every kind of request for signs that the store sent it, and makes an outage of the rest. `docs/damage.md` has the rules.

**Test.** `a_redirect_is_not_followed`, `no_request_is_taken_to_have_succeeded_on_a_reply_that_is_not_the_stores`, `a_portals_refusal_is_an_outage_and_not_a_wrong_access_key` and `a_store_is_known_by_either_its_headers_or_its_etags` in `crates/bucket/src/backend/s3.rs`. Only versitygw was run. The rules for S3, R2 and MinIO rest on their documented replies.

**Cost.** An endpoint that redirects to the store no longer works, nor does a store that sends neither an `x-amz-` header nor MD5 ETags. On a store without those headers, such as R2, each upload is hashed once more. The client speaks only HTTP/1.1, which was the default, and no longer shuffles the store's addresses.

**Review.** An independent review had a proxy answer an upload with 304, with 412 and with the request's own headers. The last [counted as stored](new-an-echoing-gateway-passes-for-the-store.md). Imitations of a store without `x-amz-` headers and of one whose ETags are not MD5s both worked. No store but versitygw was run.
