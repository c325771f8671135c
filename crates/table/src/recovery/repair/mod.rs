//! Bringing a damaged table back, beside running nodes, and saying what was lost.
//!
//! A plan is made without writing. Where the very bytes that were damaged can be had again, from
//! a backup, by turning one bit back or by computing them, they are put back and nothing else
//! changes. Otherwise the ledger is [begun anew](crate::ledger::rebase) from what can be salvaged:
//!
//! 1. The floor is raised to a version far beyond the ledger, which has no checkpoint yet. Every
//!    answer to a client is preceded by a reading of the floor, so from here on no node can
//!    acknowledge a write to this table or answer a query of it.
//! 2. The ledger is read again. It now has every write that will ever have been acknowledged.
//! 3. What the collector would delete and a person might want is copied to `repairs/`, together
//!    with the [`Report`]. What is lost is [recorded](given_up), in case the store has only mislaid it.
//! 4. The leases that name the table are fenced, since their write queues are about to be forgotten.
//! 5. The salvaged state is claimed as the floor's checkpoint, which ends the outage.
//!
//! Nothing is deleted before step 5, and a second run skips the floor that a first one left without
//! a checkpoint. So a repair can be interrupted anywhere, and of two at once only one counts.

mod duplicates;
mod files;
pub(crate) mod given_up;
mod keys;
mod loads;
mod old_rows;
mod parts;
mod plan;
mod redefine;
mod redo;
mod refit;
pub(crate) mod removed;
mod report;
mod row_groups;
mod row_id;
mod search;
mod steps;
mod strays;
mod summaries;
mod take_back;
mod updates;
mod views;

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Slot};
use apiary_swarm::Holding;

use self::files::Inspector;
use self::plan::Plan;
pub use self::report::{LostFile, LostKeys, Overlap, Report, SetAside, Source, Versions};
use crate::commit::{HOLDING_KIND, HeadHint};
use crate::ledger::Ledger;
use crate::ledger::rebase::version_beyond;
use crate::recovery::backup::{Archive, Manifest};
use crate::recovery::check::{Check, Depth};
use crate::rewrite::hold_floor;
use crate::{Error, Result, Summariser, TableName};

/// What a repair may draw on besides the bucket, and how far it may go.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// A backup to draw on.
    pub backup: Option<(Archive, Arc<Manifest>)>,
    /// Whether that is not [of this bucket](crate::recovery::backup::Backup::is_of). Its versions then say nothing of
    /// those that have the same numbers here, but an object with the right checksum is still of use.
    pub is_backup_foreign: bool,
    /// Makes summaries anew.
    pub summariser: Option<Arc<dyn Summariser>>,
    /// Whether to put the files that lost versions may have added back into the table. Their
    /// idempotency keys are lost, so a client that sends such a batch again would double it.
    pub adopts_files: bool,
}

/// The repair of one table.
#[derive(Debug)]
pub struct Repair {
    inspector: Inspector,
    plan: Plan,
}

impl Repair {
    /// Checks the table and works out what to do about it. It writes nothing but a hint to the collector.
    pub async fn plan(bucket: &Bucket, name: &TableName, options: Options) -> Result<Repair> {
        let _holding = bucket.spawn(hold_floor_if_slow(Ledger::new(bucket.clone(), name.clone())));
        let check = Check::make(bucket, name, Depth::Contents).await?;
        // The plan reads again whatever the check has not found sound.
        let inspector = Inspector::new(bucket.reading_twice(), options, &check);
        let mut plan = Plan::make(&inspector, check).await?;
        // This fails if it needs a file that has yet to be put back, and the outcome then has the count.
        if !plan.report.lost_versions.is_empty() {
            plan.find_superseded_rows().await.ok();
        }
        Ok(Repair { inspector, plan })
    }

    /// What would be done, and what would be lost, if the table stayed as it was when it was checked.
    pub fn report(&self) -> &Report {
        &self.plan.report
    }

    /// Carries the repair out, and says what it really came to.
    pub async fn apply(self) -> Result<Report> {
        let Repair { inspector, plan } = self;
        plan.put_back(&inspector).await?;
        if !plan.report.begins_anew {
            plan.delete_old_log().await?;
            return Ok(plan.report);
        }

        let log = &plan.log;
        let began_at_ms = log.ledger.bucket.store_time().timestamp_millis();
        let seen = log.unfinished_repair.unwrap_or_default().max(plan.state.next);
        let version = version_beyond(seen.max(log.witness.0));
        log.ledger.floor.raise_past_damage(Slot(version.0)).await?;

        let mut plan = plan.remake(&inspector).await?;
        // Another repair has raised the floor further, or has finished at this very version.
        if plan.log.unfinished_repair != Some(version) {
            return Err(overtaken(&plan.report.table));
        }
        plan.put_back(&inspector).await?;
        plan.write_keys(version).await?;
        plan.write_conversions(&inspector).await?;
        plan.write_remains(version).await?;
        plan.drop_superseded_rows(version).await?;
        plan.take_back.write(&plan.log.ledger, &mut plan.state, version).await?;
        plan.tell_loads(version).await?;
        plan.record_losses(version, began_at_ms).await?;
        plan.keep_evidence(version).await?;

        let ledger = &plan.log.ledger;
        let holding = Holding { kind: HOLDING_KIND.into(), name: ledger.table.to_string() };
        let open_write_queues = plan
            .state
            .write_queues
            .iter()
            .filter(|(_, write_queue)| write_queue.fenced_in.is_none());
        let writers = open_write_queues.map(|(&node, _)| node).collect();
        let fenced = apiary_swarm::repair::fence_holders(&ledger.bucket, &holding, writers).await?;
        if !ledger.rebase(&plan.state, version, fenced).await?
            || !ledger.is_intact_from(version).await?
        {
            return Err(overtaken(&ledger.table));
        }
        (plan.log.floor, plan.log.rebased_at) = (version, version);
        plan.delete_old_log().await?;
        Ok(plan.report)
    }
}

/// A plan must begin again whenever the floor passes it, which on a slow link may be every time.
async fn hold_floor_if_slow(ledger: Ledger) {
    const LOOK_AFTER: Duration = Duration::from_secs(2);
    let env = ledger.bucket.env();
    env.sleep(LOOK_AFTER).await;
    let table = HeadHint::read_hint(&ledger).await.ok().flatten().and_then(|it| it.definition);
    // Where nobody writes, the floor soon stands still.
    let Some(table) = table else { return };
    env.sleep((table.options.history / 2).saturating_sub(LOOK_AFTER)).await;
    hold_floor(&ledger).await
}

fn overtaken(table: &TableName) -> Error {
    Error::Recovery(format!(
        "another repair of table {table} got ahead of this one; run it again once that has ended"
    ))
}

/// `bytes` with the one bit turned over that makes them sound, if there is one. It tries every
/// bit, so it is only for small objects.
fn unflip(bytes: &[u8], is_sound: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    const MOST_BYTES: usize = 32 << 10;
    if bytes.len() > MOST_BYTES {
        return None;
    }
    let mut trial = bytes.to_vec();
    for bit in 0..bytes.len() * 8 {
        trial[bit / 8] ^= 1 << (bit % 8);
        if is_sound(&trial) {
            return Some(trial);
        }
        trial[bit / 8] = bytes[bit / 8];
    }
    None
}
