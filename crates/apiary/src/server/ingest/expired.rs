//! Lines for points that have expired, and that a materialized view still counts.

use apiary_table::{Novelty, TableName};

use super::{Error, Ingest};
use crate::formats::decode::Source;
use crate::formats::decode::lines::{Points, Rejected};

const REASON: &str = "this point has expired, and a materialized view counts it with other values";

impl Ingest {
    /// Those of `points` that have not expired, and those that would change one that has. The rest are repeats.
    pub(super) async fn split_by_expiry(
        &self,
        table: &TableName,
        points: &Points,
    ) -> Result<(Points, Rejected), Error> {
        let (now, mut novelties) = (self.tables.snapshot_for_definition(table).await?, Vec::new());
        let (source, definition) = (Source::Points(points.clone()), now.definition().clone());
        let limits = self.limits_for(&source);
        let mut decoder = self.run(move || source.decoder(&definition, limits)).await?;
        loop {
            let next;
            (next, decoder) = self.run(move || (decoder.next(), decoder)).await;
            let Some(lines) = next.transpose()? else { break };
            novelties.extend(self.tables.novelties(table, now.definition(), &lines).await?);
        }
        let those = |novelty| points.filter(|line| novelties[line] == novelty);
        Ok((those(Novelty::New), those(Novelty::Correction).reject(REASON)))
    }
}
