//! Readings as the keys of windows. That is cheap if their values repeat, as those of a sensor that rounds them do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_exec::scan::Reader;
use apiary_exec::tree::Walk;
use arrow::array::AsArray;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Volatility, cast, create_udf,
};

use super::low_memory::{dictionary_bytes, sample};

/// What a value takes in a compressed dictionary.
const VALUE_BYTES: u64 = 3;

/// About how many values some columns have, by their names.
pub type Repeating = BTreeMap<String, u64>;

/// Those of the numbers by which the windows of `plan` part or rank their rows that repeat.
pub async fn keys_of_windows(state: &SessionState, plan: &LogicalPlan) -> Result<Repeating> {
    let mut samples = BTreeMap::new();
    plan.apply(|node| {
        let LogicalPlan::Window(window) = node else { return Ok(TreeNodeRecursion::Continue) };
        for call in &window.window_expr {
            let Expr::WindowFunction(call) = call.clone().unalias_nested().data else { continue };
            let type_of = |key: &Expr| key.get_type(window.input.schema());
            let keys = call.params.partition_by.iter();
            let keys = keys.filter(|it| type_of(it).is_ok_and(|it| it.is_floating()));
            let order = call.params.order_by.iter().map(|it| &it.expr);
            let keys =
                keys.chain(order.take_while(|it| type_of(it).is_ok_and(|it| it.is_numeric())));
            let columns = keys.filter_map(|key| made_from(key, &window.input)).flatten();
            samples.extend(
                columns.filter_map(|(it, scan)| sample(&it.into(), scan)).map(|it| (it.1, it.0)),
            );
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut repeating = Repeating::new();
    for (column, file) in samples {
        let bytes = dictionary_bytes(&*Reader::of(&state.task_ctx())?, &file, &column).await;
        repeating.extend(bytes.map(|bytes| (column, bytes.div_ceil(VALUE_BYTES))));
    }
    Ok(repeating)
}

/// Whether this `key` of `rows` is made from columns that are all among those.
pub(super) fn repeats(key: &Expr, rows: &LogicalPlan, repeating: &Repeating) -> bool {
    let columns = made_from(key, rows).filter(|all| !all.is_empty());
    columns.is_some_and(|all| all.iter().all(|(it, _)| repeating.contains_key(&it.name)))
}

/// The stored columns from which this `key` of `rows` is worked out row by row, each with its scan.
fn made_from<'a>(key: &Expr, mut rows: &'a LogicalPlan) -> Option<Vec<(Column, &'a LogicalPlan)>> {
    use LogicalPlan::{Filter, Join, Projection, SubqueryAlias, TableScan, Window};
    let mut columns = BTreeSet::from_iter(key.column_refs().into_iter().cloned());
    loop {
        let has_all = |input: &&LogicalPlan| columns.iter().all(|it| input.schema().has_column(it));
        match rows {
            TableScan(_) => return Some(columns.into_iter().map(|it| (it, rows)).collect()),
            Filter(_) | Join(_) | Window(_) => rows = rows.inputs().into_iter().find(has_all)?,
            Projection(_) | SubqueryAlias(_) => {
                let (input, mut below) = (rows.inputs()[0], BTreeSet::new());
                for column in &columns {
                    let at = rows.schema().maybe_index_of_column(column)?;
                    match rows {
                        Projection(it) => {
                            below.extend(it.expr[at].column_refs().into_iter().cloned())
                        }
                        _ => below.extend([input.schema().qualified_field(at).into()]),
                    }
                }
                (rows, columns) = (input, below);
            }
            _ => return None,
        }
    }
}

/// If `key` is a float, an integer that ties and sorts just as it does in a window, which goes by its bits.
pub(super) fn as_integer(key: Expr, schema: &DFSchema) -> Result<Expr> {
    if !key.get_type(schema)?.is_floating() {
        return Ok(key);
    }
    let of_all = |floats: &[ColumnarValue]| {
        let floats = &ColumnarValue::values_to_arrays(floats)?[0];
        let integers = floats.as_primitive::<Float64Type>().unary::<_, Int64Type>(|float| {
            let bits = float.to_bits().cast_signed();
            if bits < 0 { bits ^ i64::MAX } else { bits }
        });
        Ok(ColumnarValue::Array(Arc::new(integers)))
    };
    let (float, immutable) = (DataType::Float64, Volatility::Immutable);
    let function =
        create_udf("as_integer", vec![float.clone()], DataType::Int64, immutable, Arc::new(of_all));
    Ok(function.call(vec![cast(key, float)]))
}
