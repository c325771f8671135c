//! Windows by series over joins and aggregates, whose rows each task sorts on its own tiles.
//!
//! ```sql
//! SELECT mean - lag(mean) OVER (PARTITION BY sensor ORDER BY minute) FROM
//!   (SELECT sensor, date_trunc('minute', ts) AS minute, avg(x) AS mean FROM readings GROUP BY 1, 2)
//! ```
//!
//! ```text
//! BoundedWindowAggExec: lag(mean)             All but the boundaries
//!   SortExec: [sensor, minute]                  SeriesWindowExec: lag(mean)
//!     Shuffle of stage 1                 =>       A few stretches at a time
//!       AggregateExec                               SortedBySeriesExec
//!         Shuffle of stage 0                          AggregateExec
//!           Some files to each task                     Some days of some series to each task
//! ```
//!
//! Sorted rows are in series order, so such a window can be shared [by time](super::by_time) like one over a scan.
//! This rule only offers that. If [colocation](super::colocation) cannot take it up, the rows are shuffled as before.

use std::sync::Arc;

use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan::ScanExec;
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::series_order::SeriesWindowExec;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;

use super::keys::{bucketed, source};
use super::{Plan, tiles};

/// Must run just after the windows that need no sort have been found.
#[derive(Debug)]
pub(super) struct SortOnTiles;

impl PhysicalOptimizerRule for SortOnTiles {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let replace = |operator: Plan| {
            let suits = |keys: &[usize], time| follows_tiles(operator.children()[0], keys, time);
            let window = SeriesWindowExec::after_a_sort(&operator, suits);
            Ok(window.map_or(Transformed::no(operator), Transformed::yes))
        };
        let replaced = Rewrites::of(options).apply(Rewrite::SeriesOrder, || {
            let replaced = Arc::clone(&plan).transform_up(replace)?;
            Ok(replaced.transformed.then_some(replaced.data))
        })?;
        Ok(replaced.unwrap_or(plan))
    }

    fn name(&self) -> &str {
        "sort_on_tiles"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether the column `time` of `rows` comes from the time of a scan, and one of `keys` from what a scan is stored by.
fn follows_tiles(rows: &Plan, keys: &[usize], time: usize) -> bool {
    let is_stored = |(scan, column)| tiles::stored_column(scan) == Some(column);
    origin(rows, time).is_some_and(|(scan, column)| scan.is_time_of_every_row(column))
        && keys.iter().filter_map(|&key| origin(rows, key)).any(is_stored)
}

/// The scan and its column that this `column` of `rows` is a copy or a bucket of.
fn origin(rows: &Plan, column: usize) -> Option<(&ScanExec, usize)> {
    if let Some(scan) = rows.downcast_ref() {
        return Some((scan, column));
    }
    let of_bucket = bucketed(rows, column).map(|(column, _)| (0, column));
    let (input, column) = of_bucket.or_else(|| source(rows, column))?;
    origin(rows.children()[input], column)
}
