//! Writes the session's zone into casts, operators, and the places where values meet.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::datatypes::DataType::{self, Date32, Timestamp, Utf8};
use arrow::datatypes::Field;
use arrow::datatypes::TimeUnit::Microsecond;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::utils::{base_type, coerced_type_with_base_type_only};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{InSubquery, Placeholder, SetComparison};
use datafusion::logical_expr::{
    BinaryExpr, Case, Cast, Expr, ExprSchemable, Operator, Subquery, TryCast, cast, lit,
};

use super::meaning::{Kind, Meaning};
use super::plans::Scope;
use super::{TimeZone, frames};
use crate::declarations::Declarations;
use crate::functions::session_functions::{ADD, CAST, SUBTRACT};
use crate::functions::time::{instant, wall_clock};
use crate::functions::zone::TIMEZONE;
use crate::text::parse;

/// Names the target of a cast to a timestamp that the statement has, as against one that the planner added.
pub const WRITTEN: &str = "written";

pub(super) type Operand<'a> = (&'a mut Expr, &'a Meaning);

pub(super) struct Localizer<'a> {
    /// The session's zone, unless that is UTC.
    pub(super) zone: Option<&'a str>,
    pub(super) declarations: Declarations,
}

impl Localizer<'_> {
    pub(super) fn of(session: &TimeZone) -> Localizer<'_> {
        Localizer { zone: session.argument.as_deref(), declarations: Declarations::NONE }
    }

    /// This, for plans that read the tables of `state`.
    pub(super) fn with_tables_of(self, state: &SessionState) -> Self {
        Localizer { declarations: Declarations::in_session(state), ..self }
    }

    pub(super) fn expr(
        &self,
        expr: Expr,
        schema: &DFSchema,
        scope: &Scope,
    ) -> Result<(Expr, Meaning)> {
        // The meanings of the parts that have been visited, and whose parents have not.
        let mut stack = Vec::new();
        let expr = expr.transform_up(|mut expr| {
            let mut children = 0;
            expr.apply_children(|_| {
                children += 1;
                Ok(TreeNodeRecursion::Continue)
            })?;
            let parts = stack.split_off(stack.len() - children);
            stack.push(self.rewrite(&mut expr, &parts, schema, scope)?);
            Ok(Transformed::yes(expr))
        })?;
        Ok((expr.data, stack.pop().unwrap_or_default()))
    }

    /// Rewrites `expr` itself, whose children have the meanings `parts`.
    fn rewrite(
        &self,
        expr: &mut Expr,
        parts: &[Meaning],
        schema: &DFSchema,
        scope: &Scope,
    ) -> Result<Meaning> {
        let compare = |values: Vec<&mut Expr>| {
            self.meet(values.into_iter().zip(parts).collect(), schema);
            Meaning::default()
        };
        if let (Expr::WindowFunction(call), Some(zone)) = (&mut *expr, self.zone)
            && let Some(key) = parts.get(call.params.args.len() + call.params.partition_by.len())
            && key.kind == Kind::Zoned
        {
            frames::mark(call, zone);
        }
        Ok(match expr {
            Expr::Column(column) => scope.column(column).unwrap_or_default(),
            Expr::OuterReferenceColumn(field, column) => {
                let known = scope.outer.and_then(|it| it.column(column));
                known.unwrap_or_else(|| Kind::of(field.data_type()).into())
            }
            Expr::Literal(value, _) => {
                let is_by_clock = value.try_as_str().flatten().is_some_and(parse::lacks_zone);
                Meaning { kind: Kind::of(&value.data_type()), is_by_clock, ..Meaning::default() }
            }
            Expr::Placeholder(_) => Kind::Text.into(),
            Expr::Alias(_) => parts[0].clone(),
            Expr::Cast(it) if is_implicit(it) => parts[0].clone(),
            Expr::Cast(Cast { expr: value, field }) => {
                self.cast((value, &parts[0]), field.data_type(), false, schema)
            }
            Expr::TryCast(TryCast { expr: value, field }) => {
                self.cast((value, &parts[0]), field.data_type(), true, schema)
            }
            Expr::BinaryExpr(_) => self.binary(expr, parts, schema),
            Expr::Between(it) => compare(vec![&mut it.expr, &mut it.low, &mut it.high]),
            Expr::InList(it) => compare([&mut *it.expr].into_iter().chain(&mut it.list).collect()),
            Expr::Case(case) => self.case(case, parts, schema),
            Expr::Exists(it) => {
                self.subquery(&mut it.subquery, scope).map(|_| Meaning::default())?
            }
            Expr::ScalarSubquery(subquery) => self.subquery(subquery, scope)?,
            Expr::InSubquery(InSubquery { expr: value, subquery, .. })
            | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
                let theirs = [self.subquery(subquery, scope)?];
                let common = [Localizer::common(&[&parts[0], &theirs[0]])];
                self.convert((value, &parts[0]), common[0].kind, schema);
                self.convert_columns(&mut subquery.subquery, &theirs, &common)?;
                Meaning::default()
            }
            Expr::ScalarFunction(_) => self.call(expr, parts, schema),
            Expr::WindowFunction(call) => match (call.fun.name(), &mut call.params.args[..]) {
                ("lag" | "lead", [value, _, default]) => {
                    self.meet(vec![(value, &parts[0]), (default, &parts[2])], schema)
                }
                (_, arguments) => {
                    let count = arguments.len();
                    inherited(expr, &parts[..count], schema)
                }
            },
            Expr::AggregateFunction(call) => {
                let count = call.params.args.len();
                inherited(expr, &parts[..count], schema)
            }
            Expr::HigherOrderFunction(_) => inherited(expr, parts, schema),
            Expr::LambdaVariable(_) => inherited(expr, &[], schema),
            _ => Meaning::default(),
        })
    }

    /// Returns the meaning of its first column.
    fn subquery(&self, subquery: &mut Subquery, scope: &Scope) -> Result<Meaning> {
        let (plan, meanings) = self.plan(subquery.subquery.as_ref().clone(), scope)?;
        subquery.subquery = Arc::new(plan);
        Ok(meanings.into_iter().next().unwrap_or_default())
    }

    fn case(&self, case: &mut Case, parts: &[Meaning], schema: &DFSchema) -> Meaning {
        let mut parts = parts.iter();
        let mut operand = |it| (it, parts.next().expect("each child has a meaning"));
        let mut compared = Vec::from_iter(case.expr.as_deref_mut().map(&mut operand));
        let mut results = Vec::new();
        for (when, then) in &mut case.when_then_expr {
            compared.push(operand(when));
            results.push(operand(then));
        }
        results.extend(case.else_expr.as_deref_mut().map(operand));
        self.meet(compared, schema);
        self.meet(results, schema)
    }

    fn binary(&self, expr: &mut Expr, parts: &[Meaning], schema: &DFSchema) -> Meaning {
        let (Expr::BinaryExpr(BinaryExpr { left, op, right }), [a, b]) = (&mut *expr, parts) else {
            return Meaning::default();
        };
        let (time, span, meaning, function) = match op {
            Operator::StringConcat if !left.get_type(schema).is_ok_and(|it| it.is_nested()) => {
                self.print((left, a), schema);
                self.print((right, b), schema);
                return Kind::Text.into();
            }
            Operator::StringConcat => return self.meet(vec![(left, a), (right, b)], schema),
            Operator::Plus if b.kind == Kind::Other => (left, right, a, ADD),
            Operator::Plus if a.kind == Kind::Other => (right, left, b, ADD),
            Operator::Minus if b.kind == Kind::Other => (left, right, a, SUBTRACT),
            _ => {
                self.meet(vec![(left, a), (right, b)], schema);
                return Meaning::default();
            }
        };
        if let (Kind::Zoned, Some(zone)) = (meaning.kind, self.zone) {
            *expr = function.call(vec![std::mem::take(time), std::mem::take(span), lit(zone)]);
        }
        if meaning.kind.is_time() { meaning.clone() } else { Meaning::default() }
    }

    /// Readies `operands` to be compared with each other or chosen among, and returns what they then mean.
    pub(super) fn meet(&self, operands: Vec<Operand>, schema: &DFSchema) -> Meaning {
        let meanings = Vec::from_iter(operands.iter().map(|(_, meaning)| *meaning));
        let common = Localizer::common(&meanings);
        // In `ts BETWEEN '2026-07-01' AND now()` the text is read as the column's.
        let is_led_by_utc = meanings.iter().find(|it| it.kind >= Kind::Utc);
        let is_led_by_utc = is_led_by_utc.is_some_and(|it| it.kind == Kind::Utc);
        let to = if is_led_by_utc { Kind::Utc } else { common.kind };
        for (value, from) in operands {
            let is_instant = common.is_of_lines && to == Kind::Utc && parameter(value).is_some();
            self.convert((value, from), if is_instant { Kind::Zoned } else { to }, schema);
        }
        common
    }

    /// What values of these `meanings` mean once they have met.
    pub(super) fn common(meanings: &[&Meaning]) -> Meaning {
        let mut common = Meaning::common(meanings.iter().copied());
        let mut zoned = meanings.iter().filter(|it| it.kind == Kind::Zoned);
        let are_by_clock = zoned.all(|it| it.is_by_clock);
        if are_by_clock && meanings.iter().any(|it| it.kind == Kind::Utc) {
            common.kind = Kind::Utc;
        }
        common
    }

    /// Readies a value to meet others of the kind `to`.
    pub(super) fn convert(&self, (value, from): Operand, to: Kind, schema: &DFSchema) {
        if let Some(parameter) = parameter(value) {
            if to.is_time() {
                let told = if to == Kind::Zoned { instant() } else { wall_clock() };
                parameter.field = Some(Field::new("", told, true).into());
            }
            return;
        }
        // The planner made its cast for the type that it took the others to have.
        if from.kind != Kind::Other
            && to.is_time()
            && let Expr::Cast(guess) = value
            && is_implicit(guess)
        {
            let right_type = if to == Kind::Local { wall_clock() } else { instant() };
            if from.kind >= Kind::Utc || to == Kind::Zoned && self.zone.is_some() {
                *value = std::mem::take(&mut guess.expr);
            } else if *guess.field.data_type() != right_type {
                *value = cast(std::mem::take(&mut *guess.expr), right_type);
            }
        }
        let Some(zone) = self.zone else { return };
        let is_list = value.get_type(schema).is_ok_and(|it| it.is_nested());
        match (from.kind, to) {
            (Kind::Local, Kind::Zoned) if !is_list => {
                *value = TIMEZONE.call(vec![lit(zone), as_kind(value, Kind::Local, schema)])
            }
            (Kind::Local | Kind::Text, Kind::Zoned) => {
                let to = with_items(value, &instant(), schema);
                self.cast_by_function(value, &to, false);
            }
            (Kind::Zoned, Kind::Utc) if from.is_by_clock && !is_list => {
                self.to_local(value, schema);
                *value = TIMEZONE.call(vec![lit("UTC"), std::mem::take(value)]);
            }
            _ => {}
        }
    }

    /// Readies a value to be cast to the type `to`, and returns the meaning of that cast.
    pub(super) fn cast(
        &self,
        (value, from): Operand,
        to: &DataType,
        is_try: bool,
        schema: &DFSchema,
    ) -> Meaning {
        let (item, kind) = (base_type(to), Kind::of(to));
        let is_of_clock = matches!(item, Timestamp(_, None) | Date32) || is_time_of_day(&item);
        let mut meaning = Meaning { kind, ..from.clone() };
        match (from.kind, kind) {
            (Kind::Zoned, _) if is_of_clock && !to.is_nested() => {
                self.to_local(value, schema);
                meaning.grid = self.grid();
            }
            (Kind::Zoned, _) if is_of_clock || item.is_string() => {
                self.cast_by_function(value, to, is_try)
            }
            (Kind::Text, Kind::Zoned) => self.cast_by_function(value, to, is_try),
            (Kind::Local, Kind::Zoned) => {
                self.convert((value, from), kind, schema);
                (meaning.is_by_clock, meaning.grid) = (true, None);
            }
            (Kind::Utc, Kind::Local) => meaning.grid = None,
            // The cast names the same instant, and a column must still equal its own cast.
            (Kind::Utc, Kind::Zoned) => meaning.is_by_clock = false,
            _ => {}
        }
        meaning
    }

    /// Makes text of a value that follows the session's zone.
    pub(super) fn print(&self, (value, meaning): Operand, schema: &DFSchema) {
        if meaning.kind == Kind::Zoned {
            let to = with_items(value, &Utf8, schema);
            self.cast_by_function(value, &to, false);
        }
    }

    /// Makes an instant the time that the session's clocks show at it.
    pub(super) fn to_local(&self, value: &mut Expr, schema: &DFSchema) {
        if let Some(zone) = self.zone {
            *value = TIMEZONE.call(vec![lit(zone), as_kind(value, Kind::Zoned, schema)]);
        }
    }

    /// The buckets of the session's calendar.
    pub(super) fn grid(&self) -> Option<Arc<[Expr]>> {
        self.zone.map(|zone| Arc::from([lit(zone)]))
    }

    fn cast_by_function(&self, value: &mut Expr, to: &DataType, is_try: bool) {
        if let (Some(zone), Ok(specimen)) = (self.zone, ScalarValue::try_new_null(to)) {
            let function = if is_try { CAST.nullable() } else { CAST };
            let arguments = vec![std::mem::take(value), lit(specimen), lit(zone), lit(is_try)];
            *value = function.call(arguments);
        }
    }
}

