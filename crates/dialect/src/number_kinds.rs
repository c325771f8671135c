//! The type that Postgres would give each number of a plan, where that is not the one that it has here.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, ScalarValue, TableReference};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Distinct, Expr, ExprSchemable, JoinConstraint, LogicalPlan, Operator,
    TableScan, TryCast,
};

use crate::workarounds::{is_merged, is_set_operation, without_guesses};

/// What Postgres takes a number for. Where two meet, the later one wins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// No number.
    #[default]
    Other,
    SmallInt,
    Int,
    /// An integer that has 64 bits here, and in Postgres as a rule 32.
    Whole,
    BigInt,
    /// A number with an exponent, which is a `numeric` in Postgres and by itself a `DOUBLE` here.
    Exponent,
    Numeric,
    Real,
    Double,
}

impl Kind {
    /// That of a value which was declared to have this type.
    pub(crate) fn of(data_type: &DataType) -> Kind {
        match data_type {
            DataType::Int8 | DataType::Int16 => Kind::SmallInt,
            DataType::Int32 => Kind::Int,
            DataType::Int64 => Kind::BigInt,
            DataType::Float64 => Kind::Double,
            other if other.is_integer() => Kind::Whole,
            other if other.is_decimal() => Kind::Numeric,
            other if other.is_floating() => Kind::Real,
            _ => Kind::Other,
        }
    }

    /// This kind, unless the type of its value shows that it is mistaken or unknown.
    fn checked_by(self, data_type: &DataType) -> Kind {
        match (self, Kind::of(data_type)) {
            (Kind::Other, Kind::BigInt) => Kind::Whole,
            (Kind::Other, shown) => shown,
            (_, shown) if self < Kind::Exponent && shown >= Kind::Numeric => shown,
            _ => self,
        }
    }

    /// The type that Postgres would give a value of this kind, which has the type `here`.
    pub(crate) fn type_in_postgres(self, here: DataType) -> DataType {
        match self.checked_by(&here) {
            _ if !here.is_numeric() && !here.is_null() => here,
            Kind::Other => here,
            Kind::SmallInt => DataType::Int16,
            Kind::Int => DataType::Int32,
            Kind::Whole | Kind::BigInt => DataType::Int64,
            Kind::Exponent | Kind::Numeric => DataType::Decimal128(38, 10),
            Kind::Real => DataType::Float32,
            Kind::Double => DataType::Float64,
        }
    }
}

/// The kinds of the columns that subqueries refer to. Of two with one name the wider counts, which
/// at worst gives DuckDB's answer where Postgres has another.
/// A parameter whose type is known is here too, under its name, and so is each column that a recursion reads of itself.
pub(crate) type Outer = HashMap<Column, Kind>;

