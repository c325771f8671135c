//! The types that Postgres would give to the parameters of a statement.
//!
//! A driver converts each argument to the type that it is told, so too narrow a type changes the value.
//! As in Postgres, the clauses are read in a fixed order, and a parameter takes the type of what it first
//! meets. That is the type which Postgres would give that value, and not always the one that it has here:
//! a sum of `BIGINT`s is a `numeric`, and a `TIMESTAMP` column has no zone.

use std::collections::{HashMap, HashSet};

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::datatypes::DataType::{
    self, Boolean, Date32, Float32, Float64, Int32, Int64, Interval, Timestamp,
};
use arrow::datatypes::FieldRef;
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::base_type;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr::{InSubquery, Placeholder, SetComparison};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, LogicalPlan, Operator, TryCast};

use crate::bare_parameters;
use crate::number_kinds::{Inputs, Kind, Outer, kinds, outer_kinds};
use crate::workarounds::{common_type, is_set_operation};

/// A placeholder whose name ends so is compared with an item of the array that it stands for,
pub const ITEM: &str = " item";
/// or with the key of the `RANGE` whose offset it is.
pub const KEY: &str = " key";

/// What has been learnt so far from the parts of one statement.
#[derive(Default)]
pub struct Parameters {
    /// By the name of the placeholder, such as `$1`.
    types: HashMap<String, DataType>,
    /// Those that have only been assigned to columns. Postgres refuses to give one of these a second type,
    /// and here it takes the wider.
    assigned: HashSet<String>,
    outer: Outer,
}

/// What becomes of the rows of a query.
#[derive(Clone, Copy, Default)]
pub(crate) struct Destination<'a> {
    pub(crate) columns: &'a [FieldRef],
    /// The `WHERE` of an `UPDATE` is read before its `SET`.
    pub(crate) is_update: bool,
}

impl Parameters {
    /// Gives the placeholder `name` this type, unless it has one.
    fn settle(&mut self, name: &str, data_type: DataType) {
        let data_type = match self.types.get(name) {
            Some(first) if self.assigned.remove(name) => wider(first.clone(), data_type),
            Some(_) => return,
            None => data_type,
        };
        self.outer.insert(Column::from_name(name), Kind::of(&data_type));
        self.types.insert(name.to_owned(), data_type);
    }

    pub fn into_types(self) -> HashMap<String, DataType> {
        self.types
    }

    /// Must be given the plan as it was written, with no casts but its own. Its `with_queries` are read first.
    pub(crate) fn learn_from(
        &mut self,
        plan: &LogicalPlan,
        with_queries: &[String],
        to: Destination,
    ) -> Result<()> {
        self.outer.extend(outer_kinds(plan, |_| true)?);
        for name in with_queries {
            plan.apply_deep(|node| match node {
                LogicalPlan::SubqueryAlias(it) if it.alias.table() == name => {
                    self.of_query(node, Destination::default()).map(|()| TreeNodeRecursion::Stop)
                }
                _ => Ok(TreeNodeRecursion::Continue),
            })?;
        }
        self.of_query(plan, to)?;
        for (at, column) in to.columns.iter().enumerate() {
            for parameter in bare_parameters::in_column(plan, at) {
                self.types
                    .entry(parameter.id.clone())
                    .or_insert_with(|| column.data_type().clone());
            }
        }
        Ok(())
    }

    fn of_query(&mut self, query: &LogicalPlan, to: Destination) -> Result<()> {
        use LogicalPlan::{Aggregate, Distinct, Filter, Limit, Projection, Sort, Unnest, Window};
        let turn = |clause: &&LogicalPlan| match clause {
            Filter(_) if to.is_update => 1,
            Unnest(_) | Projection(_) | Distinct(_) => 2,
            Filter(_) | Sort(_) => 3,
            // Each of their calls has been read where it was written.
            Aggregate(_) | Window(_) | Limit(_) => 4,
            _ => 0,
        };
        let mut clauses = vec![query];
        while turn(&clauses[0]) > 0 {
            clauses.insert(0, clauses[0].inputs()[0]);
        }
        for table in clauses[0].inputs() {
            self.of_query(table, Destination::default())?;
        }
        let output = *clauses.iter().rfind(|it| matches!(it, Projection(_))).unwrap_or(&clauses[0]);
        clauses.sort_by_key(turn);
        for clause in clauses {
            self.of_clause(clause, if std::ptr::eq(clause, output) { to.columns } else { &[] })?;
        }
        Ok(())
    }

