//! Whether the operators that rely on series order let tasks cut their scan by time.

use super::{Plan, Reach, boundaries_of, reach_of, relies_on_series_order};

/// What the operators above some operator in its stage allow of a scan in series order below it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Above {
    /// All could be run again on the boundaries of a window.
    Anything,
    /// None relies on the order. But one has other rows too, or would rather stop early.
    NoBoundaries,
    /// The order is needed only within each stretch of time, and this far beyond.
    Stretches(Reach),
    WholeSeries,
}

impl Above {
    /// What is allowed below `operator`. `None` unless it relies on series order.
    pub fn and_ordered(self, operator: &Plan) -> Option<Above> {
        relies_on_series_order(operator).then_some(())?;
        if let (Above::Anything, Some(boundaries)) = (self, boundaries_of(operator)) {
            return Some(match boundaries.window_below(operator.children()[0]) {
                Some(_) => Above::Anything,
                None => Above::Stretches(Reach::INSTANT),
            });
        }
        Some(match (self, reach_of(operator)) {
            (
                Above::Anything | Above::NoBoundaries | Above::Stretches(Reach::INSTANT),
                Some(reach),
            ) => Above::Stretches(reach),
            (_, Some(Reach::INSTANT)) => self,
            (
                Above::Stretches(above @ Reach { bucket_micros: 1, .. }),
                Some(own @ Reach { bucket_micros: 1, .. }),
            ) => Above::Stretches(Reach {
                before_micros: above.before_micros.saturating_add(own.before_micros),
                after_micros: above.after_micros.saturating_add(own.after_micros),
                ..own
            }),
            (Above::Stretches(above), Some(own)) if above == own && own.margin_micros() == 0 => {
                self
            }
            _ => Above::WholeSeries,
        })
    }
}
