//! Chooses the common type of values that meet, where DataFusion would choose one that loses them.
//!
//! ```sql
//! SELECT x > CAST(0 AS DECIMAL(9, 2)) FROM (VALUES (1e-20), (1e300)) AS t(x)
//! ----
//! true
//! true
//! ```
//!
//! ```sql
//! SELECT max(x) FROM (SELECT CAST(0 AS DECIMAL(9, 2)) AS x UNION ALL SELECT 1e-20)
//! ----
//! 1e-20
//! ```
//!
//! ```sql
//! SELECT TIMESTAMP '9999-12-31 00:00:00' > DATE '2026-03-21'
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT x ~ '.*' FROM (VALUES ('a'), (NULL)) AS t(x)
//! ----
//! true
//! NULL
//! ```
//!
//! It takes a decimal of 15 places over a float, and nanoseconds, which end in 2262, over a date,
//! text or microseconds. Here the casts are written before its coercion can add its own. This runs
//! once, on the plan as it was written, since it treats [literals] apart from other constants.

use std::sync::Arc;

use arrow::datatypes::DataType::{self, Boolean, Date32, Duration, Float64, Interval, Timestamp};
use arrow::datatypes::Field;
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond, Second};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::{type_union_coercion, type_union_resolution};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Cast, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Projection, TryCast,
    Union, Values, cast, lit,
};
use datafusion::optimizer::analyzer::type_coercion::coerce_union_schema;

use super::{as_cast, literals, operators, untyped};
use crate::dialect::functions::span;
use crate::dialect::functions::time::{instant, is_utc, wall_clock};
use crate::dialect::rewrite;
use crate::error::Error;

/// Beyond this, a `DOUBLE` does not hold every integer.
const MOST_WHOLE_DOUBLE: u64 = 1 << 53;

pub(super) fn choose_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Once a type has changed, so may the columns of every operator that is visited later.
    let mut has_changed = false;
    let chosen = plan.transform_up_with_subqueries(|node| {
        let is_candidate =
            |it: &Expr| !matches!(it, Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_));
        let node = rewrite::expressions(node, is_candidate, |expr, schema| {
            expr.transform_up(|it| within(it, schema))
        })?;
        has_changed |= node.transformed;
        let node = match node.data {
            LogicalPlan::Union(union) => of_union(union, &mut has_changed)?,
            LogicalPlan::Values(values) => of_values(values, &mut has_changed)?,
            LogicalPlan::Limit(mut limit) => {
                limit.skip.iter_mut().chain(&mut limit.fetch).for_each(|it| untyped::as_count(it));
                LogicalPlan::Limit(limit)
            }
            LogicalPlan::Join(mut join) => {
                let schema = merge_schema(&[&join.left, &join.right]);
                join.on.iter_mut().for_each(|(left, right)| _ = unify(vec![left, right], &schema));
                LogicalPlan::Join(join)
            }
            node => node,
        };
        Ok(Transformed::yes(if has_changed { node.recompute_schema()? } else { node }))
    });
    chosen.data()
}

