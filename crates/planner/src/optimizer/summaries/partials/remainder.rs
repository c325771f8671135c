//! The raw rows that summaries have left, when they could stand in for only some of a table's files.
//!
//! ```text
//! Join                        Join                 Join
//!   Union              is       histograms   and     raw rows
//!     histograms                fields               fields
//!     raw rows
//!   fields
//! ```
//!
//! An aggregate can take the two one after the other, and keep what it makes of the second.

use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Union};

use super::super::lineage::{Trace, with_input};

/// Two plans, each with the columns of another, that have its rows between them.
pub(super) struct Split {
    pub(super) raw: LogicalPlan,
    pub(super) others: LogicalPlan,
}

impl Split {
    /// `None` unless `plan` treats the rows of a union one by one, and a branch of that reads part of
    /// a table. Whatever they are joined to is then read twice.
    pub(super) fn of(plan: &LogicalPlan) -> Result<Option<Split>> {
        use JoinType::{
            Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi,
        };
        let sides: &[usize] = match plan {
            LogicalPlan::Union(union) => return Split::of_union(union),
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                &[0]
            }
            LogicalPlan::Join(join) => match join.join_type {
                Inner => &[0, 1],
                Left | LeftSemi | LeftAnti | LeftMark => &[0],
                Right | RightSemi | RightAnti | RightMark => &[1],
                Full => &[],
            },
            _ => &[],
        };
        for &side in sides {
            if let Some(Split { raw, others }) = Split::of(plan.inputs()[side])? {
                let (raw, others) = (with_input(plan, side, raw)?, with_input(plan, side, others)?);
                return Ok(Some(Split { raw, others }));
            }
        }
        Ok(None)
    }

    fn of_union(union: &Union) -> Result<Option<Split>> {
        let is_raw = |branch: &Arc<LogicalPlan>| {
            Trace::of_any_part(branch).is_ok_and(|it| it.is_some_and(|it| !it.table.is_whole()))
        };
        let Some(place) = union.inputs.iter().position(is_raw) else { return Ok(None) };
        let mut others = union.inputs.clone();
        let raw = others.remove(place);
        let others = match others.len() {
            1 => others.remove(0),
            _ => Arc::new(LogicalPlan::Union(Union { inputs: others, ..union.clone() })),
        };
        let named = |branch: Arc<LogicalPlan>| {
            let columns = branch.schema().columns().into_iter().zip(union.schema.iter());
            let columns = columns.map(|(column, (table, field))| {
                Expr::from(column).alias_qualified(table.cloned(), field.name())
            });
            LogicalPlanBuilder::from(branch).project(Vec::from_iter(columns))?.build()
        };
        Ok(Some(Split { raw: named(raw)?, others: named(others)? }))
    }
}
