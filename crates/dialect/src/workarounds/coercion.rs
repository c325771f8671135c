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
//! once, on the plan as it was written.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType::{
    self, Boolean, Date32, Decimal128, Duration, Float32, Float64, Interval, List, Timestamp,
};
use arrow::datatypes::Field;
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond, Second};
use datafusion::common::tree_node::Transformed;
use datafusion::common::utils::{base_type, coerced_type_with_base_type_only};
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::binary::type_union_coercion;
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Case, Cast, Distinct, Expr, ExprSchemable, Join, LogicalPlan, Operator, Projection, TryCast,
    Union, cast, lit,
};
use datafusion::optimizer::analyzer::type_coercion::coerce_union_schema;

use super::conversions::nearest_double;
use super::{
    as_cast, bare_numeric, bits, by_digits, column_types, inner_nulls, multisets, operators,
    quotients, rare_forms, untyped,
};
use crate::functions::time::{instant, is_utc, wall_clock};
use crate::functions::{self, span};
use crate::rewrite;
use crate::time_zone::WRITTEN;

/// A `DOUBLE` tells apart all numbers of up to so many digits.
const DIGITS_OF_A_DOUBLE: u8 = 15;

/// If `plan` has been transformed, the schemas of its operators may be out of date.
pub(crate) fn choose_types(plan: Transformed<LogicalPlan>) -> Result<LogicalPlan> {
    let plan = plan.transform_data(quotients::keep_fractions)?;
    let plan = plan.transform_data(super::total_spans::keep_parts)?;
    Chooser { has_changed: plan.transformed, outer: Vec::new() }.choose(plan.data)
}

/// Visits each operator after its inputs and its subqueries.
pub(super) struct Chooser {
    /// Once a type has changed, so may the columns of every operator that is visited later.
    has_changed: bool,
    /// The columns that a subquery here could refer to, as planned and as they now are, innermost last.
    outer: Vec<(DFSchemaRef, DFSchemaRef)>,
}

impl Chooser {
    pub(super) fn choose(&mut self, mut node: LogicalPlan) -> Result<LogicalPlan> {
        match node {
            LogicalPlan::RecursiveQuery(query) => return column_types::of_recursion(self, query),
            LogicalPlan::Values(ref mut values) => column_types::uncast_cells(values),
            _ => {}
        }
        let (depth, is_join) = (self.outer.len(), matches!(node, LogicalPlan::Join(_)));
        let mut inputs = Vec::new();
        let node = node.map_children(|input| {
            let planned = Arc::clone(input.schema());
            let input = self.choose(input)?;
            // The right side of a join may be `LATERAL`.
            let seen = if is_join { &mut self.outer } else { &mut inputs };
            seen.push((planned, Arc::clone(input.schema())));
            Ok(Transformed::yes(input))
        })?;
        self.outer.append(&mut inputs);
        let node = node.data.map_subplans(|it| self.choose(it).map(Transformed::yes))?;
        self.outer.truncate(depth);
        self.of_operator(node.data)
    }

    /// For a plan in which the type of some column has been changed.
    pub(super) fn choose_again(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        self.has_changed = true;
        self.choose(node)
    }