    /// The values of `clause` are to be stored in `columns`, if there are any.
    fn of_clause(&mut self, clause: &LogicalPlan, columns: &[FieldRef]) -> Result<()> {
        match clause {
            LogicalPlan::Projection(select) => self.of_row(&select.expr, clause, columns)?,
            LogicalPlan::Values(rows) => {
                for row in &rows.values {
                    self.of_row(row.iter().map(as_written), clause, columns)?;
                }
                for at in 0..rows.schema.fields().len() {
                    self.meet(rows.values.iter().map(|row| as_written(&row[at])), clause);
                }
            }
            LogicalPlan::Union(_) => self.of_branches(clause),
            LogicalPlan::Join(join) if is_set_operation(join) => self.of_branches(clause),
            _ => {
                clause.apply_exprs(|value| {
                    match clause {
                        LogicalPlan::Limit(_) => self.give(value, Int64),
                        LogicalPlan::Filter(_) => self.give(value, Boolean),
                        _ => {}
                    }
                    self.of_value(value, clause)
                })?;
            }
        }
        Ok(())
    }

    /// Gives each parameter that is a column of a set operation the type that the other branches have there.
    fn of_branches(&mut self, operation: &LogicalPlan) {
        let branches = operation.inputs().into_iter().map(|it| self.types_of_columns(it));
        let branches = Vec::from_iter(branches);
        for at in 0..operation.schema().fields().len() {
            let types = branches.iter().filter_map(|it| it.get(at).cloned());
            let common = types.fold(DataType::Null, wider);
            for parameter in bare_parameters::in_column(operation, at) {
                self.give(&Expr::Placeholder(parameter.clone()), common.clone());
            }
        }
    }

