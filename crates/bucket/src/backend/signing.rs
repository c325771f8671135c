//! Lets a node whose clock is wrong talk to S3.
//!
//! A store refuses any request signed more than 15 minutes from its own time, and a board boots in
//! 1970. Every reply, even that refusal, states the store's time; from then on, requests that
//! `object_store` signed with the machine's clock are signed again with the store's. Only
//! [the store's own replies](super::replies) are asked the time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use chrono::{DateTime, TimeDelta, Utc};
use object_store::ClientOptions;
use object_store::aws::AwsCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use super::exchange::Client;
use super::replies::{Asked, Failure, StatedTime};
use crate::store_clock::{StoreClock, machine_time};

const TOLERATED_SKEW: TimeDelta = TimeDelta::minutes(2);
/// A store that accepts a request has a clock this near to ours.
const ACCEPTED_SKEW: TimeDelta = TimeDelta::minutes(17);

#[derive(Debug, Clone)]
pub(super) struct StoreTimeClient {
    pub(super) client: Client,
    pub(super) clock: StoreClock,
    pub(super) credentials: AwsCredentialProvider,
    pub(super) region: String,
    /// Whether a reply has said what time it is.
    pub(super) was_told: Arc<AtomicBool>,
}

impl HttpConnector for StoreTimeClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

impl StoreTimeClient {
    async fn sign_again(&self, request: &mut HttpRequest) -> Result<(), Failure> {
        let headers = request.headers_mut();
        let Some(body_hash) = headers.remove("x-amz-content-sha256") else { return Ok(()) };
        for stale in ["authorization", "x-amz-date", "x-amz-security-token"] {
            headers.remove(stale);
        }

        let key = self.credentials.get_credential().await?;
        let identity =
            Credentials::new(&key.key_id, &key.secret_key, key.token.clone(), None, "env").into();
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let params = SigningParams::builder()
            .identity(&identity)
            .region(&self.region)
            .name("s3")
            .time(self.clock.now().into())
            .settings(settings)
            .build()?;

        let headers = request.headers().iter();
        let signable = SignableRequest::new(
            request.method().as_str(),
            request.uri().to_string(),
            headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?))),
            SignableBody::Precomputed(body_hash.to_str()?.to_owned()),
        )?;
        let (signature, _) = sign(signable, &params.into())?.into_parts();
        signature.apply_to_request_http1x(request);
        Ok(())
    }
}

#[async_trait]
impl HttpService for StoreTimeClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let clock = &self.clock;
        if (machine_time() - clock.now()).abs() > TOLERATED_SKEW {
            let signed = self.sign_again(&mut request).await;
            signed.map_err(|e| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(e)))?;
        }
        let (sent, asked) = (clock.env().now(), Asked::of(&request));
        let headers = request.headers().clone();
        let reply = self.client.send(request, &asked).await?;
        let (reply, time) = asked.check(&headers, reply).await?;
        let was_told = &self.was_told;
        // A Date that the store's acceptance of the request contradicts is a gateway's. The first
        // is believed all the same, for the sake of stores that accept any time.
        let is_credible = |date: DateTime<Utc>| {
            (date - clock.now()).abs() <= ACCEPTED_SKEW || !was_told.load(Ordering::Relaxed)
        };
        let stated = match time {
            StatedTime::Corrected(time) => time,
            StatedTime::Dated(date) if is_credible(date) => date,
            _ => return Ok(reply),
        };
        clock.observe(sent, stated);
        was_told.store(true, Ordering::Relaxed);
        Ok(reply)
    }
}