    fn of_operator(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let is_candidate =
            |it: &Expr| !matches!(it, Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_));
        let node = rewrite::expressions(node, is_candidate, |expr, schema| {
            expr.transform_up(|mut it| match self.retype_outer(&mut it) {
                true => Ok(Transformed::yes(it)),
                false => within(it, schema),
            })
        })?;
        self.has_changed |= node.transformed;
        let node = match node.data {
            LogicalPlan::Union(union) => of_union(union, &mut self.has_changed)?,
            LogicalPlan::Values(values) => {
                let planned = Arc::clone(&values.schema);
                let values = column_types::of_values(values)?;
                self.has_changed |= *values.schema() != planned;
                values
            }
            LogicalPlan::Subquery(mut subquery) => {
                subquery.outer_ref_columns.iter_mut().for_each(|it| _ = self.retype_outer(it));
                LogicalPlan::Subquery(subquery)
            }
            LogicalPlan::Sort(mut sort) => {
                inner_nulls::split_keys(&mut sort.expr, sort.input.schema());
                LogicalPlan::Sort(sort)
            }
            LogicalPlan::Distinct(Distinct::On(mut distinct)) => {
                // The first keys must stay those of the `ON`.
                if let Some(keys) = &mut distinct.sort_expr {
                    let mut others = keys.split_off(distinct.on_expr.len().min(keys.len()));
                    inner_nulls::split_keys(&mut others, distinct.input.schema());
                    keys.append(&mut others);
                }
                LogicalPlan::Distinct(Distinct::On(distinct))
            }
            LogicalPlan::Limit(mut limit) => {
                limit.skip.iter_mut().chain(&mut limit.fetch).for_each(|it| untyped::as_count(it));
                LogicalPlan::Limit(limit)
            }
            LogicalPlan::Join(mut join) => {
                if multisets::is_set_operation(&join) {
                    self.has_changed |= widen_kept_rows(&mut join)?;
                }
                let schema = merge_schema(&[&join.left, &join.right]);
                join.on.iter_mut().for_each(|(left, right)| {
                    _ = unify_by(ordered_type, vec![left, right], &schema)
                });
                LogicalPlan::Join(join)
            }
            node => node,
        };
        if self.has_changed { node.recompute_schema() } else { Ok(node) }
    }

    /// A reference to an outer query carries the type that its column had when it was planned.
    fn retype_outer(&self, reference: &mut Expr) -> bool {
        let Expr::OuterReferenceColumn(field, column) = reference else { return false };
        let chosen = self.outer.iter().rev().find_map(|(planned, chosen)| {
            let at = planned.iter().position(|(table, it)| {
                (table, it.name(), it.data_type())
                    == (column.relation.as_ref(), &column.name, field.data_type())
            })?;
            chosen.fields().get(at)
        });
        let chosen = chosen.map(|it| it.data_type()).filter(|it| *it != field.data_type());
        chosen.map(|to| *field = Field::clone(field).with_data_type(to.clone()).into()).is_some()
    }
}