    fn of_row<'a>(
        &mut self,
        values: impl IntoIterator<Item = &'a Expr>,
        clause: &LogicalPlan,
        columns: &[FieldRef],
    ) -> Result<()> {
        // Many rows of an `INSERT` may have been joined into one.
        let mut columns = columns.iter().cycle();
        for value in values {
            self.of_value(value, clause)?;
            if let Some((column, open)) = columns.next().zip(self.open(value)) {
                self.settle(&open.id, column.data_type().clone());
                self.assigned.insert(open.id.clone());
            }
        }
        Ok(())
    }

    fn of_value(&mut self, value: &Expr, clause: &LogicalPlan) -> Result<TreeNodeRecursion> {
        value.apply_children(|part| self.of_value(part, clause))?;
        match value {
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
                self.give(expr, field.data_type().clone())
            }
            Expr::Column(column) if let Some((call, of)) = written_as(column, clause) => {
                self.of_value(call, of)?;
            }
            Expr::BinaryExpr(operation) => self.of_operation(operation, clause),
            Expr::Not(it)
            | Expr::IsTrue(it)
            | Expr::IsFalse(it)
            | Expr::IsNotTrue(it)
            | Expr::IsNotFalse(it) => self.give(it, Boolean),
            Expr::Between(test) => {
                self.meet([&*test.expr, &test.low], clause);
                self.meet([&*test.expr, &test.high], clause);
            }
            Expr::InList(test) => self.meet([&*test.expr].into_iter().chain(&test.list), clause),
            Expr::Case(case) => {
                for (when, _) in &case.when_then_expr {
                    match &case.expr {
                        Some(compared) => self.meet([&**compared, when], clause),
                        None => self.give(when, Boolean),
                    }
                }
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                self.meet(results.chain(case.else_expr.as_deref()), clause);
            }
            Expr::Exists(test) => self.of_query(&test.subquery.subquery, Destination::default())?,
            Expr::ScalarSubquery(it) => self.of_query(&it.subquery, Destination::default())?,
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                self.of_query(&subquery.subquery, Destination::default())?;
                for column in self.types_of_columns(&subquery.subquery) {
                    self.give(expr, column);
                }
            }
            Expr::ScalarFunction(call) => self.of_call(call.name(), &call.args, clause),
            Expr::WindowFunction(call) => self.of_call(call.fun.name(), &call.params.args, clause),
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    }

    fn of_operation(&mut self, BinaryExpr { left, op, right }: &BinaryExpr, clause: &LogicalPlan) {
        for (value, other) in [(left, right), (right, left)] {
            if self.open(value).is_none() || *op == Operator::StringConcat {
                continue;
            }
            let data_type = match Inputs::of(clause, &self.outer).type_in_postgres(other) {
                _ if op.is_logic_operator() => Boolean,
                Date32 if *op == Operator::Plus => Int32,
                met => met,
            };
            self.give(value, data_type);
        }
    }

    fn of_call(&mut self, function: &str, arguments: &[Expr], clause: &LogicalPlan) {
        match (function, arguments) {
            ("coalesce" | "nullif" | "greatest" | "least" | "make_array", _)
            | ("gcd" | "lcm" | "age", _) => self.meet(arguments, clause),
            ("lag" | "lead", [a, _, b]) | ("generate_series" | "range", [a, b, ..]) => {
                self.meet([a, b], clause)
            }
            ("compare_any", [value, _, Expr::ScalarFunction(array)])
                if array.name() == "make_array" =>
            {
                self.meet([value].into_iter().chain(&array.args), clause)
            }
            ("compare_any", [value, _, array]) => {
                let array = Inputs::of(clause, &self.outer).type_in_postgres(array);
                self.give(value, base_type(&array))
            }
            _ => {}
        }
    }

    /// Gives the parameters among `values` the type that the others have in common.
    fn meet<'a>(&mut self, values: impl IntoIterator<Item = &'a Expr>, clause: &LogicalPlan) {
        let (open, others): (Vec<_>, Vec<_>) =
            values.into_iter().partition(|it| self.open(it).is_some());
        if open.is_empty() {
            return;
        }
        let inputs = Inputs::of(clause, &self.outer);
        let types = others.into_iter().map(|it| inputs.type_in_postgres(it));
        let common = types.fold(DataType::Null, wider);
        open.into_iter().for_each(|it| self.give(it, common.clone()));
    }

    /// If `value` is a parameter, notes that it has `met` this type.
    fn give(&mut self, value: &Expr, mut met: DataType) {
        let Some(Placeholder { id, field }) = self.open(value).filter(|_| !met.is_null()) else {
            return;
        };
        // Whether a time has a zone was settled when the plan was localized.
        if let (Timestamp(..), Some(settled @ Timestamp(..))) =
            (&met, field.as_ref().map(|it| it.data_type()))
        {
            met = settled.clone();
        }
        let (name, role) = id.split_at(id.find(' ').unwrap_or(id.len()));
        let data_type = match (role, met) {
            (ITEM, met) => DataType::new_list(met, true),
            (KEY, met) if met.is_temporal() => Interval(MonthDayNano),
            (KEY, Float32) => Float64,
            (_, met) => met,
        };
        self.settle(name, data_type);
    }

    /// `value`, if it is a parameter whose type may yet change.
    fn open<'a>(&self, value: &'a Expr) -> Option<&'a Placeholder> {
        match value {
            Expr::Alias(alias) => self.open(&alias.expr),
            Expr::Placeholder(it) => Some(it)
                .filter(|it| !self.types.contains_key(&it.id) || self.assigned.contains(&it.id)),
            _ => None,
        }
    }

    fn types_of_columns(&self, query: &LogicalPlan) -> Vec<DataType> {
        let columns = kinds(query, &self.outer).into_iter().zip(query.schema().fields());
        columns.map(|(kind, field)| kind.type_in_postgres(field.data_type().clone())).collect()
    }
}

/// The aggregate, window function or key that was written where `clause` has `column`, and the operator that has it now.
fn written_as<'a>(column: &Column, clause: &'a LogicalPlan) -> Option<(&'a Expr, &'a LogicalPlan)> {
    let [below] = clause.inputs()[..] else { return None };
    let at = below.schema().maybe_index_of_column(column)?;
    let from_end = below.schema().fields().len() - 1 - at;
    let call = match below {
        LogicalPlan::Aggregate(groups) => {
            Some(groups.aggr_expr.iter().nth_back(from_end).or(groups.group_expr.get(at))?)
        }
        LogicalPlan::Window(window) => window.window_expr.iter().nth_back(from_end),
        LogicalPlan::Filter(_) => None,
        _ => return None,
    };
    call.map(|call| (call, below)).or_else(|| written_as(column, below))
}

/// A cell of `VALUES` without the cast that the planner has given it. One that was written has been doubled.
fn as_written(cell: &Expr) -> &Expr {
    if let Expr::Cast(cast) = cell { &cast.expr } else { cell }
}

fn wider(a: DataType, b: DataType) -> DataType {
    match (&a, &b) {
        _ if a.is_numeric() && b.is_numeric() => std::cmp::max_by_key(a, b, Kind::of),
        _ if a.is_null() || a.is_string() && !b.is_null() => b,
        _ => common_type(&[a.clone(), b]).unwrap_or(a),
    }
}
