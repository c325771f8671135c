//! Calls that reach to one end of their series, spelt as aggregates that run from its start.
//!
//! | written | becomes |
//! | --- | --- |
//! | a frame that ends with `UNBOUNDED FOLLOWING` | one that begins with `UNBOUNDED PRECEDING`, in the opposite order |
//! | `lag(x) IGNORE NULLS` | `last_value(x) IGNORE NULLS` of all earlier rows |
//! | `lead(x) IGNORE NULLS` | the same in the opposite order |

use datafusion::common::{Result, ScalarValue};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{NullTreatment, Sort, WindowFunction};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};

use super::parts::SQUARES;

/// The frame of all rows before the present one.
pub(super) fn earlier_rows() -> WindowFrame {
    let [first, last] =
        [None, Some(1)].map(|it| WindowFrameBound::Preceding(ScalarValue::UInt64(it)));
    WindowFrame::new_bounds(WindowFrameUnits::Rows, first, last)
}

/// `call` in that spelling if it has one, or else as it is.
pub(super) fn from_the_start(
    state: &SessionState,
    mut call: WindowFunction,
) -> Result<WindowFunction> {
    let params = &mut call.params;
    let skips_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
    let one = Some(&ScalarValue::Int64(Some(1)));
    let is_of_the_nearest =
        params.args.len() <= 2 && params.args.get(1).is_none_or(|it| it.as_literal() == one);
    let frame = &params.window_frame;
    let runs_to_the_end = frame.end_bound.is_unbounded() && !frame.start_bound.is_unbounded();
    let (frame, picks, is_reversed) = match call.fun.name() {
        name @ ("lag" | "lead") if skips_nulls && is_of_the_nearest => {
            (earlier_rows(), true, name == "lead")
        }
        "first_value" if runs_to_the_end => (frame.reverse(), true, true),
        "sum" | "count" | "min" | "max" | SQUARES if runs_to_the_end => {
            (frame.reverse(), false, true)
        }
        _ => return Ok(call),
    };
    params.window_frame = frame;
    if is_reversed {
        params.order_by = params.order_by.iter().map(Sort::reverse).collect();
    }
    if picks {
        params.args.truncate(1);
        call.fun = state.udwf("last_value")?.into();
    }
    Ok(call)
}
