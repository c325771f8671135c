//! The types of the parameters that a client leaves to the server.
//!
//! A placeholder [takes the type of what it meets](apiary_dialect::parameters). But the planner needs the
//! type of a function's argument beforehand, and refuses a placeholder where it needs a constant. So the
//! statement is first changed into one that shows those types. That one is planned, but never run.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_dialect::functions::time::{instant, wall_clock};
use apiary_dialect::parameters::{ITEM, KEY, Parameters};
use apiary_dialect::passes::type_parameters;
use apiary_dialect::time_series::synonyms::written_out;
use apiary_dialect::walk::{VisitMut, visit_expressions};
use apiary_dialect::workarounds::{cast_as, offsets_of};
use apiary_exec::error::Result;
use arrow::datatypes::DataType::{self, Boolean, Float64, Int32, Int64, Interval, Timestamp};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::DFSchema;
use datafusion::execution::SessionState;
use datafusion::logical_expr::ExprSchemable;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, ExactNumberInfo, FunctionArg, FunctionArgExpr, FunctionArguments,
    TableFactor, TimezoneInfo, UnaryOperator, Value, VisitorMut, WindowFrameUnits, WindowSpec,
    WindowType,
};

/// By the name of the placeholder, such as `$1`.
pub(super) type Types = HashMap<String, DataType>;

/// Changes `tree`, and returns the types of the placeholders that it has taken out.
fn prepare(state: &SessionState, tree: &mut Tree) -> Types {
    let mut preparer = Preparer { state, known: Types::new() };
    if let Tree::Statement(statement) = tree {
        let ControlFlow::Continue(()) = statement.visit(&mut preparer);
    }
    preparer.known
}

/// The types that the `parts` of one statement give, in turn. Each comes with whether it stands for an `UPDATE`.
pub(super) async fn types(state: &SessionState, parts: Vec<(Tree, bool)>) -> Result<Types> {
    let (mut parameters, mut taken_out) = (Parameters::default(), Types::new());
    for (mut tree, is_update) in parts {
        taken_out.extend(prepare(state, &mut tree));
        type_parameters(state, (tree, is_update), &mut parameters).await?;
    }
    Ok(taken_out.into_iter().chain(parameters.into_types()).collect())
}

/// The type of the argument at `position`, if `function` takes only one kind of constant there.
fn constant_type(function: &str, position: usize, arguments: usize) -> Option<DataType> {
    Some(match (function, position) {
        ("time_bucket" | "time_bucket_gapfill" | "date_bin" | "date_bin_gapfill", 0) => {
            Interval(MonthDayNano)
        }
        ("pg_advisory_xact_lock", 0) => Int64,
        ("ntile" | "chr", 0)
        | ("round" | "trunc" | "lag" | "lead" | "nth_value", 1)
        | ("left" | "right" | "repeat" | "lpad" | "rpad", 1)
        | ("split_part", 2)
        | ("width_bucket", 3)
        | ("make_date", _) => Int32,
        ("percentile_cont" | "percentile_disc", _) if position + 1 == arguments => Float64,
        _ => return None,
    })
}

/// The type of a parameter that is given to `function`, if that takes any number.
fn number_type(function: &str, arguments: usize) -> Option<ast::DataType> {
    match (function, arguments) {
        ("round" | "trunc" | "log", 2) => {
            Some(ast::DataType::Decimal(ExactNumberInfo::PrecisionAndScale(20, 10)))
        }
        ("to_timestamp", 1)
        | ("abs" | "ceil" | "floor" | "round" | "trunc" | "sqrt" | "cbrt", _)
        | ("exp" | "ln" | "log" | "log10" | "power" | "pow" | "width_bucket", _)
        | ("sin" | "cos" | "tan" | "asin" | "acos" | "atan" | "atan2" | "radians" | "degrees", _) => {
            Some(ast::DataType::DoublePrecision)
        }
        _ => None,
    }
}

struct Preparer<'a> {
    state: &'a SessionState,
    known: Types,
}