fn within(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let has_changed = match &mut expr {
        Expr::BinaryExpr(test)
            if matches!(
                test.op,
                Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
            ) =>
        {
            unify_compared(vec![&mut test.left, &mut test.right], schema)
        }
        Expr::BinaryExpr(test)
            if matches!(test.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch) =>
        {
            keep_as_regex(&mut test.right)
        }
        Expr::BinaryExpr(arithmetic) => operators::retype(arithmetic, schema),
        Expr::Between(test) => {
            unify_compared(vec![&mut test.expr, &mut test.low, &mut test.high], schema)
        }
        Expr::InList(test) => {
            unify([&mut *test.expr].into_iter().chain(&mut test.list).collect(), schema)
        }
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) = case
                .when_then_expr
                .iter_mut()
                .map(|(when, then)| (&mut **when, &mut **then))
                .unzip();
            let compared = case
                .expr
                .as_deref_mut()
                .is_some_and(|it| unify([it].into_iter().chain(whens).collect(), schema));
            let mut results: Vec<_> =
                thens.into_iter().chain(case.else_expr.as_deref_mut()).collect();
            compared
                | unify(results.iter_mut().map(|it| &mut **it).collect(), schema)
                | show_type_of_case(results, schema)
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. }) => {
            let columns = subquery.subquery.schema();
            match (expr.get_type(schema), columns.fields().first()) {
                (Ok(ours), Some(theirs))
                    if let Some(to) = common_type(&[ours.clone(), theirs.data_type().clone()]) =>
                {
                    **expr = as_type(std::mem::take(expr), &ours, &to);
                    subquery.subquery = with_types(&subquery.subquery, &[Some(to)])?;
                    true
                }
                _ => false,
            }
        }
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            amend_cast(value, field.data_type(), schema)
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("nullif", [value, other])
                if [&*value, &*other]
                    .iter()
                    .any(|it| matches!(it.get_type(schema), Ok(Interval(_)))) =>
            {
                call.func = span::NULL_IF.udf();
                true
            }
            ("coalesce" | "nvl" | "nullif" | "greatest" | "least" | "make_array", values) => {
                unify(values.iter_mut().collect(), schema)
            }
            ("compare_any", [value, _, Expr::ScalarFunction(array)])
                if array.name() == "make_array" =>
            {
                let mut compared: Vec<_> = [value].into_iter().chain(&mut array.args).collect();
                untyped::as_numbers(&mut compared, schema)
            }
            ("regexp_like", [_, pattern, ..]) => keep_as_regex(pattern),
            ("round" | "trunc", [value, _]) => {
                literals::exact(value).map(|exact| *value = exact).is_some()
            }
            ("timezone", [zone, time]) => check_second_zone(zone, time, schema).map(|()| false)?,
            _ => false,
        },
        _ => false,
    };
    Ok(Transformed::new_transformed(expr, has_changed))
}

/// DataFusion turns `x ~ '.*'` into `x IS NOT NULL`, and an escaped backslash into a `LIKE` that
/// takes it for an escape. It leaves alone a pattern that ends in an empty group.
pub(super) fn keep_as_regex(pattern: &mut Expr) -> bool {
    let written = as_cast(pattern).map_or(&*pattern, |(written, _)| written);
    let written = written.as_literal().and_then(|it| it.try_as_str()?);
    let is_mistaken = |it: &&str| *it == ".*" || it.contains(r"\\") && !it.ends_with(")()");
    let kept = written.filter(is_mistaken).map(|it| lit(format!("(?:{it})()")));
    kept.map(|kept| *pattern = kept).is_some()
}

/// Until coercion, DataFusion takes the type of a `CASE` to be that of its first result.
fn show_type_of_case(results: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let typed = results.into_iter().filter_map(|it| Some((it.get_type(schema).ok()?, it)));
    let mut typed = typed.filter(|(data_type, _)| !data_type.is_null());
    let Some((from, first)) = typed.next() else { return false };
    let to =
        typed.try_fold(from.clone(), |common, (other, _)| type_union_coercion(&common, &other));
    let to = to.filter(|to| *to != from && !to.is_string());
    to.map(|to| *first = cast(std::mem::take(first), to)).is_some()
}

fn amend_cast(value: &mut Expr, to: &DataType, schema: &DFSchema) -> bool {
    let amended = match to {
        _ if to.is_integer() || to.is_decimal() => literals::exact(value),
        _ if to.is_floating() => literals::nearest_double(value),
        // A number is taken for seconds since 1970, as DataFusion has it.
        Timestamp(Microsecond, None) if value.get_type(schema).is_ok_and(|it| it.is_integer()) => {
            Some(cast(cast(value.clone(), DataType::Int64), Timestamp(Second, None)))
        }
        _ => None,
    };
    amended.map(|amended| *value = amended).is_some()
}

