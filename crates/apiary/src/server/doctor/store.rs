//! The checks of the store, and of this machine's clock against it. They write only what a node's probe does.

use anyhow::Result;
use apiary_bucket::{Bucket, Env, Error as StoreError, Location, PROBES, Slot};
use chrono::{TimeDelta, Utc};
use object_store::aws::AmazonS3Builder;
use object_store::{ObjectStoreExt, RetryConfig};

use super::Report;
use crate::server::Options;
use crate::server::expected::ExpectedBucket;
use crate::server::gate::Exposure;
use crate::settings::{self, SettingsChain, Stage};

/// What `deploy/apiary.env` has until it is filled in.
const UNFILLED_BUCKET: &str = "s3://BUCKET/";
const TOLERATED_SKEW: TimeDelta = TimeDelta::minutes(1);

pub(super) async fn check(node: &Options, exposure: Exposure, report: &mut Report) {
    let is_blank = |name| std::env::var_os(name).is_some_and(|value| value.is_empty());
    if node.bucket.starts_with(UNFILLED_BUCKET) {
        return report.problem("settings", "no bucket has been filled in", "Set APIARY_BUCKET.");
    } else if node.bucket.starts_with("s3:")
        && ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].into_iter().any(is_blank)
    {
        return report.problem(
            "settings",
            "the store's key is empty",
            "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
        );
    }
    match check_bucket(node, exposure, report).await {
        Ok(()) => {}
        Err(settings::Error::Store(error)) => {
            report.problem("store", error.to_string(), advice_on(&error))
        }
        Err(error) => report.problem("bucket", "no node can run on it", error.to_string()),
    }
}

async fn check_bucket(
    node: &Options,
    exposure: Exposure,
    report: &mut Report,
) -> settings::Result<()> {
    let (env, location) = (Env::system(), node.bucket.parse()?);
    if matches!(&location, Location::Directory(path) if !path.join(settings::CHAIN).exists()) {
        report_no_bucket(node, &node.bucket, report);
        return Ok(());
    }
    let bucket = Bucket::open(&node.bucket, env.clone())?;
    let chain = SettingsChain::new(&bucket);
    let found = chain.read().await?;
    let asked = env.now();
    bucket.has(&format!("{}/hint", settings::CHAIN)).await?;
    report.ok(
        "store",
        format!("{} answers in {} ms", bucket.address(), env.since(asked).as_millis()),
    );
    if matches!(location, Location::S3 { .. }) {
        check_clock(&bucket, report);
    }

    if found.next == Slot::FIRST {
        report_no_bucket(node, &bucket.address(), report);
    } else {
        chain.record_format().await?;
        match (&node.bucket_id, bucket.id()) {
            (Some(ExpectedBucket::Id(ours)), Some(theirs)) if *ours != theirs => report.problem(
                "bucket",
                format!("its id is {theirs}, and the node waits for {ours}"),
                "Correct APIARY_BUCKET, or APIARY_BUCKET_ID if the bucket has been restored.",
            ),
            _ if found.settings.stage() != Stage::Current => {
                report.problem("bucket", "it has an older format", "Run `apiary upgrade`.");
            }
            _ if found.settings.two_winners.is_some() => report.problem(
                "bucket",
                "writing has stopped, because the store let two writers win one key",
                "Mend the store, and run `apiary resume`.",
            ),
            (_, id) => {
                report.ok("bucket", format!("its id is {}", id.as_deref().unwrap_or("unknown")))
            }
        }
    }
    if exposure == Exposure::Network && node.no_auth {
        report.warn(
            "access",
            "anybody who reaches the node may do anything",
            "Use tokens instead of APIARY_NO_AUTH.",
        );
    } else if exposure == Exposure::Network && !found.settings.requires_tokens() {
        let finding = "other machines could reach the node, and the bucket has no tokens";
        report.problem("access", finding, "Make one with `apiary token create`.");
    }

    bucket.probe().await?;
    bucket.list(PROBES).await?;
    report.ok(
        "store",
        "it can be written, listed and deleted from, and racing writes have one winner",
    );
    if let Location::S3 { bucket: name, prefix } = &location {
        match keeps_versions(name, prefix, &env).await {
            Ok(false) => report.ok("versioning", "it is off, so what is deleted is gone"),
            Ok(true) => report.problem(
                "versioning",
                "it is on, so the store keeps every deleted row and heartbeat, and charges for them",
                "Suspend the bucket's versioning, and add a lifecycle rule that expires noncurrent versions.",
            ),
            Err(error) => report.warn("versioning", format!("cannot tell: {error:.200}"), "See to it that it is off."),
        }
    }
    Ok(())
}

