//! `EXPLAIN` of a statement that rewrites files: how much that is, and about how long it takes.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::runtime::Class;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_exec::wire::Json;
use apiary_planner::sql::Write;
use apiary_table::DataFile;
use apiary_table::series_copy::SeriesCopy;
use arrow::array::{ArrayRef, RecordBatch, StringArray};

use super::alter::PlanAlteration;
use super::change::as_write;
use crate::engine::Engine;
use crate::request::{Answer, Request};
use crate::worker::Permit;

/// A query that has the columns of the answer.
pub(crate) const EXPLAIN_COLUMNS: &str = "SELECT '' AS plan_type, '' AS plan";

/// Nothing measures a link until it is used, so a site's is taken to be the farm's.
const UPLINK_MBIT_PER_S: f64 = 15.0;
/// The part of that which uploads get while they give way.
const PART_OF_UPLINK: f64 = 0.75;
/// Of files, if the store is near and the processors are what is short.
const NODE_BYTES_PER_S: f64 = 5e6;

impl Engine {
    /// Answers `request`, which explains the statement `sql`. Only its subqueries are run.
    pub(crate) async fn explain_write(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        sql: String,
        permit: Permit,
    ) -> Result<Answer> {
        let request = &Request { sql, ..request.clone() };
        let class = permit.class().max(Class::Heavy);
        let permit = permit.exchange(class).await?;
        let write = request.in_its_transaction(permit.parse(&request.sql).await?, rewrites).await?;
        let write = as_write(write)?;
        write.table().check_may_be_changed()?;
        let (versions, files, can_be_shared) = if let Write::AlterTable(alter) = write {
            let table = self.tables.snapshot(&alter.table).await?;
            let mut files = Vec::new();
            if alter.new_key.is_none() {
                let definition = Json(Arc::clone(table.definition()));
                let Json(changes) = permit.call(PlanAlteration { alter, definition }).await?;
                if !changes.columns.is_empty() {
                    let (columns, alteration) = (&changes.columns, &changes.alteration);
                    self.tables.check_column_changes(&table, columns, alteration).await?;
                    if !table.definition().can_map(columns, alteration) {
                        files.extend(table.files().cloned());
                    }
                }
            }
            ([(table.name().to_string(), table.version().0)].into(), files, true)
        } else {
            let change = Box::pin(self.plan_change(request, write, &permit, None)).await?;
            let files = change.condition.candidates(change.view()?, &permit).await?;
            (change.catalog.versions(), files, change.recipe.is_some())
        };
        let plan = self.forecast(&files, can_be_shared && self.swarm_to_rewrite(&files).is_some());
        let text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let rows =
            RecordBatch::try_from_iter([("plan_type", text("rewrite")), ("plan", text(&plan))]);
        Ok(Answer::of_write(versions, rows?, None))
    }

    fn forecast(&self, files: &[Arc<DataFile>], is_shared: bool) -> String {
        if files.is_empty() {
            return "rewrites no file".to_owned();
        }
        let bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
        let copies = files.iter().filter_map(|file| SeriesCopy::of(file));
        let upload_bytes = bytes + copies.map(|copy| copy.size_bytes).sum::<u64>();
        let (member, mut nodes, mut sites) = (self.tables.member(), 1, 1);
        if is_shared {
            let roster = member.roster();
            let peers = Vec::from_iter(roster.alive_of(member.build()));
            nodes = peers.len().max(1);
            sites = BTreeSet::from_iter(peers.iter().map(|node| &node.site)).len().max(1);
        }
        let (seconds, pace) = if self.bucket.is_near() {
            let pace = format!("{} a second on each node", size(NODE_BYTES_PER_S as u64));
            (bytes as f64 / NODE_BYTES_PER_S / nodes as f64, pace)
        } else {
            let bytes_per_s = UPLINK_MBIT_PER_S * 1e6 / 8.0 * PART_OF_UPLINK * sites as f64;
            let pace = format!("{UPLINK_MBIT_PER_S} Mbit/s up from each site");
            (upload_bytes as f64 / bytes_per_s, pace)
        };
        let place = match is_shared {
            true => format!("by the swarm: {} at {}", count(nodes, "node"), count(sites, "site")),
            false => "by this node alone".to_owned(),
        };
        format!(
            "rewrites up to {} of {bytes} bytes, and uploads about {}\n{place}\nin about {}, given {pace}",
            count(files.len(), "file"),
            size(upload_bytes),
            time(seconds)
        )
    }
}

fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn size(bytes: u64) -> String {
    match bytes {
        ..10_000_000 if !bytes.is_multiple_of(1_000_000) => format!("{} kB", bytes.div_ceil(1_000)),
        ..10_000_000_000 => format!("{} MB", bytes.div_ceil(1_000_000)),
        _ => format!("{} GB", bytes.div_ceil(1_000_000_000)),
    }
}

fn time(seconds: f64) -> String {
    let (unit, name) = match seconds {
        ..120.0 => (1.0, "second"),
        ..7_200.0 => (60.0, "minute"),
        _ => (3_600.0, "hour"),
    };
    count((seconds / unit).ceil() as usize, name)
}
