//! [Merging variances](super::variance) of `BIGINT`s, whose means a double may not tell apart.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType::{Decimal128, Float64, Int64};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

/// As [`merged_m2`](super::variance::merged_m2), for totals that are whole decimals.
pub(crate) fn merged_whole_m2() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
        let types = vec![Int64, Decimal128(DECIMAL128_MAX_PRECISION, 0), Float64];
        Arc::new(create_udaf(
            "merged_whole_m2",
            types.clone(),
            Arc::new(Float64),
            Volatility::Immutable,
            Arc::new(|_| Ok(Box::<Moments>::default())),
            Arc::new(types),
        ))
    });
    Arc::clone(&FUNCTION)
}

#[derive(Debug, Default)]
struct Moments {
    count: i64,
    total: i128,
    m2: f64,
}

impl Moments {
    /// Its whole part, and its fraction.
    fn mean(&self) -> (i128, f64) {
        let count = i128::from(self.count);
        (self.total / count, (self.total % count) as f64 / count as f64)
    }

    fn absorb(&mut self, other: Moments) {
        if self.count > 0 && other.count > 0 {
            let (mean, other_mean) = (self.mean(), other.mean());
            let distance = other_mean.0.saturating_sub(mean.0) as f64 + (other_mean.1 - mean.1);
            let (ours, theirs) = (self.count as f64, other.count as f64);
            self.m2 += distance * distance * (ours * theirs / (ours + theirs));
        }
        self.count = self.count.saturating_add(other.count);
        self.total = self.total.saturating_add(other.total);
        self.m2 += other.m2;
    }
}

impl Accumulator for Moments {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let counts = columns[0].as_primitive::<Int64Type>().iter();
        let rows = counts.zip(columns[1].as_primitive::<Decimal128Type>());
        for row in rows.zip(columns[2].as_primitive::<Float64Type>()) {
            if let ((Some(count), Some(total)), Some(m2)) = row {
                self.absorb(Moments { count, total, m2 });
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let total = ScalarValue::Decimal128(Some(self.total), DECIMAL128_MAX_PRECISION, 0);
        Ok(vec![self.count.into(), total, self.m2.into()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.m2.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
