//! ```sql
//! SELECT k FROM (VALUES (1)) t(k) WHERE EXISTS (SELECT 1 FROM generate_series(2, 3) k WHERE k = 2)
//! ----
//! 1
//! ```
//!
//! The column of `generate_series` or `unnest` has the name of its table. DataFusion 55 calls it `value`, and so
//! takes this `k` for the outer query's. The name is changed only for a query that uses the other.
//!
//! ```sql
//! SELECT k, n FROM (VALUES (1), (2)) t(k), generate_series(k, 2) s(n) ORDER BY k, n
//! ----
//! 1 1
//! 1 2
//! 2 2
//! ```
//!
//! It also refuses arguments that name the tables before, or have a subquery. Such a call becomes a `LATERAL` query.

use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, Ident, Query, Select, SelectItem, SetExpr, TableAlias,
    TableAliasColumnDef, TableFactor, TableWithJoins, Value,
};

use super::rows::filled;
use super::rows_of;
use crate::walk::{Visit, visit_expressions};

const SERIES: &str = "generate_series";

pub(super) fn of_query(query: &mut Query) {
    if let SetExpr::Select(select) = &mut *query.body {
        name_columns(select, &query.order_by);
    }
}

pub(super) fn of_select(select: &mut Select) {
    name_columns(select, &None::<Expr>);
    for (at, factor) in factors(&mut select.from).into_iter().enumerate() {
        if let Some(query) = as_query(factor, at > 0) {
            *factor = query;
        }
    }
}

fn factors(from: &mut [TableWithJoins]) -> Vec<&mut TableFactor> {
    let mut all = Vec::new();
    for TableWithJoins { relation, joins } in from {
        for factor in [relation].into_iter().chain(joins.iter_mut().map(|it| &mut it.relation)) {
            match factor {
                TableFactor::NestedJoin { table_with_joins, .. } => {
                    all.extend(factors(std::slice::from_mut(table_with_joins)))
                }
                factor => all.push(factor),
            }
        }
    }
    all
}

/// The name, the arguments and the alias of `factor`, if it is a call.
fn call_in(factor: &mut TableFactor) -> Option<(String, Vec<&Expr>, &mut Option<TableAlias>)> {
    let (name, arguments, alias) = match factor {
        TableFactor::Table { name, args: Some(it), alias, .. } => (name, &it.args, alias),
        TableFactor::Function { name, args, alias, .. } => (name, &*args, alias),
        TableFactor::UNNEST {
            alias,
            array_exprs,
            with_offset: false,
            with_ordinality: false,
            ..
        } => {
            return Some(("unnest".to_owned(), array_exprs.iter().collect(), alias));
        }
        _ => return None,
    };
    let arguments = arguments.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it),
        _ => None,
    });
    Some((name.to_string().to_lowercase(), arguments.collect::<Option<_>>()?, alias))
}

/// The alias that the table of `function` has anyway, with the name of its column too.
fn in_full(function: &str, alias: Option<&TableAlias>) -> TableAlias {
    let name = alias.map_or_else(|| Ident::new(function), |it| it.name.clone());
    let column = TableAliasColumnDef { name: name.clone(), data_type: None };
    let named = alias.filter(|it| !it.columns.is_empty()).cloned();
    named.unwrap_or(TableAlias { explicit: true, name, columns: vec![column], at: None })
}

/// `rest` is what else can name the columns of `select`'s tables.
fn name_columns(select: &mut Select, rest: &impl Visit) {
    let tables = factors(&mut select.from).len();
    for at in 0..tables {
        let Some((name, _, alias)) = call_in(factors(&mut select.from).swap_remove(at)) else {
            continue;
        };
        if ![SERIES, "unnest"].contains(&&*name)
            || alias.as_ref().is_some_and(|it| !it.columns.is_empty())
        {
            continue;
        }
        let full = in_full(&name, alias.as_ref());
        let table = &*folded(&full.name);
        let mentions = |names: &[&str]| mentions(&*select, names) || mentions(rest, names);
        let uses_value = mentions(&[table, "value"]) || tables == 1 && mentions(&["value"]);
        if !uses_value && (mentions(&[table]) || mentions(&[table, table])) {
            *call_in(factors(&mut select.from).swap_remove(at)).expect("it was").2 = Some(full);
        }
    }
}

fn mentions(place: &impl Visit, names: &[&str]) -> bool {
    let found = visit_expressions(place, |expr| {
        let parts = match expr {
            Expr::Identifier(name) => std::slice::from_ref(name),
            Expr::CompoundIdentifier(parts) => parts,
            _ => &[],
        };
        match parts.iter().map(folded).eq(names.iter().copied()) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    found.is_break()
}

fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

/// A query for the rows of `factor`, if it is a call that DataFusion refuses for its arguments.
fn as_query(factor: &mut TableFactor, lateral: bool) -> Option<TableFactor> {
    let (name, arguments, alias) = call_in(factor)?;
    let template = match (&*name, arguments.len()) {
        (SERIES, 2) => "unnest(generate_series($1, $2))",
        (SERIES, 3) if is_span(arguments[2]) => {
            "unnest(generate_series(series_bound($1), series_bound($2), CAST($3 AS INTERVAL)))"
        }
        (SERIES, 3) => "unnest(generate_series(series_bound($1), series_bound($2), $3))",
        ("unnest", 1) if lateral => "unnest($1)",
        _ => return None,
    };
    if !arguments.iter().any(|it| varies(it)) {
        return None;
    }
    let expr = filled(template, &Vec::from_iter(arguments.into_iter().cloned()));
    let mut query = rows_of(Vec::new(), None);
    if let SetExpr::Select(select) = &mut *query.body {
        select.projection = vec![SelectItem::ExprWithAlias { expr, alias: Ident::new("value") }];
    }
    let alias = Some(in_full(&name, alias.as_ref()));
    Some(TableFactor::Derived { lateral, subquery: Box::new(query), alias, sample: None })
}

fn varies(argument: &Expr) -> bool {
    let found = visit_expressions(argument, |part| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Whether `step` is in quotes, and is no number.
fn is_span(step: &Expr) -> bool {
    matches!(step, Expr::Value(it)
        if matches!(&it.value, Value::SingleQuotedString(text) if text.trim().parse::<f64>().is_err()))
}
