//! DataFusion orders floats by their bits, so only a NaN without a sign is above every number.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType::{Float32, Float64};
use arrow::datatypes::{Float32Type, Float64Type};

/// The name in plans of the function that calls [`one_nan`].
pub const ONE_NAN_NAME: &str = "one_nan";

/// `floats` with the sign bit of each NaN cleared.
pub fn one_nan(floats: ArrayRef) -> ArrayRef {
    // The search has no branch, and so takes several values at a time.
    macro_rules! amended {
        ($arrow:ty, $float:ty) => {{
            let typed = floats.as_primitive::<$arrow>();
            if typed.values().iter().fold(false, |found, it| found | it.is_nan()) {
                return Arc::new(
                    typed.unary::<_, $arrow>(|it| if it.is_nan() { <$float>::NAN } else { it }),
                );
            }
        }};
    }
    match floats.data_type() {
        Float64 => amended!(Float64Type, f64),
        Float32 => amended!(Float32Type, f32),
        _ => {}
    }
    floats
}