/// `ts AT TIME ZONE 'UTC' AT TIME ZONE zone` is how Postgres's users find the local time of a column
/// that they declared as `TIMESTAMP`. Ours holds instants, for which it moves them the other way.
fn check_second_zone(zone: &Expr, time: &Expr, schema: &DFSchema) -> Result<()> {
    let is_in_utc = |zone: &Expr| {
        zone.as_literal()
            .and_then(|it| it.try_as_str()?)
            .is_some_and(|it| is_utc(&it.to_uppercase()))
    };
    if let Expr::ScalarFunction(first) = time
        && let ("timezone", [first_zone, time]) = (first.name(), &first.args[..])
        && is_in_utc(first_zone)
        && !is_in_utc(zone)
        && matches!(time.get_type(schema)?, Timestamp(_, Some(_)))
    {
        return Err(Error::invalid(
            "a TIMESTAMP column is in UTC already, so for its local time leave out AT TIME ZONE 'UTC'; \
             to read its digits as another zone's, write CAST(ts AS TIMESTAMP) AT TIME ZONE zone",
        )
        .into());
    }
    Ok(())
}

/// As [`unify`], for values that are only compared. In UTC a zone changes nothing, so a column
/// without one is left as it is, and can still be seen through.
pub(super) fn unify_compared(mut operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let is_of =
        |it: &Expr, data_type: DataType| it.get_type(schema).is_ok_and(|it| it == data_type);
    let mut has_changed = false;
    if operands.iter().any(|it| it.any_column_refs() && is_of(it, wall_clock())) {
        for constant in
            operands.iter_mut().filter(|it| !it.any_column_refs() && is_of(it, instant()))
        {
            **constant = cast(std::mem::take(constant), wall_clock());
            has_changed = true;
        }
    }
    has_changed | unify(operands, schema)
}

/// Brings values that meet to one type, if DataFusion's choice would be a bad one.
pub(super) fn unify(mut operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    untyped::as_numbers(&mut operands, schema) | unify_typed(operands, schema)
}

fn unify_typed(mut operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let Ok(types) = operands.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()
    else {
        return false;
    };
    let is_huge = |it: &&mut Expr| match it.as_literal() {
        Some(ScalarValue::Int64(Some(whole))) => whole.unsigned_abs() >= MOST_WHOLE_DOUBLE,
        Some(ScalarValue::Float64(Some(float))) => float.abs() >= MOST_WHOLE_DOUBLE as f64,
        _ => false,
    };
    if types.iter().any(DataType::is_decimal)
        || types.contains(&DataType::Int64) && operands.iter().any(is_huge)
    {
        let floats = (0..types.len()).filter(|&at| types[at].is_floating());
        let exact: Option<Vec<_>> =
            floats.map(|at| Some((at, literals::exact(operands[at])?))).collect();
        if let Some(exact) = exact {
            let has_changed = !exact.is_empty();
            exact.into_iter().for_each(|(at, exact)| *operands[at] = exact);
            return has_changed;
        }
    }
    let Some(to) = common_type(&types) else { return false };
    for (operand, from) in operands.into_iter().zip(&types) {
        *operand = as_type(std::mem::take(operand), from, &to);
    }
    true
}

pub(crate) fn common_type(types: &[DataType]) -> Option<DataType> {
    let any = |test: fn(&DataType) -> bool| types.iter().any(test);
    let all = |test: fn(&DataType) -> bool| {
        types.iter().all(|it| test(it) || it.is_null() || it.is_string())
    };
    let mut known = types.iter().filter(|it| !it.is_null());
    let first = known.next()?;
    if known.all(|it| it == first) {
        None
    } else if any(DataType::is_decimal) && any(DataType::is_floating) {
        all(DataType::is_numeric).then_some(Float64)
    } else if any(|it| matches!(it, Timestamp(..))) {
        let is_ours = all(|it| {
            matches!(it, Timestamp(_, zone) if zone.as_deref().is_none_or(is_utc)) || *it == Date32
        });
        let is_fine = all(|it| matches!(it, Timestamp(Nanosecond, _)));
        let has_zone = any(|it| matches!(it, Timestamp(_, Some(_))));
        (is_ours && !is_fine).then(|| if has_zone { instant() } else { wall_clock() })
    } else if any(|it| matches!(it, Interval(_) | Duration(_))) {
        all(|it| matches!(it, Interval(_) | Duration(_))).then_some(Interval(MonthDayNano))
    } else {
        (any(|it| *it == Boolean) && all(|it| *it == Boolean)).then_some(Boolean)
    }
}

