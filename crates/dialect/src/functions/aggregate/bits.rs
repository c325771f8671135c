//! ```sql
//! SELECT bit_xor(n) OVER (ORDER BY k ROWS CURRENT ROW) FROM (VALUES (1, 6), (2, NULL)) t(k, n)
//! ----
//! 6
//! NULL
//! ```
//!
//! DataFusion 55 answers 0 for the second row, whose frame has no value. It has no moving frames at
//! all for `bit_and`, `bit_or`, `bool_and` and `bool_or`, since those cannot be undone.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};

use super::fold::{Accumulators, Fold, folding};

/// The aggregate `name` of an `argument`, if it is one of these.
pub(super) fn named(name: &str, argument: &DataType) -> Option<Box<dyn Accumulators>> {
    let answer: fn(&Bits) -> i64 = match name {
        _ if !argument.is_signed_integer() && *argument != DataType::Boolean => return None,
        "bit_and" | "bool_and" => |it| !it.ever_clear,
        "bit_or" | "bool_or" => |it| it.ever_set,
        "bit_xor" => |it| it.parity,
        _ => return None,
    };
    Some(folding(move |bits: &Bits, result| {
        ScalarValue::Int64((bits.count > 0).then(|| answer(bits))).cast_to(result)
    }))
}

#[derive(Debug, Clone, Copy, Default)]
struct Bits {
    count: u64,
    ever_clear: i64,
    ever_set: i64,
    parity: i64,
}

impl Fold for Bits {
    type Row = i64;
    type Words = [u64; 4];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> i64> {
        let values = cast(&arguments[0], &DataType::Int64)?.as_primitive::<Int64Type>().clone();
        Ok(move |row| values.value(row))
    }

    fn add(&mut self, value: i64) {
        self.merge(&Bits { count: 1, ever_clear: !value, ever_set: value, parity: value });
    }

    fn merge(&mut self, other: &Bits) {
        self.count += other.count;
        self.ever_clear |= other.ever_clear;
        self.ever_set |= other.ever_set;
        self.parity ^= other.parity;
    }

    fn to_words(&self) -> [u64; 4] {
        [self.count, self.ever_clear as u64, self.ever_set as u64, self.parity as u64]
    }

    fn from_words([count, bits @ ..]: [u64; 4]) -> Bits {
        let [ever_clear, ever_set, parity] = bits.map(|it| it as i64);
        Bits { count, ever_clear, ever_set, parity }
    }
}