impl Preparer<'_> {
    /// If `place` holds a placeholder, notes that it has this type, and puts a value of that there.
    fn settle(&mut self, place: &mut ast::Expr, data_type: DataType) {
        let Some(name) = placeholder(place) else { return };
        *place = match data_type {
            Int32 | Int64 | Float64 => one(),
            Boolean => ast::Expr::value(Value::Boolean(true)),
            _ => ast::Expr::value(Value::Null),
        };
        self.known.entry(name).or_insert(data_type);
    }

    fn call(&mut self, name: &str, arguments: &mut [FunctionArg]) {
        let mut arguments = values(arguments);
        let count = arguments.len();
        for (position, argument) in arguments.iter_mut().enumerate() {
            if let Some(data_type) = constant_type(name, position, count) {
                self.settle(argument, data_type);
            } else if let Some(data_type) = number_type(name, count) {
                cast_if_open(argument, data_type);
            }
        }
        // An origin, a start and a finish are of the same type as the time.
        if let ("date_bin" | "date_bin_gapfill", [_, time, others @ ..])
        | ("time_bucket_gapfill", [_, time, others @ ..]) = (name, &mut arguments[..])
        {
            let zones = usize::from(name == "time_bucket_gapfill" && count != 4);
            for other in others.iter_mut().skip(zones).filter(|it| placeholder(it).is_some()) {
                **other = written_out("coalesce($1, $2)", &[other, time]).expect("it is valid");
            }
        }
        // This is how a cast is written within a table function.
        if let ("cast_like", [value, specimen]) = (name, &mut arguments[..])
            && placeholder(value).is_some()
            && let Some(data_type) = self.type_of(specimen)
        {
            self.settle(value, data_type);
        }
    }

    fn type_of(&self, constant: &ast::Expr) -> Option<DataType> {
        let planned = self.state.create_logical_expr(&constant.to_string(), &DFSchema::empty());
        planned.ok()?.get_type(&DFSchema::empty()).ok()
    }

    /// As in Postgres, a bound is an instant unless the other is a `TIMESTAMP`.
    fn series_of_times(&mut self, [start, stop, step]: [&mut ast::Expr; 3]) {
        let types = [&*start, stop, step].map(|it| self.type_of(it).unwrap_or(DataType::Null));
        if !types.iter().any(DataType::is_temporal) {
            return;
        }
        let (bound, zone) = match types.iter().any(|it| matches!(it, Timestamp(_, None))) {
            true => (wall_clock(), TimezoneInfo::None),
            false => (instant(), TimezoneInfo::Tz),
        };
        for place in [start, stop].into_iter().filter(|it| placeholder(it).is_some()) {
            self.settle(place, bound.clone());
            *place = cast_as(place.clone(), ast::DataType::Timestamp(None, zone));
        }
        self.settle(step, Interval(MonthDayNano));
    }

    /// Moves the placeholders of the frame to the partition, where the planner takes any formula.
    fn window(&mut self, window: &mut WindowSpec) {
        let Some(frame) = &mut window.window_frame else { return };
        let key = window.order_by.first().filter(|_| frame.units == WindowFrameUnits::Range);
        for offset in offsets_of(frame) {
            match (placeholder(offset), key) {
                (Some(name), Some(key)) => window.partition_by.push(met(&key.expr, name + KEY)),
                (Some(_), None) => self.settle(offset, Int64),
                (None, _) => {
                    let is_open = |it: &_| {
                        placeholder(it).map_or(ControlFlow::Continue(()), ControlFlow::Break)
                    };
                    if visit_expressions(&*offset, is_open).is_continue() {
                        continue;
                    }
                    window.partition_by.push(offset.clone());
                }
            }
            *offset = one();
        }
    }
}

impl VisitorMut for Preparer<'_> {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { args: Some(call), .. } = factor {
            let mut bounds = values(&mut call.args);
            let is_number = |it: &&mut ast::Expr| matches!(it, ast::Expr::Value(it) if matches!(it.value, Value::Number(..)));
            if bounds.iter().any(is_number) {
                bounds.iter_mut().for_each(|it| self.settle(it, Int64));
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { args: Some(call), .. } = factor
            && let Ok(arguments) = values(&mut call.args).try_into()
        {
            self.series_of_times(arguments);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        match expr {
            ast::Expr::Function(call) => {
                if let FunctionArguments::List(list) = &mut call.args {
                    self.call(&call.name.to_string().to_lowercase(), &mut list.args);
                }
                if let Some(WindowType::WindowSpec(window)) = &mut call.over {
                    self.window(window);
                }
                // It is planned as `extract` is, which gives a `numeric`.
                if call.name.to_string().eq_ignore_ascii_case("date_part") {
                    *expr = cast_as(expr.clone(), ast::DataType::DoublePrecision);
                }
            }
            ast::Expr::BinaryOp { left, op: BinaryOperator::PGExp, right } => [left, right]
                .into_iter()
                .for_each(|it| cast_if_open(it, ast::DataType::DoublePrecision)),
            ast::Expr::Floor { expr, .. } | ast::Expr::Ceil { expr, .. } => {
                cast_if_open(expr, ast::DataType::DoublePrecision)
            }
            // By itself after `substring`, a parameter is a pattern, as in Postgres.
            ast::Expr::Substring { substring_from, substring_for, shorthand, .. } => {
                if *shorthand || substring_for.is_some() {
                    let counts = substring_from.iter_mut().chain(substring_for);
                    counts.for_each(|it| self.settle(it, Int32));
                } else if let Some(pattern) = substring_from {
                    self.settle(pattern, DataType::Utf8);
                }
            }
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => self.settle(expr, Boolean),
            ast::Expr::Case { operand: None, conditions, .. } => {
                conditions.iter_mut().for_each(|it| self.settle(&mut it.condition, Boolean))
            }
            ast::Expr::AnyOp { left, right, .. } | ast::Expr::AllOp { left, right, .. } => {
                if let Some(name) = placeholder(right) {
                    *expr = met(left, name + ITEM);
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn values(arguments: &mut [FunctionArg]) -> Vec<&mut ast::Expr> {
    let value = |argument| match argument {
        &mut FunctionArg::Unnamed(FunctionArgExpr::Expr(ref mut value)) => Some(value),
        _ => None,
    };
    arguments.iter_mut().filter_map(value).collect()
}

fn cast_if_open(place: &mut ast::Expr, to: ast::DataType) {
    if placeholder(place).is_some() {
        *place = cast_as(place.clone(), to);
    }
}

fn placeholder(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Nested(inner) => placeholder(inner),
        ast::Expr::Value(it) if let Value::Placeholder(name) = &it.value => Some(name.clone()),
        _ => None,
    }
}

/// `value = placeholder`, which gives the second the type of the first.
fn met(value: &ast::Expr, placeholder: String) -> ast::Expr {
    let right = Box::new(ast::Expr::value(Value::Placeholder(placeholder)));
    ast::Expr::BinaryOp { left: Box::new(value.clone()), op: BinaryOperator::Eq, right }
}

fn one() -> ast::Expr {
    ast::Expr::value(Value::Number("1".to_owned(), false))
}
