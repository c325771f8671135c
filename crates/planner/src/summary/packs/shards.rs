//! Dividing a large summary by the values of one dimension.
//!
//! Each shard is merged by itself, in bounded memory, and is an object of its own. A series is in one shard
//! for all of the pack's span, so a question about it opens only that.

use apiary_exec::scan::ScanFile;
use arrow::array::AsArray;
use arrow::datatypes::{Field, Int64Type, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::dataframe::DataFrame;
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Expr, ident, lit};

use crate::summary::file_set::scan_of;

/// The rows of the members' summaries that one shard is made from.
pub(super) struct ShardInput {
    pub(super) filter: Expr,
    pub(super) rows: u64,
}

/// Divides `sources` into shards of at most `most_rows`, by the first of `dimensions` that has values
/// enough for that. There are none if no dimension has.
pub(super) async fn divide(
    session: &SessionState,
    sources: &[ScanFile],
    dimensions: &[Field],
    most_rows: u64,
) -> Result<Vec<ShardInput>> {
    for dimension in dimensions {
        let Some(starts) = starts(session, sources, dimension, most_rows).await? else { continue };
        let value = || ident(dimension.name());
        let shards = starts.iter().enumerate().map(|(number, (start, rows))| {
            let end = starts.get(number + 1);
            let is_before_end = end.map_or(lit(true), |(end, _)| value().lt(lit(end.clone())));
            let filter = match number {
                0 => value().is_null().or(is_before_end),
                _ => value().gt_eq(lit(start.clone())).and(is_before_end),
            };
            ShardInput { filter, rows: *rows }
        });
        return Ok(shards.collect());
    }
    Ok(Vec::new())
}

/// The value of `dimension` with which each shard begins, and its rows. NULL comes first.
async fn starts(
    session: &SessionState,
    sources: &[ScanFile],
    dimension: &Field,
    most_rows: u64,
) -> Result<Option<Vec<(ScalarValue, u64)>>> {
    let counts = scan_of("members", Schema::new(vec![dimension.clone()]), sources.to_vec(), None)?
        .aggregate([ident(dimension.name())], [count(lit(1i64)).alias("rows{}")])?
        .sort([ident(dimension.name()).sort(true, true)])?;
    let mut starts: Vec<(ScalarValue, u64)> = Vec::new();
    for batch in DataFrame::new(session.clone(), counts.build()?).collect().await? {
        let counts = batch.column(1).as_primitive::<Int64Type>().values();
        for (row, rows) in counts.iter().map(|&rows| rows as u64).enumerate() {
            match starts.last_mut() {
                _ if rows > most_rows => return Ok(None),
                Some((_, so_far)) if *so_far + rows <= most_rows => *so_far += rows,
                _ => starts.push((ScalarValue::try_from_array(batch.column(0), row)?, rows)),
            }
        }
    }
    Ok(Some(starts))
}