fn within(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    if bare_numeric::narrow_rounded(&mut expr, schema) {
        return Ok(Transformed::yes(expr));
    }
    if let Some(test) = inner_nulls::of_row(&expr, schema) {
        return Ok(Transformed::yes(test));
    }
    inner_nulls::spare_selector(&mut expr);
    crate::text_intervals::refuse(&expr, schema)?;
    let is_limited = rare_forms::limit_centroids(&mut expr)?;
    let has_new_keys = match &mut expr {
        Expr::WindowFunction(call) => inner_nulls::split_keys(&mut call.params.order_by, schema),
        // The order of a `DISTINCT` aggregate can only be by its argument.
        Expr::AggregateFunction(call) if !call.params.distinct => {
            inner_nulls::split_keys(&mut call.params.order_by, schema)
        }
        _ => false,
    };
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
        Expr::BinaryExpr(arithmetic) => {
            bits::refuse_fractions(arithmetic, schema)?;
            let had_guesses = operators::retype_text(arithmetic, schema);
            if let Some(call) = by_digits::in_place_of(arithmetic, schema) {
                return Ok(Transformed::yes(call));
            }
            had_guesses | operators::retype(arithmetic, schema)
        }
        Expr::Between(test) => {
            // A bound takes its type from the value, and not from the other bound.
            let mut has_changed = false;
            for bound in [&mut test.low, &mut test.high] {
                has_changed |= !untyped::is_untyped(&test.expr)
                    && untyped::as_numbers(&mut [&mut test.expr, bound], schema);
            }
            has_changed
                | unify_compared(vec![&mut test.expr, &mut test.low, &mut test.high], schema)
        }
        Expr::InList(test) => {
            let mut operands = Vec::from_iter([&mut *test.expr].into_iter().chain(&mut test.list));
            compare_in_doubles(&mut operands, schema) | unify_by(ordered_type, operands, schema)
        }
        Expr::Case(case) => {
            let is_split = compare_one_by_one(case, schema)?;
            let (whens, thens): (Vec<_>, Vec<_>) = case
                .when_then_expr
                .iter_mut()
                .map(|(when, then)| (&mut **when, &mut **then))
                .unzip();
            let compared = case.expr.as_deref_mut().is_some_and(|it| {
                unify_by(compared_type, [it].into_iter().chain(whens).collect(), schema)
            });
            let mut results: Vec<_> =
                thens.into_iter().chain(case.else_expr.as_deref_mut()).collect();
            is_split
                | compared
                | unify(results.iter_mut().map(|it| &mut **it).collect(), schema)
                | show_type_of_case(results, schema)
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. }) => {
            let columns = subquery.subquery.schema();
            match (expr.get_type(schema), columns.fields().first()) {
                (Ok(ours), Some(theirs))
                    if let Some(to) =
                        compared_type(&[ours.clone(), theirs.data_type().clone()]) =>
                {
                    **expr = as_type(std::mem::take(expr), &ours, &to);
                    subquery.subquery = with_types(&subquery.subquery, &[Some(to)])?;
                    true
                }
                _ => false,
            }
        }
        // Arrow takes more letters for the same than `lower` does, such as the micro sign and mu.
        Expr::Like(test)
            if test.case_insensitive
                && [&test.expr, &test.pattern]
                    .iter()
                    .all(|it| it.get_type(schema).is_ok_and(|it| it.is_string())) =>
        {
            for text in [&mut test.expr, &mut test.pattern] {
                **text = functions::named("lower").call(vec![std::mem::take(text)]);
            }
            test.case_insensitive = false;
            true
        }
        Expr::WindowFunction(call) => match (call.fun.name(), &mut call.params.args[..]) {
            // The row itself is never skipped, though DataFusion would give the default for its NULL.
            ("lag" | "lead", [_, Expr::Literal(ScalarValue::Int64(Some(0)), _), ..])
                if call.params.null_treatment.is_some() =>
            {
                call.params.null_treatment = None;
                return Ok(Transformed::yes(within(expr, schema)?.data));
            }
            // DataFusion casts the default to the type of the value, which may have too few digits.
            ("lag" | "lead", [value, _, default]) => {
                unify(vec![value, default], schema)
                    || may_round(value, default, schema)
                        && show_type_of_case(vec![value, default], schema)
            }
            _ => false,
        },
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            if field.name() == WRITTEN {
                *field = Field::clone(field).with_name("").into();
            } else if field.name() == bare_numeric::UNCHOSEN && field.data_type().is_decimal() {
                *field = Field::new("", bare_numeric::type_for(value, schema), true).into();
                return Ok(Transformed::yes(expr));
            }
            amend_cast(value, field.data_type(), schema)
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            // These were put in before it was known whether their value is a double.
            ("before_rounding" | "nearest_whole", [value, ..])
                if value.get_type(schema).is_ok_and(|it| it.is_integer()) =>
            {
                return Ok(Transformed::yes(std::mem::take(value)));
            }
            ("nullif", [value, other])
                if [&*value, &*other]
                    .iter()
                    .any(|it| matches!(it.get_type(schema), Ok(Interval(_)))) =>
            {
                call.func = span::NULL_IF.udf();
                true
            }
            ("nullif", [value, other])
                if let (Ok(first), Ok(second)) =
                    (value.get_type(schema), other.get_type(schema))
                    && let Some(kept) = kept_by_nullif(&first, &second) =>
            {
                unify_by(ordered_type, vec![value, other], schema);
                return Ok(Transformed::yes(cast(expr, kept)));
            }
            // As a `REAL`, the value that is returned would have lost digits.
            ("nullif", [value, other])
                if matches!(
                    (value.get_type(schema), other.get_type(schema)),
                    (Ok(Decimal128(..)), Ok(Float32))
                ) =>
            {
                unify_by(compared_type, vec![value, other], schema)
            }
            ("nullif" | "greatest" | "least", values) => {
                unify_by(ordered_type, values.iter_mut().collect(), schema)
            }
            ("coalesce" | "make_array", values) => unify(values.iter_mut().collect(), schema),
            // If either is an instant, so are the results.
            ("generate_series" | "range", [start, stop, _]) => unify(vec![start, stop], schema),
            ("date_bin", [_, time, origin])
                if let Ok(from @ (Date32 | Timestamp(_, None))) = time.get_type(schema)
                    && origin.get_type(schema).is_ok_and(|it| it == instant()) =>
            {
                retype(time, &from, &instant());
                true
            }
            ("compare_any", [value, _, Expr::ScalarFunction(array)])
                if array.name() == "make_array" =>
            {
                let mut compared: Vec<_> = [value].into_iter().chain(&mut array.args).collect();
                untyped::as_numbers(&mut compared, schema)
            }
            ("regexp_like", [_, pattern, ..]) => keep_as_regex(pattern),
            // Behind the cast that coercion would add, the places would not show in the type of the result.
            ("round", [value, Expr::Literal(places @ ScalarValue::Int64(_), _)])
                if value.get_type(schema).is_ok_and(|it| it.is_decimal()) =>
            {
                places.cast_to(&DataType::Int32).map(|narrow| *places = narrow).is_ok()
            }
            // The type would change under the operators above, once the places had been worked out.
            ("round", [value, places])
                if places.as_literal().is_none()
                    && value.get_type(schema).is_ok_and(|it| it.is_decimal()) =>
            {
                let planned = expr.get_type(schema)?;
                return Ok(Transformed::yes(cast(expr, planned)));
            }
            // DataFusion would make a double of it.
            ("trunc", [value, ..]) if value.get_type(schema).is_ok_and(|it| it.is_integer()) => {
                *value = cast(std::mem::take(value), Decimal128(20, 0));
                true
            }
            // DataFusion would write these otherwise than a cast does.
            ("array_to_string", [items, ..])
                if let Ok(from @ List(_)) = items.get_type(schema)
                    && (base_type(&from).is_floating() || base_type(&from).is_temporal()) =>
            {
                retype(
                    items,
                    &from,
                    &coerced_type_with_base_type_only(&from, &DataType::Utf8, None),
                );
                true
            }
            ("floor" | "ceil" | "trunc", [value, places @ ..]) => {
                // DataFusion keeps the places of a decimal, and fills them with zeros.
                let is_decimal = matches!(value.get_type(schema), Ok(Decimal128(_, 1..)));
                let places = places.to_vec();
                if is_decimal && places.iter().all(|it| it.as_literal().is_some()) {
                    let arguments = [std::mem::take(&mut expr)].into_iter().chain(places);
                    let rounded =
                        within(functions::named("round").call(arguments.collect()), schema)?;
                    return Ok(Transformed::yes(rounded.data));
                }
                false
            }
            ("array_concat", arrays) => {
                rare_forms::with_one_depth(arrays, schema)?
                    | unify_items(arrays.iter_mut().collect(), schema)
            }
            (name, values) if name.starts_with("array_") || name == "contains_all" => {
                unify_items(values.iter_mut().collect(), schema)
            }
            _ => false,
        },
        _ => false,
    };
    Ok(Transformed::new_transformed(expr, has_changed || has_new_keys || is_limited))
}

