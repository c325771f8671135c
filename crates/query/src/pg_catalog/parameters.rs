//! The types of the parameters that a client leaves to the server.
//!
//! The planner gives a placeholder the type of what it meets. It gives none to an argument of a
//! function, and refuses one where it needs a constant. So the statement is first [changed](prepare)
//! into one that shows those types. That one is planned, but never run.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_dialect::functions::time::{instant, wall_clock};
use apiary_dialect::walk::{VisitMut, visit_expressions};
use apiary_dialect::workarounds::{cast_as, offsets_of};
use apiary_exec::error::Result;
use arrow::datatypes::DataType::{self, Boolean, Float64, Int64, Interval, Timestamp};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, cast};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, FunctionArg, FunctionArgExpr, FunctionArguments, TableFactor,
    TimezoneInfo, UnaryOperator, Value, VisitorMut, WindowFrameUnits, WindowSpec, WindowType,
};

/// By the name of the placeholder, such as `$1`.
pub(super) type Types = HashMap<String, DataType>;

/// A placeholder whose name ends so is compared with an item of the array that it stands for,
const ITEM: &str = " item";
/// or with the key of the `RANGE` whose offset it is.
const KEY: &str = " key";

/// Changes `tree`, and returns the types of the placeholders that it has taken out.
pub(super) fn prepare(state: &SessionState, tree: &mut Tree) -> Types {
    let mut preparer = Preparer { state, known: Types::new() };
    if let Tree::Statement(statement) = tree {
        let ControlFlow::Continue(()) = statement.visit(&mut preparer);
    }
    preparer.known
}

/// Adds to the `known` types those that `plan` shows.
pub(super) fn types(plan: &LogicalPlan, known: Types) -> Result<Types> {
    // Where a double is taken so is any number, and a `BIGINT` that it meets elsewhere must not be rounded.
    let (guessed, mut types): (Types, Types) = known.into_iter().partition(|it| it.1 == Float64);
    let mut note = |expr: &Expr| {
        let (placeholder, field) = match expr {
            Expr::Cast(Cast { expr, field }) => (&**expr, Some(field)),
            expr => (expr, None),
        };
        if let Expr::Placeholder(placeholder) = placeholder
            && let Some(field) = field.or(placeholder.field.as_ref())
            && !field.data_type().is_null()
        {
            let met = field.data_type().clone();
            let (name, role) =
                placeholder.id.split_at(placeholder.id.find(' ').unwrap_or(placeholder.id.len()));
            types.entry(name.to_owned()).or_insert(match role {
                ITEM => DataType::new_list(met, true),
                KEY if met.is_temporal() => Interval(MonthDayNano),
                _ => met,
            });
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| match node {
            LogicalPlan::Limit(_) => cast(expr.clone(), Int64).apply(&mut note),
            _ => expr.apply(&mut note),
        })
    })?;
    Ok(guessed.into_iter().chain(types).collect())
}

/// The type of the argument at `position`, if `function` takes only one kind there.
fn argument_type(function: &str, position: usize, arguments: usize) -> Option<DataType> {
    Some(match (function, position) {
        ("time_bucket" | "time_bucket_gapfill" | "date_bin" | "date_bin_gapfill", 0) => {
            Interval(MonthDayNano)
        }
        ("date_bin" | "date_bin_gapfill", 2) | ("time_bucket_gapfill", 3..) => instant(),
        ("time_bucket_gapfill", 2) if arguments == 4 => instant(),
        ("ntile" | "chr" | "pg_advisory_xact_lock", 0)
        | ("round" | "trunc" | "lag" | "lead" | "nth_value", 1)
        | ("left" | "right" | "repeat" | "lpad" | "rpad", 1)
        | ("split_part", 2)
        | ("width_bucket", 3)
        | ("make_date", _) => Int64,
        ("percentile_cont" | "percentile_disc", _) if position + 1 == arguments => Float64,
        ("to_timestamp", _) if arguments == 1 => Float64,
        ("abs" | "ceil" | "floor" | "round" | "trunc" | "sqrt" | "exp" | "ln" | "log", _)
        | ("power" | "pow" | "width_bucket", _) => Float64,
        _ => return None,
    })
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
            Int64 | Float64 => one(),
            Boolean => ast::Expr::value(Value::Boolean(true)),
            _ => ast::Expr::value(Value::Null),
        };
        self.known.entry(name).or_insert(data_type);
    }

    fn call(&mut self, name: &str, arguments: &mut [FunctionArg]) {
        let mut arguments = values(arguments);
        let count = arguments.len();
        for (position, argument) in arguments.iter_mut().enumerate() {
            if let Some(data_type) = argument_type(name, position, count) {
                self.settle(argument, data_type);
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
            }
            // By itself after `substring`, a parameter is a pattern, as in Postgres.
            ast::Expr::Substring { substring_from, substring_for, shorthand, .. } => {
                if *shorthand || substring_for.is_some() {
                    let counts = substring_from.iter_mut().chain(substring_for);
                    counts.for_each(|it| self.settle(it, Int64));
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
