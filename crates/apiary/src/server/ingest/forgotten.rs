//! Batches that come again after so long that their table may have forgotten their keys.
//!
//! A sender that cannot tell whether a batch was applied says when it first sent it. The judging is done
//! here, since a sender knows neither how long a table keeps its keys nor, on a board, the date.

use apiary_query::Scope;
use apiary_table::{Ack, IdempotencyKey, TableName};
use chrono::{DateTime, Utc};

use super::{Error, Ingest};
use crate::formats::decode::lines::Measurement;

impl Ingest {
    /// The answer that these rows have had, or `None` if their key will keep them from counting twice.
    pub(super) async fn settle_late_rows(
        &self,
        table: &TableName,
        sent: Option<(IdempotencyKey, DateTime<Utc>)>,
    ) -> Result<Option<Ack>, Error> {
        let Some((key, first_sent)) = sent else { return Ok(None) };
        // In this order, since the key could be dropped between the two.
        match self.tables.earlier_ack(table, key).await? {
            None if self.tables.may_have_forgotten(table, first_sent).await? => {
                Err(Error::KeyForgotten(table.clone()))
            }
            ack => Ok(ack),
        }
    }

    /// What these lines may do. A point counts once without any key, but must not undo a correction.
    pub(super) async fn scope_of_late_lines(
        &self,
        measurements: &[Measurement],
        first_sent: Option<DateTime<Utc>>,
        mut scope: Scope,
    ) -> Result<Scope, Error> {
        let Some(first_sent) = first_sent else { return Ok(scope) };
        for measurement in measurements {
            let _turn = self.open_for(measurement).await?;
            if let Some(table) = self.table_for(&measurement.table).await?
                && self.tables.may_have_forgotten(table.name(), first_sent).await?
            {
                if measurement.points.untimed() > 0 {
                    return Err(Error::KeyForgotten(table.name().clone()));
                }
                scope = scope.min(Scope::Write);
            }
        }
        Ok(scope)
    }
}
