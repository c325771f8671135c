//! A bucket on an S3-compatible store, through `object_store` with its own retries turned off.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ClientConfigKey;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, PutMode, PutOptions, RetryConfig};

use super::dialer::Dialer;
use super::exchange::{Client, Reserved};
use super::replies::{Foreign, element};
use super::signing::StoreTimeClient;
use super::{Backend, Condition, Download, Listed, Object, Page, Span, Written};
use crate::connections::{Line, Pool};
use crate::pacing::Upload;
use crate::store_clock::{StoreClock, machine_time};
use crate::{Error, Result};

#[derive(Debug)]
pub(crate) struct S3 {
    store: AmazonS3,
    client: Client,
    /// What every key has before it in the store. It is empty, or ends with a slash.
    prefix: String,
    /// Directory buckets refuse to list from a given key.
    is_directory_bucket: bool,
    address: String,
}

impl S3 {
    /// Takes the endpoint and the credentials from the `AWS_*` variables, or from those that have
    /// `variable_prefix` before such a name, if there are any.
    pub(crate) fn open(
        bucket: &str,
        prefix: &str,
        variable_prefix: &str,
        clock: StoreClock,
    ) -> Result<S3> {
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            let name = name.to_str()?.strip_prefix(variable_prefix)?;
            let key = name.starts_with("AWS_").then(|| name.to_lowercase().parse().ok())??;
            Some((key, value.into_string().ok()?))
        });
        let own = variables.fold(None, |builder: Option<AmazonS3Builder>, (key, value)| {
            Some(builder.unwrap_or_default().with_config(key, value))
        });
        S3::open_with(own.unwrap_or_else(AmazonS3Builder::from_env), bucket, prefix, clock)
    }

    fn open_with(
        builder: AmazonS3Builder,
        bucket: &str,
        prefix: &str,
        clock: StoreClock,
    ) -> Result<S3> {
        let misconfigured = |error: object_store::Error| Error::Misconfigured(error.to_string());
        let address = format!("s3://{bucket}/{prefix} at {}", endpoint(&builder));
        let builder = builder
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        refuse_plain_http_unless_allowed(&builder)?;

        let credentials = builder
            .clone()
            .with_retry(RetryConfig { retry_timeout: Duration::from_secs(5), ..Default::default() })
            .build()
            .map_err(misconfigured)?
            .credentials()
            .clone();
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region);
        let (env, setting) =
            (clock.env(), |key| builder.get_config_value(&AmazonS3ConfigKey::Client(key)));
        let dialer = Dialer::new(env.clone(), setting);
        let client =
            Client::new(env.clone(), dialer.map_err(|it| Error::Misconfigured(it.to_string()))?);
        let connector = StoreTimeClient {
            client: client.clone(),
            clock,
            credentials: credentials.clone(),
            region: region.unwrap_or_else(|| "us-east-1".into()),
            was_told: Default::default(),
        };
        let builder = builder.with_credentials(credentials).with_http_connector(connector);
        let store = builder.build().map_err(misconfigured)?;
        let prefix = path(prefix)?.parts().map(|part| format!("{}/", part.as_ref())).collect();
        Ok(S3 { store, client, prefix, is_directory_bucket: bucket.ends_with("--x-s3"), address })
    }

    fn path(&self, key: &str) -> Result<Path> {
        path(&format!("{}{}", self.prefix, path(key)?))
    }
}

/// Which store `builder` leads to, without any user name or password in its URL.
fn endpoint(builder: &AmazonS3Builder) -> String {
    let setting = |key| builder.get_config_value(&key);
    let Some(url) = setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint))
    else {
        let region = setting(AmazonS3ConfigKey::Region);
        return format!("Amazon S3 in {}", region.as_deref().unwrap_or("us-east-1"));
    };
    match (url.split_once("://"), url.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, host))) => format!("{scheme}://{host}"),
        (None, Some((_, host))) => host.to_owned(),
        (_, None) => url,
    }
}