/// There are none unless some part of `plan` `needs_them`.
pub(crate) fn outer_kinds(plan: &LogicalPlan, needs_them: fn(&Expr) -> bool) -> Result<Outer> {
    let (mut named, mut is_needed, mut outer) = (HashSet::new(), false, Outer::new());
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                is_needed |= needs_them(part);
                if let Expr::OuterReferenceColumn(_, column) = part {
                    named.insert(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    if !is_needed {
        return Ok(outer);
    }
    plan.apply_with_subqueries(|node| {
        let widen = |column, kind: Kind, outer: &mut Outer| {
            outer.entry(column).and_modify(|it| *it = kind.max(*it)).or_insert(kind);
        };
        if let LogicalPlan::RecursiveQuery(recursion) = node {
            for (at, kind) in kinds(&recursion.static_term, &outer).into_iter().enumerate() {
                widen(column_of_recursion(&recursion.name, at), kind, &mut outer);
            }
        }
        let columns = node.schema().columns();
        let makes_names = matches!(
            node,
            LogicalPlan::TableScan(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_)
        );
        if makes_names && columns.iter().any(|it| named.contains(it)) {
            for (column, kind) in columns.into_iter().zip(kinds(node, &outer)) {
                widen(column, kind, &mut outer);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(outer)
}

/// By position, since the first term may have other names than the rounds that read it.
fn column_of_recursion(name: &str, at: usize) -> Column {
    Column::new(Some(TableReference::bare(name)), format!("#{at}"))
}

/// The columns of each input of an operator, and their kinds.
pub(crate) struct Inputs<'a>(Vec<(DFSchemaRef, Vec<Kind>)>, &'a Outer);

impl<'a> Inputs<'a> {
    pub(crate) fn of(node: &LogicalPlan, outer: &'a Outer) -> Inputs<'a> {
        let inputs = node.inputs().into_iter();
        Inputs(inputs.map(|it| (Arc::clone(it.schema()), kinds(it, outer))).collect(), outer)
    }

    /// Whether the plan has a recursion, whose decimals may yet become doubles.
    pub(crate) fn has_recursion(&self) -> bool {
        self.1.keys().any(|it| it.name == "#0")
    }

    /// That of the one column which `USING` makes of those with this `name`.
    fn merged(&self, name: &str) -> Kind {
        let columns = self.0.iter().flat_map(|(schema, kinds)| schema.fields().iter().zip(kinds));
        columns.filter(|(it, _)| it.name() == name).map(|(_, it)| *it).max().unwrap_or_default()
    }

    fn column(&self, column: &Column) -> Option<Kind> {
        self.0
            .iter()
            .find_map(|(schema, kinds)| kinds.get(schema.maybe_index_of_column(column)?))
            .copied()
    }

    /// The type that Postgres would give `expr`, or `Null` if it has none.
    pub(crate) fn type_in_postgres(&self, expr: &Expr) -> DataType {
        self.kind(expr).type_in_postgres(self.type_here(expr))
    }

    fn type_here(&self, expr: &Expr) -> DataType {
        let mut columns = DFSchema::empty();
        self.0.iter().for_each(|(schema, _)| columns.merge(schema));
        expr.get_type(&columns).unwrap_or(DataType::Null)
    }

    pub(crate) fn widest<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Kind {
        exprs.into_iter().map(|it| self.kind(it)).max().unwrap_or_default()
    }

    pub(crate) fn kind(&self, expr: &Expr) -> Kind {
        // Quoted text has no kind but the one that was guessed.
        let is_quoted = |it: &&Expr| matches!(it.as_literal(), Some(ScalarValue::Utf8(_)));
        let expr = Some(without_guesses(expr)).filter(|it| !is_quoted(it)).unwrap_or(expr);
        match expr {
            Expr::Column(column) => self.column(column).unwrap_or_default(),
            Expr::Literal(ScalarValue::Int64(Some(whole)), _) if i32::try_from(*whole).is_err() => {
                Kind::BigInt
            }
            Expr::Literal(value, _) if value.data_type().is_integer() => Kind::Int,
            Expr::Literal(value, _) if value.data_type().is_floating() => Kind::Exponent,
            Expr::Literal(value, _) => Kind::of(&value.data_type()),
            Expr::Placeholder(it) => {
                self.1.get(&Column::from_name(&it.id)).copied().unwrap_or_default()
            }
            Expr::OuterReferenceColumn(_, column) => {
                self.1.get(column).copied().unwrap_or_default()
            }
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
                Kind::of(field.data_type())
            }
            Expr::Alias(Alias { expr, .. }) | Expr::Negative(expr) => self.kind(expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                let (a, b) = (self.kind(left), self.kind(right));
                match a.max(b) {
                    Kind::Real if a != b => Kind::Double,
                    // The planner has made floats of the decimals in a quotient.
                    Kind::Exponent if *op == Operator::Divide => Kind::Numeric,
                    wider => wider,
                }
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                self.widest(results.chain(case.else_expr.as_deref()))
            }
            Expr::ScalarSubquery(query) => {
                kinds(&query.subquery, self.1).first().copied().unwrap_or_default()
            }
            Expr::ScalarFunction(call) => self.of_call(expr, call.name(), &call.args),
            Expr::AggregateFunction(call) => {
                self.of_call(expr, call.func.name(), &call.params.args)
            }
            Expr::WindowFunction(call) => self.of_call(expr, call.fun.name(), &call.params.args),
            _ => Kind::Other,
        }
    }

    fn of_call(&self, call: &Expr, function: &str, arguments: &[Expr]) -> Kind {
        match function {
            "date_part" | "factorial" => Kind::Numeric,
            "round" | "trunc" | "log" if arguments.len() == 2 => {
                self.widest(arguments).max(Kind::Numeric)
            }
            "round" | "trunc" | "floor" | "ceil" | "sqrt" | "exp" | "ln" | "log" | "log10"
            | "power" => match self.widest(arguments) {
                exact @ (Kind::Exponent | Kind::Numeric) => exact,
                _ => Kind::Double,
            },
            "avg" | "stddev" | "stddev_pop" | "var" | "var_pop" => match self.widest(arguments) {
                Kind::Real | Kind::Double => Kind::Double,
                _ => Kind::Numeric,
            },
            "count" | "row_number" | "rank" | "dense_rank" => Kind::BigInt,
            "sum" if self.widest(arguments) <= Kind::Whole => Kind::BigInt,
            "sum" => self.widest(arguments).max(Kind::Numeric),
            "coalesce" | "nullif" | "greatest" | "least" | "abs" | "gcd" | "lcm" => {
                self.widest(arguments)
            }
            "lag" | "lead" => self.widest(arguments.iter().step_by(2)),
            "min" | "max" | "first_value" | "last_value" | "nth_value" | "any_value" | "mode"
            | "percentile_disc" => self.widest(arguments.first()),
            "before_rounding" | "nearest_whole" => self.widest(arguments.first()),
            // An array has the kind of its items.
            "make_array" | "array_append" | "array_prepend" | "array_concat" => {
                self.widest(arguments)
            }
            "array_agg" | "array_element" | "array_slice" => self.widest(arguments.first()),
            _ => Kind::Other.checked_by(&self.type_here(call)),
        }
    }
}

/// Those of the columns of `plan`.
pub(crate) fn kinds(plan: &LogicalPlan, outer: &Outer) -> Vec<Kind> {
    let (inputs, columns) = (Inputs::of(plan, outer), plan.schema());
    let each = |exprs: &[Expr]| Vec::from_iter(exprs.iter().map(|it| inputs.kind(it)));
    let passed_on = |it: &Column| inputs.column(it).unwrap_or_default();
    let by_position = || {
        let widest = |at: usize| inputs.0.iter().filter_map(|(_, it)| it.get(at)).max().copied();
        (0..columns.fields().len()).map(|at| widest(at).unwrap_or_default()).collect()
    };
    let kinds: Vec<Kind> = match plan {
        LogicalPlan::TableScan(scan) if has_declared_types(scan) => {
            columns.fields().iter().map(|it| Kind::of(it.data_type())).collect()
        }
        // Only a double can stand for another kind there: an integer is divided as one in each round.
        LogicalPlan::TableScan(scan) => (columns.fields().iter().enumerate())
            .map(|(at, field)| {
                let first = outer.get(&column_of_recursion(scan.table_name.table(), at));
                first.filter(|_| field.data_type().is_floating()).copied().unwrap_or_default()
            })
            .collect(),
        LogicalPlan::Projection(select) => (columns.columns().iter().zip(&select.expr))
            .map(|(column, expr)| match expr {
                Expr::Alias(_) if is_merged(column) => inputs.merged(&column.name),
                _ => inputs.kind(expr),
            })
            .collect(),
        LogicalPlan::Join(join) if is_set_operation(join) => by_position(),
        LogicalPlan::Join(join) if join.join_constraint == JoinConstraint::Using => {
            let is_key = |it: &Column| {
                join.on.iter().any(|(left, right)| left != right && left.try_as_col() == Some(it))
            };
            let kind = |it| if is_key(it) { inputs.merged(&it.name) } else { passed_on(it) };
            columns.columns().iter().map(kind).collect()
        }
        LogicalPlan::Unnest(unnest) => (unnest.dependency_indices.iter())
            .map(|&at| inputs.0[0].1.get(at).copied().unwrap_or_default())
            .collect(),
        LogicalPlan::Distinct(Distinct::On(on)) => each(&on.select_expr),
        LogicalPlan::Aggregate(groups) => {
            let keys = grouping_set_to_exprlist(&groups.group_expr).unwrap_or_default();
            let mut kinds = Vec::from_iter(keys.into_iter().map(|it| inputs.kind(it)));
            // Grouping sets have one more column, which tells them apart.
            kinds.resize(columns.fields().len() - groups.aggr_expr.len(), Kind::Other);
            [kinds, each(&groups.aggr_expr)].concat()
        }
        LogicalPlan::Window(window) => [&inputs.0[0].1[..], &each(&window.window_expr)].concat(),
        LogicalPlan::Values(cells) => (0..columns.fields().len())
            .map(|at| inputs.widest(cells.values.iter().map(|row| &row[at])))
            .collect(),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            by_position()
        }
        LogicalPlan::Subquery(lateral) => kinds(&lateral.subquery, outer),
        _ => columns.columns().iter().map(passed_on).collect(),
    };
    (kinds.into_iter().zip(columns.fields()))
        .map(|(kind, field)| kind.checked_by(field.data_type()))
        .collect()
}

/// A series or a recursion has `BIGINT`s where Postgres, as a rule, has `INT`s. The name of a series
/// is its call.
fn has_declared_types(scan: &TableScan) -> bool {
    let name = scan.table_name.table();
    (!name.ends_with(')') || name.contains(" AS Int64)"))
        && !source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>())
}
