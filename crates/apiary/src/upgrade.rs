//! Raising a bucket's format, so that no node ever serves beside a node of an older one.
//!
//! 1. An entry in the settings raises the format and marks it as being upgraded. An older node reads
//!    that within a heartbeat and exits. A newer node waits.
//! 2. The older nodes are fenced, each once it has had that heartbeat or has missed it.
//! 3. Every table gets a version that no older node can read. That stops one that was paused, which
//!    takes a new lease on waking, just before it reads the settings.
//! 4. A last entry removes the mark, and the waiting nodes serve.
//!
//! Every step can be repeated, by any number of processes at once. Whoever is at work writes the mark
//! again every few seconds, and a waiting node takes over if that stops.

use std::time::Duration;

use anyhow::{Context, Result};
use apiary_bucket::{Bucket, Moment, Slot};
use apiary_swarm::{Member, MemberConfig, Observer, OlderNodes};
use apiary_table::{TableName, Tables};

use crate::settings::{self, Reading, SettingsChain, Stage};

/// What the roster calls the site of the member that does the fencing.
const SITE: &str = "upgrade";
const RENEW_EVERY: Duration = Duration::from_secs(5);
/// A waiting node takes over after between one and two times this without a new entry.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(10);
/// How many nodes may be waiting. Few of them take over much before the rest.
const CROWD: usize = 1_000;
/// A fence in a damaged table never finishes. Step 3 does not depend on it, and nodes go on trying.
const FENCE_LIMIT: Duration = Duration::from_secs(90);
const LEAVE_LIMIT: Duration = Duration::from_secs(30);

/// What an upgrade did.
pub(crate) struct Outcome {
    /// How many leases it closed, unless some are still open.
    pub(crate) fenced: Option<usize>,
    /// The tables that need a repair.
    pub(crate) damaged: Vec<(TableName, apiary_table::Error)>,
}

/// Takes steps 2 to 4, for a caller that has [claimed](SettingsChain::claim_upgrade) the upgrade.
pub(crate) async fn finish(bucket: &Bucket, settings: &SettingsChain) -> Result<Outcome> {
    let outcome = tokio::select! {
        biased;
        outcome = shut_out_older_nodes(bucket, settings) => outcome?,
        never = keep_claim(settings) => never,
    };
    settings.finish_upgrade().await?;
    Ok(outcome)
}

async fn shut_out_older_nodes(bucket: &Bucket, settings: &SettingsChain) -> Result<Outcome> {
    let env = bucket.env();
    apiary_swarm::raise_settings_floor(bucket, settings.read().await?.slot()).await?;
    let member = Member::join(bucket.clone(), MemberConfig { site: SITE.into(), heartbeat: None });
    let tables = Tables::new(member.clone());
    let fenced = env.timeout(FENCE_LIMIT, member.fence_older_nodes()).await.transpose()?;
    let damaged = tables.raise_format().await.context("cannot raise the format of the tables")?;
    apiary_table::delete_obsolete_objects(bucket).await?;
    env.timeout(LEAVE_LIMIT, member.leave()).await;
    Ok(Outcome { fenced, damaged })
}

async fn keep_claim<Never>(settings: &SettingsChain) -> Never {
    loop {
        settings.env().sleep(RENEW_EVERY).await;
        if let Ok(reading) = settings.read().await
            && reading.settings.stage() == Stage::Upgrading
        {
            settings.claim_upgrade(&reading).await.ok();
        }
    }
}

/// What a node that is starting should do about the bucket's format.
pub(crate) enum Advice {
    Serve,
    /// The node has claimed the upgrade, and is to [`finish`] it.
    Upgrade,
    /// For this reason.
    Wait(String),
}

/// Follows the format of a bucket for a node that is starting.
pub(crate) struct Waiter<'a> {
    bucket: &'a Bucket,
    settings: &'a SettingsChain,
    swarm: Observer,
    /// The last entry of an upgrade that was seen, and when to take over if it is still the last.
    take_over: Option<(Slot, Moment)>,
}

impl<'a> Waiter<'a> {
    pub(crate) fn new(bucket: &'a Bucket, settings: &'a SettingsChain) -> Waiter<'a> {
        Waiter { bucket, settings, swarm: Observer::new(bucket), take_over: None }
    }

    /// Writes nothing unless the upgrade is this node's to claim.
    pub(crate) async fn advise(&mut self, reading: &Reading) -> settings::Result<Advice> {
        let upgrading = || Advice::Wait("the bucket is being upgraded".to_owned());
        match reading.settings.stage() {
            Stage::Current => return Ok(Advice::Serve),
            Stage::Older(format) => {
                let older = self.swarm.older_nodes().await?;
                if older != OlderNodes::default() {
                    return Ok(Advice::Wait(why_not_unasked(format, older)));
                }
            }
            Stage::Upgrading if !self.is_abandoned(reading.slot()) => return Ok(upgrading()),
            Stage::Upgrading => {}
        }
        self.bucket.probe().await?;
        Ok(if self.settings.claim_upgrade(reading).await? { Advice::Upgrade } else { upgrading() })
    }

    fn is_abandoned(&mut self, last: Slot) -> bool {
        let env = self.bucket.env();
        self.take_over.take_if(|(seen, _)| *seen != last);
        let patience = TAKE_OVER_AFTER.mul_f64(1.0 + env.place_among(CROWD));
        let patience = patience + self.bucket.round_trip() * 8;
        self.take_over.get_or_insert((last, env.now() + patience)).1 <= env.now()
    }
}

fn why_not_unasked(format: u64, OlderNodes { alive, expired }: OlderNodes) -> String {
    format!(
        "the bucket has format {format}, and not all of its nodes have left ({alive} alive, \
         {expired} expired); install this program on every machine, then run `apiary upgrade`"
    )
}