/// The meaning of a `call` whose times, if it gives any, are those of its `arguments`.
pub(super) fn inherited(call: &Expr, arguments: &[Meaning], schema: &DFSchema) -> Meaning {
    let times = Meaning::common(arguments.iter().filter(|it| it.kind.is_time()));
    let Ok(data_type) = call.get_type(schema) else { return times };
    match Kind::of(&data_type) {
        _ if base_type(&data_type) == Date32 => Meaning { kind: Kind::Local, ..times },
        kind if kind.is_time() && times.kind.is_time() => times,
        kind => kind.into(),
    }
}

/// A statement that has one is only asked for [its types](crate::parameters).
fn parameter(value: &mut Expr) -> Option<&mut Placeholder> {
    match value {
        Expr::Placeholder(parameter) => Some(parameter),
        Expr::Cast(guess) if is_implicit(guess) => parameter(&mut guess.expr),
        _ => None,
    }
}

fn is_implicit(cast: &Cast) -> bool {
    matches!(cast.field.data_type(), Timestamp(Microsecond, _)) && cast.field.name() != WRITTEN
}

fn is_time_of_day(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Time32(_) | DataType::Time64(_))
}

/// Takes `value`, with a cast if the planner is mistaken about its kind, as it can be about a `CASE`.
fn as_kind(value: &mut Expr, kind: Kind, schema: &DFSchema) -> Expr {
    let is_known = value.get_type(schema).is_ok_and(|it| Kind::of(&it) == kind);
    let to = if kind == Kind::Local { wall_clock() } else { instant() };
    if is_known { std::mem::take(value) } else { cast(std::mem::take(value), to) }
}

/// The type `item`, or a list of that if `value` is a list.
fn with_items(value: &Expr, item: &DataType, schema: &DFSchema) -> DataType {
    let given = value.get_type(schema);
    given.map_or(item.clone(), |it| coerced_type_with_base_type_only(&it, item, None))
}
