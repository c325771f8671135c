//! Posting a notice.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::header::CONTENT_TYPE;
use reqwest::redirect::Policy;

use crate::media;

const TIME_LIMIT: Duration = Duration::from_secs(10);

/// Succeeds once `url` has answered with 2xx. No error repeats the URL, which may hold a secret.
pub(super) async fn post(url: &str, notice: String) -> Result<()> {
    // A redirect would send rows to an address that no administrator has set.
    let client = reqwest::Client::builder()
        .redirect(Policy::none())
        .tls_built_in_root_certs(!url.starts_with("http:"))
        .user_agent("apiary")
        .no_proxy()
        .timeout(TIME_LIMIT);
    let request = client.build()?.post(url).header(CONTENT_TYPE, media::JSON).body(notice);
    let reply = request.send().await.map_err(reqwest::Error::without_url);
    let status = reply.context("its webhook cannot be reached")?.status();
    ensure!(status.is_success(), "its webhook answered {status}");
    Ok(())
}