/// The type of `nullif(first, second)`, if the two are compared in one that would change how the
/// first is written. An integer beside a fraction gains no places, but is divided as a fraction is.
fn kept_by_nullif(first: &DataType, second: &DataType) -> Option<DataType> {
    match (first, second) {
        _ if first == second => None,
        (Decimal128(..), Decimal128(..)) | (Date32 | Timestamp(..), Timestamp(..)) => {
            Some(first.clone())
        }
        (whole, Decimal128(_, 1..)) if whole.is_integer() => Some(Decimal128(20, 0)),
        _ => None,
    }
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

/// `CASE x WHEN a ... WHEN b` compares `x` with each by itself, where DataFusion finds one type for all.
/// So if `a` and `b` differ in type it becomes `CASE WHEN x = a ... WHEN x = b`, if `x` can be copied.
fn compare_one_by_one(case: &mut Case, schema: &DFSchema) -> Result<bool> {
    const MOST_BYTES: usize = 256;
    let types = case.when_then_expr.iter().filter_map(|(when, _)| when.get_type(schema).ok());
    let mut types = types.filter(|it| !it.is_null());
    let can_be_copied = |value: &Expr| {
        !value.is_volatile()
            && !value.exists(crate::rewrite::is_subquery).unwrap_or(true)
            && value.to_string().len() <= MOST_BYTES
    };
    let Some(value) = case.expr.take_if(|value| {
        types.next().is_some_and(|first| types.any(|it| it != first)) && can_be_copied(value)
    }) else {
        return Ok(false);
    };
    for (when, _) in &mut case.when_then_expr {
        **when = within(Expr::clone(&value).eq(std::mem::take(when)), schema)?.data;
    }
    Ok(true)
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

/// Whether a cast of `default` to the type of `value` might lose some of it.
fn may_round(value: &Expr, default: &Expr, schema: &DFSchema) -> bool {
    let is_whole = |it: &ScalarValue| {
        let whole = it.cast_to(&DataType::Int64).and_then(|whole| whole.cast_to(&it.data_type()));
        whole.is_ok_and(|whole| whole == *it)
    };
    let has_fraction = default.get_type(schema).is_ok_and(|it| it.is_decimal() || it.is_floating())
        && !default.as_literal().is_some_and(is_whole);
    value.get_type(schema).is_ok_and(|it| it.is_decimal() || it.is_integer() && has_fraction)
}

fn amend_cast(value: &mut Expr, to: &DataType, schema: &DFSchema) -> bool {
    let amended = match to {
        // Arrow has no such cast of a decimal, or drops its fraction.
        Boolean | Timestamp(..) if value.get_type(schema).is_ok_and(|it| it.is_decimal()) => {
            Some(cast(value.clone(), Float64))
        }
        // A number is taken for seconds since 1970, as DataFusion has it.
        Timestamp(Microsecond, None) if value.get_type(schema).is_ok_and(|it| it.is_integer()) => {
            Some(cast(cast(value.clone(), DataType::Int64), Timestamp(Second, None)))
        }
        _ => None,
    };
    amended.map(|amended| *value = amended).is_some()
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
    has_changed |= untyped::as_numbers(&mut operands, schema);
    has_changed
        | compare_in_doubles(&mut operands, schema)
        | unify_by(compared_type, operands, schema)
}

/// As [`common_type`], for values that are only compared. As in Postgres, a `REAL` too is compared with
/// a decimal in doubles.
pub fn compared_type(types: &[DataType]) -> Option<DataType> {
    ordered_type(types).map(|it| if it == Float32 { Float64 } else { it })
}

/// As [`common_type`], for values among which text is read as a number. It must not be rounded to the
/// places of a decimal.
fn ordered_type(types: &[DataType]) -> Option<DataType> {
    let is_in_doubles = types.iter().any(DataType::is_string)
        && types.iter().any(|it| matches!(it, Decimal128(_, 1..)))
        && types.iter().all(|it| it.is_numeric() || it.is_string() || it.is_null());
    if is_in_doubles { Some(Float64) } else { common_type(types) }
}

/// Makes doubles of the short decimals that are written beside an integer. That changes no
/// comparison with an integer, and it is in this form that summaries know one.
fn compare_in_doubles(operands: &mut [&mut Expr], schema: &DFSchema) -> bool {
    let is_short = |it: &Expr| match it.as_literal() {
        Some(ScalarValue::Decimal128(_, digits, _)) => *digits <= DIGITS_OF_A_DOUBLE,
        Some(ScalarValue::Int64(Some(whole))) => {
            whole.unsigned_abs() < 10u64.pow(DIGITS_OF_A_DOUBLE.into())
        }
        other => other.is_some_and(ScalarValue::is_null),
    };
    let mut others = operands.iter().filter(|it| !is_short(it)).map(|it| it.get_type(schema));
    if !matches!((others.next(), others.next()), (Some(Ok(it)), None) if it.is_integer()) {
        return false;
    }
    let mut has_changed = false;
    for operand in operands {
        if let Some(from @ Decimal128(..)) = operand.as_literal().map(ScalarValue::data_type) {
            retype(operand, &from, &Float64);
            has_changed = true;
        }
    }
    has_changed
}

/// Among `operands` and their items, makes floats of decimals if there is a float, and gives dates
/// and times one type.
fn unify_items(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let typed = operands.into_iter().filter_map(|it| Some((it.get_type(schema).ok()?, it)));
    let mut typed = Vec::from_iter(typed);
    let mut items = Vec::from_iter(typed.iter().map(|(data_type, _)| base_type(data_type)));
    let is_cast = |it: &DataType| it.is_decimal() || matches!(it, Date32 | Timestamp(..));
    items.retain(|it| is_cast(it) || it.is_floating());
    let Some(to) = common_type(&items) else { return false };
    for (from, operand) in typed.iter_mut().filter(|(from, _)| is_cast(&base_type(from))) {
        retype(operand, from, &coerced_type_with_base_type_only(from, &to, None));
    }
    true
}

/// Brings values that meet to one type, if DataFusion's choice would be a bad one.
pub(super) fn unify(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    unify_by(common_type, operands, schema)
}

fn unify_by(
    choose: fn(&[DataType]) -> Option<DataType>,
    mut operands: Vec<&mut Expr>,
    schema: &DFSchema,
) -> bool {
    let has_changed = untyped::as_numbers(&mut operands, schema);
    let Ok(types) = operands.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()
    else {
        return has_changed;
    };
    let Some(to) = choose(&types) else { return has_changed };
    operands.into_iter().zip(&types).for_each(|(operand, from)| retype(operand, from, &to));
    true
}

pub fn common_type(types: &[DataType]) -> Option<DataType> {
    let any = |test: fn(&DataType) -> bool| types.iter().any(test);
    let all = |test: fn(&DataType) -> bool| {
        types.iter().all(|it| test(it) || it.is_null() || it.is_string())
    };
    let mut known = types.iter().filter(|it| !it.is_null());
    let first = known.next()?;
    if known.all(|it| it == first) {
        None
    } else if any(DataType::is_decimal) && any(DataType::is_floating) {
        all(DataType::is_numeric).then(|| if any(|it| *it == Float64) { Float64 } else { Float32 })
    } else if any(|it| matches!(it, DataType::Decimal32(..) | DataType::Decimal64(..))) {
        // Beside an integer that has more digits than it can hold, it would become an integer.
        let places = types.iter().filter_map(|it| match it {
            DataType::Decimal32(_, places) | DataType::Decimal64(_, places) => Some(*places),
            Decimal128(_, places) => Some(*places),
            _ => None,
        });
        all(DataType::is_numeric).then_some(Decimal128(38, places.max()?))
    } else if any(|it| matches!(it, List(_))) {
        let items = types.iter().map(|it| match it {
            List(item) => Some(item.data_type().clone()),
            other => other.is_null().then_some(DataType::Null),
        });
        Some(DataType::new_list(common_type(&items.collect::<Option<Vec<_>>>()?)?, true))
    } else if any(|it| matches!(it, Timestamp(..))) {
        let is_ours = all(|it| {
            matches!(it, Timestamp(_, zone) if zone.as_deref().is_none_or(is_utc)) || *it == Date32
        });
        let is_fine = all(|it| matches!(it, Timestamp(Nanosecond, _)));
        let has_zone = any(|it| matches!(it, Timestamp(_, Some(_))));
        (is_ours && !is_fine).then(|| if has_zone { instant() } else { wall_clock() })
    } else if any(|it| matches!(it, Interval(_) | Duration(_))) {
        all(|it| matches!(it, Interval(_) | Duration(_))).then_some(Interval(MonthDayNano))
    } else if any(DataType::is_binary) {
        all(DataType::is_binary).then(|| types.iter().find(|it| it.is_binary()).cloned())?
    } else {
        (any(|it| *it == Boolean) && all(|it| *it == Boolean)).then_some(Boolean)
    }
}

pub(super) fn as_type(expr: Expr, from: &DataType, to: &DataType) -> Expr {
    match expr.as_literal() {
        _ if from == to => expr,
        Some(&ScalarValue::Decimal128(Some(digits), _, places)) if *to == Float64 => {
            lit(nearest_double(digits, places))
        }
        _ => cast(expr, to.clone()),
    }
}

fn retype(operand: &mut Expr, from: &DataType, to: &DataType) {
    *operand = as_type(std::mem::take(operand), from, to);
}

/// `plan` with its first columns cast to those of `types` that are given.
pub(super) fn with_types(
    plan: &Arc<LogicalPlan>,
    types: &[Option<DataType>],
) -> Result<Arc<LogicalPlan>> {
    let mut pairs = plan.schema().fields().iter().zip(types);
    if pairs.all(|(field, to)| to.as_ref().is_none_or(|to| to == field.data_type())) {
        return Ok(Arc::clone(plan));
    }
    let columns =
        plan.schema().iter().enumerate().map(|(at, column @ (table, field))| match types.get(at) {
            Some(Some(to)) if to != field.data_type() => {
                cast(Expr::from(column), to.clone()).alias_qualified(table.cloned(), field.name())
            }
            _ => Expr::from(column),
        });
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::clone(plan))?)))
}

