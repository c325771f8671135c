//! `ORDER BY x LIMIT n` without reading the whole range.
//!
//! Each partition reads first the row groups whose bounds promise most, and notes the keys of the
//! rows that pass its conditions. Once any has seen `n`, whatever comes after all of them cannot change
//! what the sort keeps. Such a row group is not fetched, and of such rows only the key is decoded.
//! The order of reading is only a matter of speed.
//!
//! DataFusion's sort publishes such a threshold too, but it would come late: rows are held back until
//! there is a full batch, and one sensor's rows seldom fill one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type};
use datafusion::common::Result;
use parking_lot::Mutex;

use super::Selection;
use super::decode::Window;
use super::partition::Unit;
use super::row_groups::Bounds;
use super::vector::Mapper;

/// A key as a number that is greater the earlier the sort puts it. NULL is beyond any `i64`.
pub(crate) type Merit = i128;

/// A sort with a limit, whose first key is a column of the scan.
#[derive(Clone, Debug)]
pub struct TopK {
    pub column: usize,
    pub options: SortOptions,
    pub rows: usize,
    /// Whether a later key decides among rows that are equal in this one. If not, any will do.
    pub breaks_ties: bool,
    /// Whether it is plain that no row passes the conditions in which the key is NULL.
    pub rejects_nulls: bool,
    /// The best last place of any partition. DataFusion's sort shares its threshold in the same way.
    pub last_place: Arc<Mutex<Option<Merit>>>,
}

impl TopK {
    /// Bounds the memory of a [`TopKPruning`], which is not declared.
    pub const MAX_ROWS: usize = 100_000;

    fn merit_of_null(&self) -> Merit {
        if self.options.nulls_first { Merit::MAX - 1 } else { Merit::MIN }
    }

    fn merits_of(&self, keys: &dyn Array) -> Result<Int64Array> {
        let sense = if self.options.descending { 0 } else { !0 };
        if !keys.data_type().is_floating() {
            let keys = cast(keys, &DataType::Int64)?;
            return Ok(keys.as_primitive::<Int64Type>().unary(|key| key ^ sense));
        }
        // The bits of a negative number run backwards. Adding zero makes the two zeros one.
        let in_order = |key: f64| match (key + 0.0).to_bits() as i64 {
            bits @ 0.. => bits,
            bits => bits ^ i64::MAX,
        };
        let keys = cast(keys, &DataType::Float64)?;
        Ok(keys.as_primitive::<Float64Type>().unary(|key| in_order(key) ^ sense))
    }

    /// Which of `keys` have at least the merit `bar`.
    fn reach(&self, keys: &dyn Array, bar: Merit) -> Result<ArrayRef> {
        let merits = self.merits_of(keys)?;
        let reach = |row: usize| Merit::from(merits.values()[row]) >= bar;
        let reach = BooleanBuffer::collect_bool(merits.len(), reach);
        Ok(Arc::new(BooleanArray::from(match merits.nulls() {
            Some(nulls) if self.merit_of_null() >= bar => &reach | &!nulls.inner(),
            Some(nulls) => &reach & nulls.inner(),
            None => reach,
        })))
    }
}

/// The best keys among the rows that one partition has yielded.
pub(super) struct TopKPruning {
    order: TopK,
    field: Field,
    merits: BinaryHeap<Reverse<Merit>>,
    /// Tests keys against the bar that it is paired with.
    contenders: (Merit, Mapper),
}

impl TopKPruning {
    pub(super) fn new(order: TopK, selection: &Selection) -> TopKPruning {
        let field = selection.output_schema.field(order.column).clone();
        TopKPruning { order, field, merits: BinaryHeap::new(), contenders: Default::default() }
    }

    /// Narrows `window` to the rows that may be among the first, and says whether there are any.
    /// They must be yielded.
    pub(super) fn admit(&mut self, window: &mut Window) -> Result<bool> {
        if let Some(bar) = self.bar() {
            if self.contenders.0 != bar {
                self.contenders = (bar, Mapper::default());
            }
            let keys = window.column(self.order.column)?;
            let contenders = self.contenders.1.map(&keys, |keys| self.order.reach(&keys, bar))?;
            if !window.narrow(contenders.truths()) {
                return Ok(false);
            }
        }
        let keys = window.column(self.order.column)?;
        let rows = match window.wanted() {
            Some(wanted) => wanted.set_indices_u32().collect(),
            None => (0..window.len() as u32).collect(),
        };
        for merit in &self.order.merits_of(&keys.at(&rows)?)? {
            let merit = merit.map_or(self.order.merit_of_null(), Merit::from);
            if self.merits.len() < self.order.rows {
                self.merits.push(Reverse(merit));
            } else if let Some(mut last) = self.merits.peek_mut().filter(|it| it.0 < merit) {
                *last = Reverse(merit);
            }
        }
        let mut best = self.order.last_place.lock();
        *best = self.last_place().max(*best);
        Ok(true)
    }

    /// No row of `unit` has more.
    pub(super) fn promise(&self, unit: &Unit) -> Merit {
        let best = || {
            let Bounds { least, greatest, nulls } = unit.bounds(&self.field)?;
            let best = if self.order.options.descending { greatest } else { least };
            let merit = Merit::from(self.order.merits_of(&best.to_array().ok()?).ok()?.value(0));
            let has_nulls = nulls > 0 && !self.order.rejects_nulls;
            Some(if has_nulls { merit.max(self.order.merit_of_null()) } else { merit })
        };
        best().unwrap_or(Merit::MAX - 1)
    }

    /// Whether enough rows have been seen that no row of `unit` can take the place of.
    pub(super) fn rule_out(&self, unit: &Unit) -> bool {
        self.bar().is_some_and(|bar| self.promise(unit) < bar)
    }

    /// The least merit that a row needs in order to matter, once there are enough top-k pruning.
    fn bar(&self) -> Option<Merit> {
        let own = self.last_place().map(|last| last + Merit::from(!self.order.breaks_ties));
        // Rows that tie with another's are kept, since that may be from an earlier run of this plan.
        own.max(*self.order.last_place.lock())
    }

    fn last_place(&self) -> Option<Merit> {
        self.merits.peek().filter(|_| self.merits.len() == self.order.rows).map(|it| it.0)
    }
}
