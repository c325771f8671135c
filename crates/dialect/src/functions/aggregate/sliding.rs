//! ```sql
//! SELECT avg(v) OVER (ORDER BY k ROWS 1 PRECEDING) FROM (VALUES (1, 3.4e38), (2, 1), (3, 2)) t(k, v)
//! ----
//! 3.4e38
//! 1.7e38
//! 1.5
//! ```
//!
//! DataFusion 55 answers 0 for the last row, where the frame holds 1 and 2. It subtracts the rows
//! that leave a frame, and subtraction cannot undo rounding, a NaN or an infinity, so one bad
//! reading spoils the rest of its partition.
//!
//! Here nothing is subtracted. The frame is a queue made of two stacks. New rows go on one, which
//! keeps their combined state. The other holds the older rows, each as the state of itself and of
//! all that came after it on that stack, so removing the oldest uncovers the state of the rest. When
//! that stack is empty, the new rows are moved over. Each row is thus added twice, however long the
//! frame is, and an answer depends only on rows that are in its frame.

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

use super::fold::{Answer, Fold, for_each_row};

#[derive(Debug)]
pub(super) struct Sliding<F: Fold> {
    /// The last is the state of all the older rows, and the first is that of the newest of them.
    older: Vec<F>,
    newer: Vec<F::Row>,
    state_of_newer: F,
    answer: Answer<F>,
}

impl<F: Fold> Sliding<F> {
    pub(super) fn new(answer: Answer<F>) -> Self {
        Self { older: Vec::new(), newer: Vec::new(), state_of_newer: F::default(), answer }
    }

    fn remove_oldest(&mut self) {
        if self.older.is_empty() {
            let mut state = F::default();
            self.older.extend(self.newer.drain(..).rev().map(|row| {
                state.add(row);
                state
            }));
            self.state_of_newer = F::default();
        }
        self.older.pop().expect("a row leaves a frame only after it has entered");
    }
}

impl<F: Fold> Accumulator for Sliding<F> {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for_each_row::<F>(arguments, None, |_, row| {
            self.newer.push(row);
            self.state_of_newer.add(row);
        })
    }

    /// Rows leave in the order in which they entered, so only their number matters.
    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for_each_row::<F>(arguments, None, |_, _| self.remove_oldest())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut state = self.older.last().copied().unwrap_or_default();
        state.merge(&self.state_of_newer);
        self.answer.of(&state)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving frame has no partial state")
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.older.capacity() * size_of::<F>()
            + self.newer.capacity() * size_of::<F::Row>()
    }
}