/// The HTTP client would refuse each request with an error that looks like an outage.
fn refuse_plain_http_unless_allowed(builder: &AmazonS3Builder) -> Result<()> {
    let setting = |key| builder.get_config_value(&key).unwrap_or_default().to_lowercase();
    let allowed = setting(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
    if setting(AmazonS3ConfigKey::Endpoint).starts_with("http://") && allowed == "false" {
        return Err(Error::Misconfigured("an http:// endpoint needs AWS_ALLOW_HTTP=true".into()));
    }
    Ok(())
}

#[async_trait]
impl Backend for S3 {
    fn address(&self) -> String {
        self.address.clone()
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        line: Option<Line>,
    ) -> Result<Option<Download>> {
        // S3 has no way to ask for no bytes. HEAD would do, but its 404 has no body to say why.
        let wants_no_bytes = range.as_ref().is_some_and(Range::is_empty);
        let range = if wants_no_bytes { Some(0..1) } else { range };
        let options = GetOptions::new().with_range(range.clone());
        let options = options.with_extensions(Reserved::extensions(line));
        let answer = match self.store.get_opts(&self.path(key)?, options).await {
            Ok(answer) => answer,
            // Any other 404 may be from a gateway, or about the bucket or the access key.
            Err(error) if says(&error, "NoSuchKey") => return Ok(None),
            // If not even its first byte is there, the object is empty, and can be asked for whole.
            Err(error) if range.is_some() && says(&error, "InvalidRange") => {
                let is_empty = range.is_some_and(|range| range.start == 0);
                return self.get(key, (!is_empty).then_some(0..0), None).await;
            }
            Err(error) => return Err(classify(error)),
        };
        let (size_bytes, last_modified) = (answer.meta.size, answer.meta.last_modified);
        if wants_no_bytes {
            // A connection can be used again only once its answer has been read.
            answer.bytes().await.map_err(classify)?;
            return Ok(Some(Object { bytes: Bytes::new(), size_bytes, last_modified }.into()));
        }
        let body = answer.into_stream().map_err(classify);
        Ok(Some(Download { size_bytes, last_modified, body: body.boxed() }))
    }

    async fn put(
        &self,
        key: &str,
        upload: Upload,
        condition: Condition,
        line: Option<Line>,
    ) -> Result<Written> {
        let mode = match condition {
            Condition::Always => PutMode::Overwrite,
            Condition::IfAbsent => PutMode::Create,
        };
        let mut options = PutOptions { extensions: Reserved::extensions(line), ..mode.into() };
        options.extensions.insert(upload.clone());
        match self.store.put_opts(&self.path(key)?, upload.bytes.into(), options).await {
            Ok(_) => Ok(Written::Yes),
            Err(error) if chain(&error).contains(&Foreign::CommitResult.to_string()) => {
                Ok(Written::Unproven)
            }
            Err(object_store::Error::AlreadyExists { .. }) => Ok(Written::Refused),
            Err(error) if chain(&error).contains("429 Too Many Requests") => Ok(Written::KeyBusy),
            Err(error) if says(&error, "NotImplemented") => Err(Error::NotAtomic(chain(&error))),
            Err(error) => Err(classify(error)),
        }
    }

    async fn list(&self, span: &Span, line: Option<Line>) -> Result<Page> {
        let in_store = |key: &str| format!("{}{key}", self.prefix);
        let has_offset = span.token.is_none() && !self.is_directory_bucket;
        let options = PaginatedListOptions {
            offset: span.after.as_deref().filter(|_| has_offset).map(in_store),
            page_token: span.token.clone(),
            extensions: Reserved::extensions(line),
            ..PaginatedListOptions::default()
        };
        let prefix = Some(in_store(&span.prefix())).filter(|it| !it.is_empty());
        let page = self.store.list_paginated(prefix.as_deref(), options).await.map_err(classify)?;
        let lines = page.result.objects.into_iter().filter_map(|object| {
            let key = object.location.as_ref().strip_prefix(&self.prefix)?.to_owned();
            Some(Listed { key, size_bytes: object.size, last_modified: object.last_modified })
        });
        Ok(Page { lines: lines.collect(), next_token: page.page_token.filter(|it| !it.is_empty()) })
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>>>()?;
        let deleted = self.store.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        deleted.try_for_each(|_| async { Ok(()) }).await.map_err(classify)
    }

    fn connections(&self) -> Option<&Arc<Pool>> {
        self.client.has_sent().then_some(&self.client.pool)
    }

    fn keep_connections(&self, count: usize) {
        self.client.pool.keep(count);
    }
}

fn path(key: &str) -> Result<Path> {
    Path::parse(key).map_err(|error| Error::Misconfigured(error.to_string()))
}

fn classify(error: object_store::Error) -> Error {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    match &error {
        _ if says(&error, "NoSuchBucket") => Error::NoSuchBucket(chain(&error)),
        // The reply has corrected our clock, so the next attempt is signed with the right time.
        _ if says(&error, "RequestTimeTooSkewed") => Error::Unavailable(chain(&error)),
        // versitygw answers 404 to an access key that it does not know.
        _ if says(&error, "XAdminUserNotFound") => Error::Denied(chain(&error)),
        _ if says(&error, "ExpiredToken") || says(&error, "InvalidToken") => {
            Error::Denied(chain(&error))
        }
        // S3 redirects without saying where to, or else refuses the region that the request was signed for.
        _ if error.to_string().contains("redirect without LOCATION")
            || says(&error, "AuthorizationHeaderMalformed")
            || says(&error, "IllegalLocationConstraintException") =>
        {
            Error::Misconfigured(format!("it is not in AWS_REGION: {}", chain(&error)))
        }
        PermissionDenied { .. } | Unauthenticated { .. } => Error::Denied(chain(&error)),
        _ => Error::Unavailable(blame_clock(chain(&error))),
    }
}

/// A certificate is checked by this machine's clock, before the store can tell us the time.
pub(super) fn blame_clock(message: String) -> String {
    if !["certificate not valid yet", "certificate expired"].iter().any(|it| message.contains(it)) {
        return message;
    }
    let now = machine_time().format("%F %R UTC");
    format!("its certificate is out of date by this machine's clock, which says {now}: {message}")
}

/// Whether the store answered with this S3 error code, which `object_store` exposes only as text.
fn says(error: &object_store::Error, code: &str) -> bool {
    error.to_string().contains(&format!("<Code>{code}</Code>"))
}

/// The error with its root cause, which for a network failure is the only telling part.
pub(super) fn chain(error: &(dyn std::error::Error + 'static)) -> String {
    let message = error.to_string();
    // Of the store's own XML, the rest is request ids and signatures.
    let element = |name| element(&message, name);
    if let (Some(code), Some((request, _))) = (element("Code"), message.split_once("<?xml")) {
        return format!("{request}{code}: {}", element("Message").unwrap_or_default());
    }
    match std::iter::successors(error.source(), |cause| cause.source()).last() {
        Some(root) if !message.contains(&root.to_string()) => format!("{message}: {root}"),
        _ => message,
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::Barrier;

    use futures::future::try_join_all;

    use super::*;
    use crate::Env;

    const BURST: usize = 40;

    const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

    fn reply(status: &str, body: &str) -> String {
        format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    }

    /// Gives `reply` to each request, once a whole burst of them is waiting.
    fn serve(mut connection: &TcpStream, burst: &Barrier, reply: &str) {
        let lines = BufReader::new(connection).lines().map_while(|line| line.ok());
        for _end_of_request in lines.filter(String::is_empty) {
            burst.wait();
            connection.write_all(reply.as_bytes()).unwrap();
        }
    }

    fn open(listener: &TcpListener) -> S3 {
        open_by(listener, StoreClock::new(Env::system(), machine_time()))
    }

    fn open_by(listener: &TcpListener, clock: StoreClock) -> S3 {
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("key")
            .with_secret_access_key("secret");
        S3::open_with(builder, "bucket", "", clock).unwrap()
    }

    /// Whether a store that gives `reply` is taken to have the key, or else what the error is.
    async fn has_key(reply: String, range: Option<Range<u64>>) -> Result<bool> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = open(&listener);
        std::thread::spawn(move || serve(&listener.accept().unwrap().0, &Barrier::new(1), &reply));
        store.get("key", range, None).await.map(|found| found.is_some())
    }

    #[tokio::test]
    async fn only_the_stores_own_no_such_key_is_an_empty_slot() {
        for range in [None, Some(0..0), Some(5..9)] {
            let is_empty = has_key(reply("404 Not Found", NO_SUCH_KEY), range.clone()).await;
            assert_eq!(is_empty, Ok(false));
            for strange in [
                reply("404 Not Found", ""),
                reply("404 Not Found", "404 page not found"),
                reply("404 Not Found", "<Error><Code>NoSuchBucket</Code></Error>"),
                reply("404 Not Found", "<Error><Code>XAdminUserNotFound</Code></Error>"),
                reply("200 OK", "<html>Welcome to the farm's wifi</html>"),
            ] {
                let error = has_key(strange.clone(), range.clone()).await.expect_err(&strange);
                assert!(!error.is_damage(), "{error}");
            }
        }
    }

    const MD5_OF_NOTHING: &str = "etag: \"d41d8cd98f00b204e9800998ecf8427e\"";
    const MODIFIED: &str = "last-modified: Fri, 01 Jan 2027 00:00:00 GMT";
    const MARK: &str = "x-amz-request-id: 1";
    const WEB_SERVERS_TAG: &str = "etag: \"65f1a2b3-39\"";
    const IN_1970: &str = "date: Thu, 01 Jan 1970 00:01:00 GMT";
    const PAGE: &str = "<html><body>Your data allowance has run out.</body></html>";

    fn reply_with(status: &str, headers: &[&str], body: &str) -> String {
        let head = [&[status, "connection: close"], headers].concat();
        reply(&head.join("\r\n"), body)
    }

    /// A store that gives `replies` in turn, one to each connection, and the clock that it sets.
    fn scripted(replies: Vec<String>) -> (S3, StoreClock) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let clock = StoreClock::new(Env::system(), machine_time());
        let store = open_by(&listener, clock.clone());
        std::thread::spawn(move || {
            for reply in replies {
                let (connection, _) = listener.accept().unwrap();
                std::thread::spawn(move || serve(&connection, &Barrier::new(1), &reply));
            }
        });
        (store, clock)
    }

    /// Whether a read, a write, a claim, a listing and a deletion are each taken to have succeeded.
    async fn successes(replies: &[String]) -> [bool; 5] {
        let store = || scripted(replies.to_vec()).0;
        let span = Span { folder: "folder".into(), after: None, before: None, token: None };
        [
            store().get("key", None, None).await.is_ok(),
            store().put("key", Bytes::new().into(), Condition::Always, None).await
                == Ok(Written::Yes),
            store().put("key", Bytes::new().into(), Condition::IfAbsent, None).await
                == Ok(Written::Yes),
            store().list(&span, None).await.is_ok(),
            store().delete(&["key".into()]).await.is_ok(),
        ]
    }

    #[tokio::test]
    async fn no_request_is_taken_to_have_succeeded_on_a_reply_that_is_not_the_stores() {
        let html = "content-type: text/html";
        for foreign in [
            reply_with("200 OK", &[html, WEB_SERVERS_TAG, MODIFIED], PAGE),
            reply_with("200 OK", &[WEB_SERVERS_TAG, MODIFIED], PAGE),
            reply_with("200 OK", &[WEB_SERVERS_TAG, MODIFIED], ""),
            // A gateway may send the request's own headers back.
            reply_with("200 OK", &["x-amz-date: 20270101T000000Z", WEB_SERVERS_TAG, MODIFIED], ""),
            // A portal may itself be kept on S3.
            reply_with("200 OK", &[html, MARK, MD5_OF_NOTHING, MODIFIED], PAGE),
            reply_with("200 OK", &[MARK, MD5_OF_NOTHING, MODIFIED, "age: 60"], ""),
            reply_with("200 OK", &[], "<ListBucketResult><KeyCount>1</KeyCount>"),
            reply_with("204 No Content", &[WEB_SERVERS_TAG], ""),
            reply_with("502 Bad Gateway", &[], NO_SUCH_KEY),
            reply_with("404 Not Found", &[html], &format!("<html>{NO_SUCH_KEY}</html>")),
        ] {
            assert_eq!(successes(std::slice::from_ref(&foreign)).await, [false; 5], "{foreign}");
        }
    }

    #[tokio::test]
    async fn a_redirect_is_not_followed() {
        let stored = reply_with("200 OK", &[MARK, MD5_OF_NOTHING, MODIFIED], "");
        for status in ["301 Moved", "302 Found", "303 See Other", "307 Moved", "308 Moved"] {
            let redirect = reply_with(status, &["location: /portal"], "");
            assert_eq!(successes(&[redirect, stored.clone()]).await, [false; 5], "{status}");
        }
    }

    #[tokio::test]
    async fn a_portals_refusal_is_an_outage_and_not_a_wrong_access_key() {
        for status in ["401 Unauthorized", "403 Forbidden", "511 Log In"] {
            assert!(has_key(reply(status, PAGE), None).await.unwrap_err().is_transient());
        }
        let denied = reply("403 Forbidden", "<Error><Code>AccessDenied</Code></Error>");
        assert!(matches!(has_key(denied, None).await, Err(Error::Denied(_))));
    }

    #[tokio::test]
    async fn a_wrong_region_or_an_expired_token_is_no_outage() {
        let error = async |status, code: &str| {
            let body = format!("<Error><Code>{code}</Code></Error>");
            has_key(reply(status, &body), None).await.unwrap_err()
        };
        let (moved, bad) = ("301 Moved Permanently", "400 Bad Request");
        for (status, code) in [(moved, "PermanentRedirect"), (bad, "AuthorizationHeaderMalformed")]
        {
            assert!(matches!(error(status, code).await, Error::Misconfigured(_)), "{code}");
        }
        assert!(matches!(error(bad, "ExpiredToken").await, Error::Denied(_)));
        assert!(has_key(reply(moved, PAGE), None).await.unwrap_err().is_transient());
    }

    #[tokio::test]
    async fn only_a_store_that_says_so_is_taken_to_get_too_many_requests() {
        for (status, code, expected) in [
            ("503 Service Unavailable", "SlowDown", true),
            ("429 Too Many Requests", "TooManyRequests", true),
            ("503 Service Unavailable", "ServiceUnavailable", false),
            ("500 Internal Server Error", "InternalError", false),
        ] {
            let body = format!("<?xml version=\"1.0\"?><Error><Code>{code}</Code></Error>");
            let error = has_key(reply(status, &body), None).await.unwrap_err();
            assert_eq!(error.asks_to_slow_down(), expected, "{error}");
        }
    }

    #[tokio::test]
    async fn the_opening_of_a_directory_buckets_session_is_believed_if_it_is_the_stores() {
        let is_believed = async |body: &str| {
            let request = http::Request::get("/?session").body(Bytes::new().into()).unwrap();
            let reply = http::Response::new(Bytes::from(body.to_owned()).into());
            super::super::replies::Asked::of(&request).check(request.headers(), reply).await.is_ok()
        };
        assert!(is_believed("<CreateSessionResult><Credentials/></CreateSessionResult>").await);
        assert!(!is_believed(PAGE).await);
    }

    #[tokio::test]
    async fn a_store_is_known_by_either_its_headers_or_its_etags() {
        for signs in [[MD5_OF_NOTHING, "server: cloudflare"], [MARK, "etag: \"encrypted\""]] {
            let object = reply_with("200 OK", &[&signs[..], &[MODIFIED]].concat(), "");
            assert_eq!(successes(&[object]).await, [true, true, true, false, false]);
        }
        let declaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
        let listing = format!("{declaration}<ListBucketResult xmlns=\"s3\"></ListBucketResult>\n");
        let deleted = "<DeleteResult><Deleted><Key>key</Key></Deleted></DeleteResult>";
        assert!(successes(&[reply_with("200 OK", &[], &listing)]).await[3]);
        assert!(successes(&[reply_with("200 OK", &[], deleted)]).await[4]);
    }

    #[tokio::test]
    async fn only_the_store_sets_the_clock() {
        let today = format!("date: {}", machine_time().to_rfc2822());
        let skewed = "<Error><Code>RequestTimeTooSkewed</Code>\
                      <ServerTime>2099-01-01T00:00:00Z</ServerTime></Error>";
        let (store, clock) = scripted(vec![
            reply_with("502 Bad Gateway", &[IN_1970], "Bad Gateway"),
            reply_with("200 OK", &[IN_1970], PAGE),
            reply_with("404 Not Found", &[MARK, &today], NO_SUCH_KEY),
            // The store's own replies, from a gateway that puts its Date on them.
            reply_with("404 Not Found", &[MARK, IN_1970], NO_SUCH_KEY),
            reply_with("403 Forbidden", &[MARK, IN_1970], skewed),
        ]);
        for _ in 0..4 {
            store.get("key", None, None).await.ok();
            assert!((clock.now() - machine_time()).abs().num_hours() == 0, "{}", clock.now());
        }
        store.get("key", None, None).await.ok();
        assert_eq!(clock.now().format("%Y").to_string(), "2099");
    }

    async fn connections_left_by_a_burst(allowed: usize) -> usize {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = open(&listener);
        let burst = Arc::new(Barrier::new(BURST));
        let server = std::thread::spawn(move || {
            let threads = listener.incoming().take(BURST).map(|connection| {
                let burst = burst.clone();
                let reply = reply("404 Not Found", NO_SUCH_KEY);
                std::thread::spawn(move || serve(&connection.unwrap(), &burst, &reply))
            });
            threads.collect::<Vec<_>>()
        });

        store.keep_connections(allowed);
        try_join_all((0..BURST).map(|_| store.get("key", None, None))).await.unwrap();
        Env::system().sleep(Duration::from_secs(4)).await;
        server.join().unwrap().iter().filter(|thread| !thread.is_finished()).count()
    }

    /// The head of the first request that a proxy gets for a store at `endpoint`.
    async fn as_a_proxy_sees_it(endpoint: &str) -> String {
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_proxy_url(format!("http://user:word@{}", proxy.local_addr().unwrap()))
            .with_access_key_id("key")
            .with_secret_access_key("secret");
        let clock = StoreClock::new(Env::system(), machine_time());
        let store = S3::open_with(builder, "bucket", "", clock).unwrap();
        let head = std::thread::spawn(move || {
            let lines = BufReader::new(proxy.accept().unwrap().0).lines().map(|it| it.unwrap());
            Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n").to_lowercase()
        });
        assert!(store.get("key", None, None).await.is_err_and(|error| error.is_transient()));
        head.join().unwrap()
    }

    #[tokio::test]
    async fn a_proxy_is_told_where_to_go_and_is_given_its_password() {
        for (endpoint, line) in [
            ("http://127.0.0.1:9", "get http://127.0.0.1:9/bucket/key http/1.1"),
            ("https://127.0.0.1:9", "connect 127.0.0.1:9 http/1.1"),
        ] {
            let head = as_a_proxy_sees_it(endpoint).await;
            assert!(head.starts_with(line), "{head}");
            assert!(head.contains("proxy-authorization: basic dxnlcjp3b3jk"), "{head}");
        }
    }

    #[tokio::test]
    async fn requests_one_after_another_share_a_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (store, missing) = (open(&listener), reply("404 Not Found", NO_SUCH_KEY));
        std::thread::spawn(move || {
            let (only, _) = listener.accept().unwrap();
            drop(listener);
            serve(&only, &Barrier::new(1), &missing);
        });
        for _ in 0..200 {
            assert!(store.get("key", None, None).await.unwrap().is_none());
        }
    }

    #[test]
    fn the_address_leaves_out_a_password_in_the_endpoint() {
        let builder = AmazonS3Builder::new().with_endpoint("https://key:hunter2@store:9000");
        assert_eq!(endpoint(&builder), "https://store:9000");
    }

    #[tokio::test]
    async fn a_burst_leaves_as_many_connections_open_as_are_allowed() {
        let left = tokio::join!(connections_left_by_a_burst(4), connections_left_by_a_burst(400));
        assert_eq!(left, (4, BURST));
    }
}