pub(super) fn as_type(expr: Expr, from: &DataType, to: &DataType) -> Expr {
    match literals::nearest_double(&expr) {
        Some(nearest) if *to == Float64 => nearest,
        _ if from == to => expr,
        _ => cast(expr, to.clone()),
    }
}

/// `plan` with its first columns cast to those of `types` that are given.
fn with_types(plan: &Arc<LogicalPlan>, types: &[Option<DataType>]) -> Result<Arc<LogicalPlan>> {
    let columns =
        plan.schema().iter().enumerate().map(|(at, column @ (table, field))| match types.get(at) {
            Some(Some(to)) if to != field.data_type() => {
                cast(Expr::from(column), to.clone()).alias_qualified(table.cloned(), field.name())
            }
            _ => Expr::from(column),
        });
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::clone(plan))?)))
}

fn of_union(mut union: Union, has_changed: &mut bool) -> Result<LogicalPlan> {
    *has_changed |= untyped::as_numbers_in(&mut union)?;
    let common = |at: usize| {
        let types =
            union.inputs.iter().map(|it| Some(it.schema().fields().get(at)?.data_type().clone()));
        let types: Vec<DataType> = types.collect::<Option<_>>()?;
        common_type(&types).filter(|_| !types.iter().any(DataType::is_string))
    };
    let types: Vec<_> = (0..union.schema.fields().len()).map(common).collect();
    if types.iter().any(Option::is_some) {
        union.inputs =
            union.inputs.iter().map(|it| with_types(it, &types)).collect::<Result<_>>()?;
        *has_changed = true;
    }
    if *has_changed {
        union = Union::try_new_with_loose_types(union.inputs)?;
    }
    // Until coercion, its types would be those of its first input.
    let Ok(common) = coerce_union_schema(&union.inputs) else {
        return Ok(LogicalPlan::Union(union));
    };
    let fields = union.schema.iter().zip(common.fields()).map(|((table, field), common)| {
        let differs = field.data_type() != common.data_type() && !common.data_type().is_string();
        *has_changed |= differs;
        let data_type = if differs { common } else { field }.data_type().clone();
        (table.cloned(), Arc::new(Field::clone(field).with_data_type(data_type)))
    });
    union.schema =
        Arc::new(DFSchema::new_with_metadata(fields.collect(), union.schema.metadata().clone())?);
    Ok(LogicalPlan::Union(union))
}

/// Its cells were cast to the types of its columns as it was planned, so that choice is undone.
fn of_values(mut values: Values, has_changed: &mut bool) -> Result<LogicalPlan> {
    let (no_columns, mut is_retyped) = (DFSchema::empty(), false);
    for (at, field) in values.schema.fields().iter().enumerate() {
        let chosen = field.data_type();
        if chosen.is_decimal() || matches!(chosen, Timestamp(Nanosecond, _)) {
            let written = values.values.iter().map(|row| match &row[at] {
                Expr::Cast(cast) if cast.field.data_type() == chosen => Expr::clone(&cast.expr),
                cell => cell.clone(),
            });
            let mut written: Vec<_> = written.collect();
            let mut types =
                written.iter().map(|it| it.get_type(&no_columns)).collect::<Result<Vec<_>>>()?;
            types.retain(|it| !it.is_null());
            let was_inferred = !types.iter().any(DataType::is_string)
                && type_union_resolution(&types).as_ref() == Some(chosen);
            if was_inferred && unify(written.iter_mut().collect(), &no_columns) {
                values.values.iter_mut().zip(written).for_each(|(row, cell)| row[at] = cell);
                is_retyped = true;
                continue;
            }
        }
        for row in values.values.iter_mut().filter(|_| *has_changed) {
            let from = row[at].get_type(&no_columns)?;
            row[at] = as_type(std::mem::take(&mut row[at]), &from, chosen);
        }
    }
    *has_changed |= is_retyped;
    if is_retyped {
        LogicalPlanBuilder::values(values.values)?.build()
    } else {
        Ok(LogicalPlan::Values(values))
    }
}
