//! Dividing a large summary by the values of one dimension.
//!
//! Each shard is merged by itself, in bounded memory, and is an object of its own. A series is in one shard
//! for all of the pack's span, so a question about it opens only that.

use std::mem::discriminant;

use apiary_exec::scan::WantedValues;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{HashMap, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, ident, lit};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use super::candidates::Candidate;
use super::from_rows::ROWS_PER_CELL;
use super::merge::read;

/// The rows of a dimension that has more values are counted for a sample of those.
const MOST_COUNTED_VALUES: usize = 16 << 10;

/// The values of a text or integer column that a shard is for. The first shard has no `start`, and the last no `end`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::summary) struct ValueRange {
    column: String,
    start: Option<Value>,
    end: Option<Value>,
}

#[derive(Debug, Clone, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(untagged)]
enum Value {
    Integer(i64),
    Text(String),
}

impl Value {
    fn of(value: &ScalarValue) -> Option<Value> {
        match value.data_type().is_signed_integer() {
            true => i64::try_from(value.cast_to(&DataType::Int64).ok()?).ok().map(Value::Integer),
            false => Some(Value::Text(value.try_as_str()??.to_owned())),
        }
    }
}

impl ValueRange {
    fn new(column: &Field, start: Option<&ScalarValue>, end: Option<&ScalarValue>) -> Option<Self> {
        let bound = |it: Option<&ScalarValue>| it.map_or(Some(None), |it| Value::of(it).map(Some));
        Some(ValueRange { column: column.name().clone(), start: bound(start)?, end: bound(end)? })
    }

    /// False only if no row of the shard can have the `wanted` values.
    pub(in crate::summary) fn may_have(&self, wanted: &WantedValues) -> bool {
        let may_have = |value: &ScalarValue| {
            let Some(value) = Value::of(value) else { return true };
            let is_alike = |it: &&Value| discriminant(*it) == discriminant(&value);
            self.start.as_ref().filter(is_alike).is_none_or(|start| *start <= value)
                && self.end.as_ref().filter(is_alike).is_none_or(|end| value < *end)
        };
        wanted.lists_for(&self.column).all(|values| values.iter().any(may_have))
    }
}

/// A filter for each shard of `candidate`, and its range, so that it has about `most_rows` at most. They go by the first of
/// `dimensions` that has values enough for that. There are none if no dimension has.
pub(super) async fn divide(
    session: &SessionState,
    candidate: &Candidate,
    dimensions: &[Field],
    most_rows: u64,
) -> Result<Vec<(Expr, Option<ValueRange>)>> {
    for dimension in dimensions {
        let Some(starts) = starts(session, candidate, dimension, most_rows).await? else {
            continue;
        };
        let value = || ident(dimension.name());
        let shards = starts.iter().enumerate().map(|(number, start)| {
            let end = starts.get(number + 1);
            let is_before_end = end.map_or(lit(true), |end| value().lt(lit(end.clone())));
            let filter = match number {
                0 => value().is_null().or(is_before_end),
                _ => value().gt_eq(lit(start.clone())).and(is_before_end),
            };
            (filter, ValueRange::new(dimension, (number > 0).then_some(start), end))
        });
        return Ok(shards.collect());
    }
    Ok(Vec::new())
}

/// The value of `dimension` with which each shard begins. NULL comes first. The sample goes by a hash of the
/// values, so it is the same in each step, in whatever order the rows are read.
async fn starts(
    session: &SessionState,
    candidate: &Candidate,
    dimension: &Field,
    most_rows: u64,
) -> Result<Option<Vec<ScalarValue>>> {
    // Weights are in raw rows. One value in `2^halvings` is counted.
    let (mut weights, mut halvings) = (HashMap::<u64, (ScalarValue, u64)>::new(), 0);
    for (objects, weight) in [(&candidate.sources, ROWS_PER_CELL), (&candidate.files, 1)] {
        let schema = Schema::new(vec![dimension.clone()]);
        let mut batches = read(session, schema, objects, lit(true)).await?;
        while let Some(batch) = batches.try_next().await? {
            let mut hashes = vec![0; batch.num_rows()];
            create_hashes(batch.columns(), &RandomState::default(), &mut hashes)?;
            for (row, hash) in hashes.into_iter().enumerate() {
                if let Some((_, known)) = weights.get_mut(&hash) {
                    *known += weight;
                } else if hash.leading_zeros() >= halvings {
                    weights
                        .insert(hash, (ScalarValue::try_from_array(batch.column(0), row)?, weight));
                }
            }
            while weights.len() > MOST_COUNTED_VALUES {
                halvings += 1;
                weights.retain(|hash, _| hash.leading_zeros() >= halvings);
            }
        }
    }
    let mut weights = Vec::from_iter(weights.into_values());
    weights.sort_by(|a, b| a.0.partial_cmp(&b.0).expect("the values are of one type"));
    // A sample may be a little out.
    let most = most_rows * ROWS_PER_CELL / 8 * if halvings == 0 { 8 } else { 7 };
    let (mut starts, mut so_far) = (Vec::new(), 0);
    for (value, weight) in weights {
        if weight > most {
            return Ok(None);
        }
        so_far += weight << halvings;
        if starts.is_empty() || so_far > most {
            starts.push(value);
            so_far = weight << halvings;
        }
    }
    Ok(Some(starts))
}
