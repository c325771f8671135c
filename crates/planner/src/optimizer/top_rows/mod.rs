//! Dropping rows that cannot rank among the first few of their group, before they are shuffled and sorted.
//!
//! ```sql
//! SELECT * FROM readings QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY battery DESC) <= 3
//! ```
//!
//! ```text
//! FilterExec: row_number <= 3              FilterExec: row_number <= 3
//!   BoundedWindowAggExec                     BoundedWindowAggExec
//!     SortExec                        =>       SortExec
//!       RepartitionExec                          RepartitionExec
//!         ScanExec                                 TopRowsExec: 3 of each [sensor] by battery DESC
//!                                                    ScanExec
//! ```
//!
//! A row is dropped only if three others of its group come strictly before it by the first key of the order. So every
//! row that ranks among the first three is kept, along with all that precede it, and the window gives it the same rank.

mod exec;

use std::sync::Arc;

use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan::expected_rows;
use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::lit;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowUDFExpr};
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary as with_children};

pub use self::exec::TopRowsExec;
use super::bulk::runs::has_places;
use super::ranked_limit::highest_allowed;

type Plan = Arc<dyn ExecutionPlan>;
type Expr = Arc<dyn PhysicalExpr>;

/// The best values of a group are kept in order, so a new one may move this many others.
const MOST_RANKS: u32 = 256;

/// Fewer rows than this are soon sorted.
const LEAST_ROWS: u64 = 100_000;

/// Which rows are wanted of each group.
#[derive(Debug)]
struct Ranking {
    keys: Vec<Expr>,
    /// The first key of the order.
    by: PhysicalSortExpr,
    ranks: usize,
    /// Whether rows that tie take only one rank between them.
    is_dense: bool,
}

/// Must run before sorts and shuffles are placed, and after the windows that need neither have been replaced.
#[derive(Debug)]
pub(super) struct KeepTopRows;

impl PhysicalOptimizerRule for KeepTopRows {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let narrow = |operator: Plan| {
            let Some(filter) = operator.downcast_ref::<FilterExec>() else {
                return Ok(Transformed::no(operator));
            };
            let mut limits = split_conjunction(filter.predicate()).into_iter().filter_map(limit_of);
            match limits.find_map(|(column, ranks)| narrowed(filter.input(), column, ranks)) {
                Some(input) => with_children(operator, vec![input]).map(Transformed::yes),
                None => Ok(Transformed::no(operator)),
            }
        };
        let narrowed = Rewrites::of(options).apply(Rewrite::Restatement, || {
            let narrowed = Arc::clone(&plan).transform_up(narrow)?;
            Ok(narrowed.transformed.then_some(narrowed.data))
        })?;
        Ok(narrowed.unwrap_or(plan))
    }

    fn name(&self) -> &str {
        "keep_top_rows"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// The column that `test` keeps below a small number, and the highest that it allows.
fn limit_of(test: &Expr) -> Option<(usize, usize)> {
    let test = test.downcast_ref::<BinaryExpr>()?;
    let limit = lit(test.right().downcast_ref::<Literal>()?.value().clone());
    let ranks = highest_allowed(*test.op(), &limit).filter(|it| (1..=MOST_RANKS).contains(it))?;
    Some((test.left().downcast_ref::<Column>()?.index(), ranks as usize))
}

/// A plan with those rows of `operator` whose `column` is at most `ranks`, and fewer others, if that is a rank.
fn narrowed(operator: &Plan, column: usize, ranks: usize) -> Option<Plan> {
    let input = *operator.children().first()?;
    let input = if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        narrowed(input, projection.expr()[column].expr.downcast_ref::<Column>()?.index(), ranks)?
    } else if operator.is::<ForgetExec>() {
        narrowed(input, column, ranks)?
    } else {
        let ranking = ranking_of(operator.downcast_ref()?, column, ranks)?;
        (expected_rows(input) >= LEAST_ROWS)
            .then(|| TopRowsExec::above(Arc::clone(input), Arc::new(ranking)))?
    };
    with_children(Arc::clone(operator), vec![input]).ok()
}

fn ranking_of(window: &BoundedWindowAggExec, column: usize, ranks: usize) -> Option<Ranking> {
    let (calls, schema) = (window.window_expr(), window.input().schema());
    let limited = &calls[column.checked_sub(schema.fields().len())?];
    let (keys, order) = (limited.partition_by(), limited.order_by());
    // Any other function might look at the rows that are dropped.
    let ranks_alike = |it: &Arc<dyn WindowExpr>| {
        matches!(name_of(&**it), Some("row_number" | "rank" | "dense_rank"))
            && it.partition_by() == keys
            && it.order_by() == order
    };
    let is_plain = |key: &Expr| {
        key.data_type(&schema).is_ok_and(|it| !it.is_floating() && !it.is_nested() && !it.is_null())
    };
    let by = order.first()?.clone();
    let suits = calls.iter().all(ranks_alike)
        && keys.iter().all(is_plain)
        && !keys.iter().chain([&by.expr]).any(is_volatile)
        && has_places(&by.expr.data_type(&schema).ok()?);
    suits.then(|| Ranking {
        keys: keys.to_vec(),
        by,
        ranks,
        is_dense: name_of(&**limited) == Some("dense_rank"),
    })
}

fn name_of(call: &dyn WindowExpr) -> Option<&str> {
    let call = call.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
    Some(call.as_any().downcast_ref::<WindowUDFExpr>()?.fun().name())
}
