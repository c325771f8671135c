//! Conditions and outputs over [`Vectors`] that have left their scan, such as those of a window.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::physical_expr::expressions::LambdaExpr;
use datafusion::physical_expr::split_conjunction;

use super::formula::{Formula, TermState};
use super::{Computation, Expr, merged};
use crate::scan::vector::{Mask, Vector, Vectors};
use crate::tree::Walk;

/// Works a [`Computation`] out for one batch after another, and remembers what it has made of their dictionaries.
pub struct Calculator {
    input: SchemaRef,
    conditions: Vec<Step>,
    outputs: Vec<Output>,
}

enum Output {
    Formula(Step),
    /// A lambda refers to its variables by their place after the columns, so it needs all of those.
    WithLambda(Expr),
}

struct Step {
    formula: Formula,
    states: Vec<TermState>,
}

impl Calculator {
    /// The batches have the schema `input`. Unlike a scan's, the outputs may have lambdas.
    pub fn new(computation: &Computation, input: &SchemaRef) -> Result<Calculator> {
        let step = |expr: &Expr| {
            let formula = Formula::new(expr, input, computation.grain_of)?;
            Ok(Step { states: vec![TermState::new(None); formula.terms.len()], formula })
        };
        let output = |expr: &Expr| match expr.exists(|it| Ok(it.is::<LambdaExpr>()))? {
            true => Ok(Output::WithLambda(Arc::clone(expr))),
            false => step(expr).map(Output::Formula),
        };
        let conditions = merged(computation.conditions.iter().flat_map(split_conjunction).cloned());
        Ok(Calculator {
            input: Arc::clone(input),
            conditions: conditions.iter().map(step).collect::<Result<_>>()?,
            outputs: computation.outputs.iter().map(output).collect::<Result<_>>()?,
        })
    }

    /// The outputs for the rows of `batch` that meet the conditions. If none does, there are no columns.
    pub fn apply(&mut self, batch: &Vectors) -> Result<Vectors> {
        let wanted = self.wanted(batch)?.map(Mask::new);
        let rows = wanted.as_ref().map_or(batch.rows, Mask::rows);
        if rows == 0 {
            return Ok(Vectors::default());
        }
        let wanted = wanted.filter(|_| rows < batch.rows);
        let mut filtered: Vec<Option<Vector>> = vec![None; batch.columns.len()];
        let mut column = |index: usize| match (&wanted, &mut filtered[index]) {
            (None, _) => Ok(batch.columns[index].clone()),
            (_, Some(column)) => Ok(column.clone()),
            (Some(wanted), slot) => Ok(slot.insert(batch.columns[index].filter(wanted)?).clone()),
        };
        let columns = self.outputs.iter_mut().map(|output| match output {
            Output::Formula(step) => {
                let columns = step.formula.columns.iter().map(|&it| column(it));
                let columns = columns.collect::<Result<Vec<_>>>()?;
                (step.by_shortcut(&columns, rows))
                    .or_else(|_| step.formula.as_written(&columns, rows, None))
            }
            Output::WithLambda(expr) => {
                let columns = (0..batch.columns.len()).map(&mut column).collect::<Result<_>>()?;
                let batch = Vectors { columns, rows }.to_batch(&self.input)?;
                expr.evaluate(&batch)?.into_array(rows).map(Vector::Plain)
            }
        });
        Ok(Vectors { columns: columns.collect::<Result<_>>()?, rows })
    }

    /// `None` if there are no conditions.
    fn wanted(&mut self, batch: &Vectors) -> Result<Option<BooleanBuffer>> {
        let columns = |step: &Step| {
            Vec::from_iter(step.formula.columns.iter().map(|&it| batch.columns[it].clone()))
        };
        let narrowed = |wanted: Option<BooleanBuffer>, passed: Vector| match wanted {
            Some(wanted) => &wanted & &passed.truths(),
            None => passed.truths(),
        };
        let is_empty = |it: &Option<BooleanBuffer>| it.as_ref().is_some_and(|it| !it.has_true());
        let (mut wanted, mut failed) = (None, Vec::new());
        for step in &mut self.conditions {
            match step.by_shortcut(&columns(step), batch.rows) {
                Ok(passed) => wanted = Some(narrowed(wanted, passed)),
                Err(_) => failed.push(&*step),
            }
            if is_empty(&wanted) {
                return Ok(wanted);
            }
        }
        // One condition may be there to guard another, so these are tried in the order written.
        for step in failed {
            let rows = wanted.clone().map(BooleanArray::from);
            let passed = step.formula.as_written(&columns(step), batch.rows, rows.as_ref())?;
            wanted = Some(narrowed(wanted, passed));
            if is_empty(&wanted) {
                break;
            }
        }
        Ok(wanted)
    }
}

impl Step {
    fn by_shortcut(&mut self, columns: &[Vector], rows: usize) -> Result<Vector> {
        self.formula.tabulate_times(columns, &mut self.states);
        self.formula.by_shortcut(columns, rows, &mut self.states)
    }
}
