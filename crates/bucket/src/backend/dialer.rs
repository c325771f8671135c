//! Opening a connection to the store: TCP, any proxy, TLS and HTTP/1.1, by the settings of `object_store`'s own client.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use http::uri::Scheme;
use http::{HeaderValue, Uri};
use hyper::client::conn::http1;
use hyper::rt::{Read, Write};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use object_store::client::ClientConfigKey;
use tower_service::Service;

use super::addresses::FewAddresses;
use super::exchange::HttpSocket;
use super::replies::Failure;
use super::s3::{blame_clock, chain};
use super::tls;
use crate::connections::{Dial, Socket};
use crate::{Env, Error};

/// A connection whose other end has gone is noticed in about a minute, or half that if it is sending.
const PROBE_EVERY: Duration = Duration::from_secs(15);
const PROBES: u32 = 3;
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Dialer {
    env: Env,
    tcp: HttpConnector<FewAddresses>,
    tls: Arc<tls::ClientConfig>,
    proxies: Matcher,
    allows_http: bool,
    limit: Duration,
    user_agent: HeaderValue,
    /// A URL of the store. Only `object_store` knows how the settings make it, so it is learnt from the first request.
    pub(super) store: OnceLock<Uri>,
}

trait Stream: Read + Write + Send + Unpin {}
impl<T: Read + Write + Send + Unpin> Stream for T {}

impl Dialer {
    pub(super) fn new(
        env: Env,
        setting: impl Fn(ClientConfigKey) -> Option<String>,
    ) -> Result<Dialer, Failure> {
        use ClientConfigKey as Key;
        let is_on = |key| {
            let words = ["1", "true", "on", "yes", "y"];
            setting(key).is_some_and(|it| words.contains(&&*it.to_lowercase()))
        };
        let limit = setting(Key::ConnectTimeout).map(|it| humantime::parse_duration(&it));
        let limit = limit.transpose()?.unwrap_or(Duration::MAX);
        let mut tcp = HttpConnector::new_with_resolver(FewAddresses::new(env.clone()));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(limit));
        tcp.set_keepalive(Some(PROBE_EVERY));
        tcp.set_keepalive_interval(Some(PROBE_EVERY));
        tcp.set_keepalive_retries(Some(PROBES));
        #[cfg(target_os = "linux")]
        tcp.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT));
        let proxies = match setting(Key::ProxyUrl) {
            Some(url) => {
                let excluded = setting(Key::ProxyExcludes).unwrap_or_default();
                Matcher::builder().all(url).no(excluded).build_strict()?
            }
            None => Matcher::from_env(),
        };
        let also_trusted = setting(Key::ProxyUrl).and(setting(Key::ProxyCaCertificate));
        Ok(Dialer {
            env,
            tcp,
            tls: Arc::new(tls::config(also_trusted, is_on(Key::AllowInvalidCertificates))?),
            proxies,
            allows_http: is_on(Key::AllowHttp),
            limit,
            user_agent: setting(Key::UserAgent).as_deref().unwrap_or("apiary").parse()?,
            store: OnceLock::new(),
        })
    }

    /// Connects to the server of `url`.
    pub(super) async fn connect(&self, url: &Uri) -> crate::Result<HttpSocket> {
        let failure = match self.env.timeout(self.limit, self.shake_hands(url)).await {
            Some(Ok(socket)) => return Ok(socket),
            Some(Err(failure)) => chain(&*failure),
            None => "timed out".into(),
        };
        let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
        let host = url.host().unwrap_or_default();
        Err(Error::Unavailable(blame_clock(format!("cannot connect to {host}{port}: {failure}"))))
    }

    async fn shake_hands(&self, url: &Uri) -> Result<HttpSocket, Failure> {
        let is_plain = url.scheme() == Some(&Scheme::HTTP);
        if is_plain && !self.allows_http {
            return Err("an http:// endpoint needs AWS_ALLOW_HTTP=true".into());
        }
        let mut direct = HttpsConnector::from((self.tcp.clone(), self.tls.clone()));
        let proxy = self.proxies.intercept(url);
        let stream: Box<dyn Stream> = match &proxy {
            None => Box::new(direct.call(url.clone()).await?),
            Some(proxy) if is_plain => Box::new(direct.call(proxy.uri().clone()).await?),
            Some(proxy) => {
                let tunnel = Tunnel::new(proxy.uri().clone(), direct);
                let tunnel =
                    proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
                Box::new(HttpsConnector::from((tunnel, self.tls.clone())).call(url.clone()).await?)
            }
        };
        let (sender, connection) = http1::handshake(stream).await?;
        self.env.spawn(connection).detach();
        let (proxy, user_agent) = (proxy.filter(|_| is_plain), self.user_agent.clone());
        Ok(HttpSocket { sender, proxy, user_agent })
    }
}

#[async_trait]
impl Dial for Arc<Dialer> {
    async fn dial(&self) -> crate::Result<Box<dyn Socket>> {
        let store = self.store.get().expect("the pool is used only after the first request");
        Ok(Box::new(self.connect(store).await?))
    }
}
