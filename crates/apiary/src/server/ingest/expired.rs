//! Lines for points that have expired, and that a materialized view still counts.

use std::sync::Arc;

use apiary_table::{Definition, Novelty, TableName};

use super::{Error, Ingest};
use crate::formats::decode::Source;
use crate::formats::decode::lines::{Points, Rejected};

const CORRECTS: &str =
    "this point has expired, and a materialized view counts it with other values";
const MAY_REPEAT: &str =
    "this point may have expired, and a materialized view would then count it twice";

impl Ingest {
    /// Those of `points` that have not expired, and those that would change or might double one that has. The rest are repeats.
    pub(super) async fn split_by_expiry(
        &self,
        points: &Points,
        name: &TableName,
        table: &Arc<Definition>,
    ) -> Result<(Points, Rejected), Error> {
        if !table.has_expired_keys() || points.count() == 0 {
            return Ok((points.clone(), Rejected::default()));
        }
        let (source, definition) = (Source::Points(points.clone()), table.clone());
        let mut novelties = Vec::new();
        let limits = self.limits_for(&source);
        let mut decoder = self.run(move || source.decoder(&definition, limits)).await?;
        loop {
            let next;
            (next, decoder) = self.run(move || (decoder.next(), decoder)).await;
            let Some(lines) = next.transpose()? else { break };
            novelties.extend(self.tables.novelties(name, table, &lines).await?);
        }
        let those = |novelty| points.filter(|line| novelties[line] == novelty);
        let mut rejected = those(Novelty::Correction).reject(CORRECTS);
        rejected.merge(those(Novelty::Unknown).reject(MAY_REPEAT));
        Ok((those(Novelty::New), rejected))
    }
}
