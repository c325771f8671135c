//! ```sql
//! SELECT count(*) OVER (ORDER BY d
//!     RANGE BETWEEN INTERVAL '36 hours' PRECEDING AND INTERVAL '12 hours' PRECEDING)
//! FROM (VALUES (DATE '2026-03-01')) t(d)
//! ----
//! 0
//! ```
//!
//! DataFusion 55 counts the row itself, because it works out the ends of a frame in the type of the
//! key, which here drops the hours. In the same way it rounds an offset to the places of a decimal key,
//! and takes one that is too large for an integer key as no bound at all. Its other faults in windows:
//!
//! - It fails on the default frame if the key is a time of day, a span of time, bytes or an array with NULLs.
//! - It takes the offset of `lag(x, NULL)` for 0.
//!
//! ```sql
//! SELECT count(*) OVER (ORDER BY TIME '06:00:00')
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT lag(1, NULL) OVER ()
//! ----
//! error
//! ```

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
};
use datafusion::optimizer::AnalyzerRule;

/// Must run before coercion, while the offsets of a `RANGE` are still the text that was written.
#[derive(Debug)]
pub struct MendWindows;

impl AnalyzerRule for MendWindows {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|node| {
            let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
            let (schema, names) = (Arc::clone(window.input.schema()), NamePreserver::new(&node));
            node.map_exprs(|expr| {
                let name = names.save(&expr);
                let mended = expr.transform_up(|mut expr| {
                    let Expr::WindowFunction(call) = &mut expr else {
                        return Ok(Transformed::no(expr));
                    };
                    refuse_null_offset(call)?;
                    mend_range(&mut call.params, &schema)?;
                    Ok(Transformed::yes(expr))
                })?;
                Ok(mended.update_data(|expr| name.restore(expr)))
            })
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "mend_windows"
    }
}

fn refuse_null_offset(call: &WindowFunction) -> Result<()> {
    let is_null = |offset: &Expr| match offset {
        Expr::Cast(cast) => cast.expr.as_literal().is_some_and(ScalarValue::is_null),
        other => other.as_literal().is_some_and(ScalarValue::is_null),
    };
    let name = call.fun.name();
    if matches!(name, "lag" | "lead") && call.params.args.get(1).is_some_and(is_null) {
        return not_impl_err!("the offset of {name} cannot be NULL");
    }
    Ok(())
}

fn mend_range(call: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    use DataType::{Binary, BinaryView, Duration, Interval, LargeBinary, Struct, Time32, Time64};
    let (frame, Some(key)) = (&mut call.window_frame, call.order_by.first_mut()) else {
        return Ok(());
    };
    if frame.units != WindowFrameUnits::Range {
        return Ok(());
    }
    let key_type = key.expr.get_type(schema)?;
    let offsets =
        Vec::from_iter([&frame.start_bound, &frame.end_bound].into_iter().filter_map(offset));
    if matches!(
        key_type,
        Time32(_)
            | Time64(_)
            | Duration(_)
            | Interval(_)
            | Binary
            | LargeBinary
            | BinaryView
            | Struct(_)
            | DataType::List(_)
    ) {
        if !offsets.is_empty() {
            return not_impl_err!("RANGE with an offset is not supported for a key of {key_type}");
        }
        // Without offsets, the two kinds of frame are the same.
        let (start, end) = (frame.start_bound.clone(), frame.end_bound.clone());
        *frame = WindowFrame::new_bounds(WindowFrameUnits::Groups, start, end);
        return Ok(());
    }
    if let Some(offset) = offsets.iter().find(|it| !fits(it, &key_type)) {
        return plan_err!(
            "{offset} is no offset for a RANGE whose key is {key_type}; cast the key"
        );
    }
    if !offsets.is_empty() && matches!(key_type, DataType::Date32 | DataType::Date64) {
        let midnight = DataType::Timestamp(TimeUnit::Microsecond, None);
        key.expr = cast(std::mem::take(&mut key.expr), midnight);
    }
    Ok(())
}

fn offset(bound: &WindowFrameBound) -> Option<&str> {
    match bound {
        WindowFrameBound::Preceding(it) | WindowFrameBound::Following(it) => it.try_as_str()?,
        WindowFrameBound::CurrentRow => None,
    }
}

/// Whether `offset` keeps its meaning beside a key of this type.
fn fits(offset: &str, key: &DataType) -> bool {
    let number = offset.parse::<f64>().ok();
    if key.is_integer() || key.is_decimal() {
        let converted = ScalarValue::try_from_string(offset.to_owned(), key);
        let converted = converted.and_then(|it| it.cast_to(&DataType::Float64));
        return converted.is_ok_and(|it| it == ScalarValue::Float64(number));
    }
    // A bare number has no unit, and a negative interval would look the other way.
    !key.is_temporal() || number.is_none() && !offset.trim_start().starts_with('-')
}