/// The rows of `INTERSECT` and `EXCEPT` have the types that a `UNION` would give them. DataFusion
/// leaves them those of the left side.
fn widen_kept_rows(join: &mut Join) -> Result<bool> {
    let columns = join.left.schema().fields().iter().zip(join.right.schema().fields());
    let types = Vec::from_iter(columns.map(|(left, right)| {
        let (left, right) = (left.data_type(), right.data_type());
        let common = common_type(&[left.clone(), right.clone()]);
        let is_plain = |it: &DataType| it.is_numeric() || it.is_temporal();
        (common.or_else(|| type_union_coercion(left, right)))
            .filter(|to| to != left && is_plain(left) && is_plain(right))
    }));
    // A `DISTINCT` stays on top, where it shows that there is no `ALL`.
    join.left = match &*join.left {
        LogicalPlan::Distinct(Distinct::All(rows)) => {
            Arc::new(LogicalPlan::Distinct(Distinct::All(with_types(rows, &types)?)))
        }
        _ => with_types(&join.left, &types)?,
    };
    Ok(types.iter().any(Option::is_some))
}

fn of_union(mut union: Union, has_changed: &mut bool) -> Result<LogicalPlan> {
    // The inputs of a union `BY NAME` are said to have its own types, whatever they hold.
    for input in union.inputs.iter_mut().filter(|it| Arc::ptr_eq(it.schema(), &union.schema)) {
        *input = Arc::new(LogicalPlan::clone(input).recompute_schema()?);
        *has_changed = true;
    }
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
