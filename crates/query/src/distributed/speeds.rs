//! How long the work of a plan takes. Every choice among plans goes by these seconds.
//!
//! They are those of cheap boards on rural links. Quicker machines make all plans quicker, and seldom change which
//! is the quickest.

use arrow::datatypes::{DataType, Schema};
use serde::{Deserialize, Serialize};

/// Rows take about this many times as many bytes in memory as in the bucket.
const PACKING: f64 = 4.0;

/// What one board unpacks and then joins, sorts or adds up in a second.
const WORKED_BYTES: f64 = 64e6;

/// What takes less than this part of a stage's time is not worth another plan.
const NOTICED_PART: f64 = 0.25;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Speeds {
    /// The bytes that one card reads in a second.
    pub card_bytes: f64,
    /// Those that the link of a site, which all its nodes share, carries each way.
    pub down_bytes: f64,
    pub up_bytes: f64,
    /// What the trips to the store take by which a stage is begun and ended.
    pub stage_seconds: f64,
}

impl Speeds {
    pub(super) const FARM: Speeds =
        Speeds { card_bytes: 30e6, down_bytes: 12.5e6, up_bytes: 1.9e6, stage_seconds: 2.0 };

    /// How long one node takes to fetch rows that are `raw_bytes` in memory, and to work through them.
    pub(super) fn seconds_on_one_node(self, raw_bytes: f64) -> f64 {
        raw_bytes / PACKING / self.down_bytes + raw_bytes / WORKED_BYTES
    }

    /// Whether that is sooner than another stage would be done.
    pub(super) fn is_for_one_node(self, raw_bytes: f64) -> bool {
        self.seconds_on_one_node(raw_bytes) < self.stage_seconds
    }

    pub(super) fn is_noticed(self, seconds: f64) -> bool {
        seconds > self.stage_seconds * NOTICED_PART
    }
}

/// About what a row of `schema` takes on its way from one stage to the next. Rows that `are_readings` as they were
/// stored pack far better than totals do.
pub(super) fn packed_row_bytes(schema: &Schema, are_readings: bool) -> f64 {
    let bytes = |column: &DataType| match column {
        _ if column.is_nested() => 32.0,
        _ if column.is_floating() && are_readings => 1.0,
        _ if column.is_floating() => 4.0,
        _ if are_readings => 0.5,
        _ => 1.0,
    };
    schema.fields().iter().map(|field| bytes(field.data_type())).sum()
}