fn report_no_bucket(node: &Options, place: &str, report: &mut Report) {
    let finding = format!("there is no swarm in {place}");
    let advice = "Correct APIARY_BUCKET or mount its disk. To begin a new swarm there, run `apiary bucket-id --create`.";
    match node.bucket_id {
        Some(_) => report.problem("bucket", finding, advice),
        None => report.warn("bucket", finding, advice),
    }
}

#[expect(clippy::disallowed_methods, reason = "the machine's own clock is what is checked")]
fn check_clock(bucket: &Bucket, report: &mut Report) {
    let (ours, theirs) = (Utc::now(), bucket.store_time());
    if (ours - theirs).abs() <= TOLERATED_SKEW {
        return report.ok("clock", "it agrees with the store's");
    }
    report.warn(
        "clock",
        format!("it says {}, and the store's says {}", ours.format("%F %R"), theirs.format("%F %R UTC")),
        "A node goes by the store's, but certificates and sensors do not. Run `timedatectl set-ntp true`.",
    );
}

/// A store that keeps versions gives each upload a version id. Asking for the setting would need a further right.
async fn keeps_versions(bucket: &str, prefix: &str, env: &Env) -> Result<bool> {
    let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
    let store = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).build()?;
    let key =
        object_store::path::Path::parse(format!("{prefix}/{PROBES}/{:016x}-0", env.random_u64()))?;
    let version = store.put(&key, "doctor".into()).await?.version;
    store.delete(&key).await?;
    Ok(version.is_some_and(|id| !id.is_empty() && id != "null"))
}

fn advice_on(error: &StoreError) -> String {
    let text = error.to_string();
    let says = |signs: &[&str]| signs.iter().any(|sign| text.contains(sign));
    if let Some((_, rest)) = text.split_once("is wrong; expecting") {
        let rest = rest.replace("&#34;", "").replace("&#39;", "").replace("&quot;", "");
        let region =
            rest.split(|c: char| !c.is_ascii_alphanumeric() && c != '-').find(|it| !it.is_empty());
        return format!("The region is wrong. Set AWS_REGION={}", region.unwrap_or_default());
    }
    let advice = match error {
        _ if says(&["PermanentRedirect", "IllegalLocationConstraint", "InvalidRegion"]) => {
            "The region is wrong. Set AWS_REGION to the one that the store's console shows for the bucket."
        }
        StoreError::Denied(_) => {
            "Correct the key, or give it GetObject, PutObject, DeleteObject and ListBucket."
        }
        StoreError::NoSuchBucket(_) => {
            "Correct APIARY_BUCKET and AWS_ENDPOINT_URL, or make the bucket in the store."
        }
        StoreError::Misconfigured(_) => "Correct APIARY_BUCKET and the AWS_ settings.",
        StoreError::NotAtomic(_) => "Use another store, or a newer release of this one.",
        StoreError::Damaged { .. } => "Run `apiary check`.",
        _ if says(&["this machine's clock"]) => "Set the clock: run `timedatectl set-ntp true`.",
        _ if says(&["certificate"]) => {
            "Install ca-certificates, or the certificate of whoever signed the store's."
        }
        _ if says(&["other than the store"]) => {
            "Correct AWS_ENDPOINT_URL, or look for a login page or a spent allowance on the router."
        }
        StoreError::Unavailable(_) => {
            "Check AWS_ENDPOINT_URL, AWS_REGION and this machine's network."
        }
    };
    advice.to_owned()
}
