//! `CASE` for a whole batch at once.
//!
//! DataFusion copies out the rows of each branch, evaluates the branch, and copies the results back together.
//! If the branches are cheap, it is several times quicker to evaluate each for all rows and then to choose.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, RecordBatch, make_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;
use datafusion::logical_expr::Operator::{
    And, Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Or, Plus,
};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, IsNotNullExpr, IsNullExpr, Literal, NotExpr, lit,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::Expr;
use super::doubles::Comparison;
use crate::scan::ONE_NAN_NAME;
use crate::scan::bits::overwrite;
use crate::scan::vector::{Dictionary, Vector};
use crate::tree::Walk;

/// Every branch costs a pass over all rows, so with more than these it pays to leave rows out.
const MOST_BRANCHES: usize = 8;

/// If `expr` is a `CASE` that chooses among constants: one that yields their keys as `BIGINT`s, and their dictionary.
pub(super) fn as_keys(expr: &Expr) -> Option<(Expr, Arc<Dictionary>)> {
    let case = expr.downcast_ref::<CaseExpr>()?;
    let constant = |it: &Expr| Some(it.downcast_ref::<Literal>()?.value().clone());
    let branches = case.when_then_expr();
    let mut values = branches.iter().map(|(_, then)| constant(then)).collect::<Option<Vec<_>>>()?;
    values.push(match case.else_expr() {
        Some(otherwise) => constant(otherwise)?,
        None => ScalarValue::try_from(values[0].data_type()).ok()?,
    });
    let numbered =
        branches.iter().zip(0_i64..).map(|((when, _), key)| (Arc::clone(when), lit(key)));
    let keys = CaseExpr::try_new(
        case.expr().cloned(),
        numbered.collect(),
        Some(lit(branches.len() as i64)),
    );
    Some((Arc::new(keys.ok()?), Dictionary::new(ScalarValue::iter_to_array(values).ok()?).ok()?))
}

/// An expression with the same values and the same errors as `expr`, which is over `schema`.
pub(super) fn with_eager_cases(expr: Expr, schema: &Schema) -> Result<Expr> {
    let rewritten = expr.transform_up(|expr| {
        Ok(match expr.downcast_ref().is_some_and(|case| suits(case, schema)) {
            true => Transformed::yes(Arc::new(EagerCase(expr)) as Expr),
            false => Transformed::no(expr),
        })
    });
    rewritten.data()
}

fn suits(case: &CaseExpr, schema: &Schema) -> bool {
    let is_all_cheap =
        |it: &Expr| matches!(it.exists(|part| Ok(!is_cheap(part, schema))), Ok(false));
    let has_one_type = |data_type: DataType| {
        let mut results =
            case.when_then_expr().iter().map(|(_, then)| then).chain(case.else_expr());
        matches!(
            data_type,
            DataType::Float64 | DataType::Int64 | DataType::Timestamp(..) | DataType::Duration(_)
        ) && results.all(|it| it.data_type(schema).is_ok_and(|it| it == data_type))
    };
    let is_condition =
        |(when, _): &(Expr, _)| matches!(when.data_type(schema), Ok(DataType::Boolean));
    case.expr().is_none()
        && case.when_then_expr().len() <= MOST_BRANCHES
        && case.children().into_iter().all(is_all_cheap)
        && case.when_then_expr().iter().all(is_condition)
        && case.data_type(schema).is_ok_and(has_one_type)
}

/// Whether the outermost step of `expr` takes about a nanosecond a row, whatever the values.
fn is_cheap(expr: &Expr, schema: &Schema) -> bool {
    if let Some(binary) = expr.downcast_ref::<BinaryExpr>() {
        return matches!(
            binary.op(),
            Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or | Plus | Minus | Multiply
        );
    }
    if let Some(call) = expr.downcast_ref::<ScalarFunctionExpr>() {
        return matches!(
            call.name(),
            ONE_NAN_NAME | "abs" | "checked_add" | "checked_sub" | "checked_mul"
        );
    }
    if let Some(cast) = expr.downcast_ref::<CastExpr>() {
        return cast.cast_type().is_numeric()
            && cast.expr().data_type(schema).is_ok_and(|it| it.is_integer());
    }
    // One that fails is evaluated twice, so they must not nest deeply.
    if expr.is::<EagerCase>() {
        let has_no_other =
            |it: &Expr| matches!(it.exists(|it| Ok(it.is::<EagerCase>())), Ok(false));
        return expr.children().into_iter().all(has_no_other);
    }
    expr.is::<Column>()
        || expr.is::<Literal>()
        || expr.is::<Comparison>()
        || expr.is::<NotExpr>()
        || expr.is::<IsNullExpr>()
        || expr.is::<IsNotNullExpr>()
}

/// A [`CaseExpr`] that [`suits`].
#[derive(Debug, Eq)]
struct EagerCase(Expr);

impl EagerCase {
    /// This may fail on a row that SQL would not have tried.
    fn for_all_rows(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let (case, rows) =
            (self.0.downcast_ref::<CaseExpr>().expect("it was made of one"), batch.num_rows());
        let evaluate = |expr: &Expr| expr.evaluate(batch)?.into_array(rows);
        let branches = case.when_then_expr().iter().map(|(when, then)| (Some(when), then));
        let (mut values, mut is_valid) = (Vec::new(), BooleanBuffer::new_unset(rows));
        let mut data_type = DataType::Null;
        // The first branch that holds has the last word.
        for (when, then) in branches.chain(case.else_expr().map(|it| (None, it))).rev() {
            let holds = match when {
                Some(when) => Vector::Plain(evaluate(when)?).truths(),
                None => BooleanBuffer::new_set(rows),
            };
            let results = evaluate(then)?.to_data();
            match &results.buffer::<u64>(0)[..rows] {
                last if values.is_empty() => values = last.to_vec(),
                earlier => overwrite(&mut values, earlier, &holds),
            }
            is_valid = match results.nulls() {
                Some(nulls) => &(&is_valid & &!&holds) | &(nulls.inner() & &holds),
                None => &is_valid | &holds,
            };
            data_type = results.data_type().clone();
        }
        let chosen = ArrayData::builder(data_type).len(rows).add_buffer(values.into());
        Ok(make_array(chosen.nulls(Some(NullBuffer::new(is_valid))).build()?))
    }
}

impl PhysicalExpr for EagerCase {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        self.for_all_rows(batch).map(ColumnarValue::Array).or_else(|_| self.0.evaluate(batch))
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn children(&self) -> Vec<&Expr> {
        self.0.children()
    }

    fn with_new_children(self: Arc<Self>, operands: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(EagerCase(Arc::clone(&self.0).with_new_children(operands)?)))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(f)
    }
}

impl fmt::Display for EagerCase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl PartialEq for EagerCase {
    fn eq(&self, other: &Self) -> bool {
        *self.0 == *other.0
    }
}

impl std::hash::Hash for EagerCase {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}
