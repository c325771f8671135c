//! ```sql
//! SELECT count(*) FROM (SELECT DISTINCT ON (1) s FROM (VALUES ('a'), ('b')) t(s)) firsts
//! ----
//! 2
//! ```
//!
//! DataFusion 55 answers 1. A whole number among the keys of `DISTINCT ON`, `ROLLUP`,
//! `CUBE` or `GROUPING SETS` is the position of a column, and so is one in brackets after
//! `ORDER BY`, but it takes them for constants. In the `ORDER BY` of an aggregate, where a number is
//! a constant, it takes it for a position. It also fails on a key that `DISTINCT ON` repeats.
//!
//! ```sql
//! SELECT k FROM (VALUES (1), (2)) t(k) ORDER BY (1) DESC
//! ----
//! 2
//! 1
//! ```
//!
//! ```sql
//! SELECT DISTINCT ON (s, s) s FROM (VALUES ('a'), ('a')) t(s)
//! ----
//! a
//! ```
//!
//! An aggregate that needs no order breaks if it is given one.
//!
//! ```sql
//! SELECT avg(k ORDER BY -k), max(k ORDER BY -k) FROM (VALUES (1, 1), (1, 2)) t(g, k) GROUP BY g
//! ----
//! 1.5 2
//! ```

use std::collections::HashMap;

use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    Distinct, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArguments, GroupByExpr, OrderByExpr, OrderByKind, Query,
    Select, SelectItem, SetExpr, Spanned, Value,
};

use super::grouping_sets;
use crate::workarounds::sort_keys::remove_repeats;

pub(super) fn of_query(query: &mut Query) {
    let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|it| &mut it.kind)
    else {
        return;
    };
    for key in keys.iter_mut().filter(|key| position(&key.expr).is_some()) {
        key.expr = without_brackets(&key.expr).clone();
    }
    // These must begin with the keys of DISTINCT ON, so both are rewritten alike.
    if let SetExpr::Select(select) = &mut *query.body
        && let Some(Distinct::On(on)) = &mut select.distinct
    {
        for key in keys.iter_mut().map(|key| &mut key.expr).chain(&mut *on) {
            // A position that cannot be resolved here is one that the planner understands.
            _ = resolve(key, &select.projection, Names::OfOutput);
        }
        remove_repeats(keys, |key| &key.expr);
        // DataFusion wants them in the same order, too.
        let place = |key: &Expr| keys.iter().position(|it| it.expr == *key);
        if on.iter().all(|key| place(key).is_some()) {
            on.sort_by_key(place);
        }
    }
}

pub(super) fn of_select(select: &mut Select) -> Result<()> {
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().try_for_each(|key| resolve(key, &select.projection, Names::OfOutput))?;
        remove_repeats(keys, |key| key);
    }
    if let GroupByExpr::Expressions(groups, _) = &mut select.group_by {
        if groups.iter().any(|it| matches!(it, Expr::Tuple(_))) {
            *groups = std::mem::take(groups).into_iter().flat_map(listed).collect();
            if groups.is_empty() {
                groups.push(Expr::GroupingSets(vec![Vec::new()]));
            }
        }
        refuse_twins(groups, &select.projection)?;
        for group in groups {
            grouping_sets::write_out(group)?;
            if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = group {
                let mut keys = sets.iter_mut().flatten();
                keys.try_for_each(|key| resolve(key, &select.projection, Names::OfInput))?;
            }
        }
    }
    Ok(())
}

/// Postgres and DuckDB would total over one such output and not the other. DataFusion sees one key.
fn refuse_twins(groups: &[Expr], columns: &[SelectItem]) -> Result<()> {
    let keys = groups.iter().flat_map(|group| match group {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter().flatten().collect()
        }
        key => vec![key],
    });
    if !groups
        .iter()
        .any(|it| matches!(it, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)))
    {
        return Ok(());
    }
    let mut outputs = HashMap::new();
    for key in keys {
        let named = (1..).zip(columns).find_map(|(at, column)| match (column, key) {
            (SelectItem::ExprWithAlias { expr, alias }, Expr::Identifier(name))
                if alias == name =>
            {
                Some((at, expr))
            }
            (SelectItem::ExprWithAlias { expr, .. } | SelectItem::UnnamedExpr(expr), _) => {
                (position(key) == Some(at)).then_some((at, expr))
            }
            _ => None,
        });
        if let Some((at, expr)) = named
            && *outputs.entry(expr).or_insert(at) != at
        {
            return Err(Error::unsupported(format!(
                "grouping sets cannot have {expr} under two names"
            )));
        }
    }
    Ok(())
}

/// Brackets round some keys of `GROUP BY` make no row of them.
pub(super) fn listed(key: Expr) -> Vec<Expr> {
    match key {
        Expr::Tuple(keys) => keys.into_iter().flat_map(listed).collect(),
        key => vec![key],
    }
}

pub(super) fn of_call(call: &mut Function) {
    let name = call.name.to_string().to_lowercase();
    let FunctionArguments::List(arguments) = &mut call.args else { return };
    arguments.clauses.retain_mut(|clause| {
        let FunctionArgumentClause::OrderBy(keys) = clause else { return true };
        keys.retain(|key| position(&key.expr).is_none());
        !keys.is_empty() && !needs_no_order(&name)
    });
    // Postgres finds the distinct values by sorting them, and its users have come to expect that order.
    if name == "array_agg"
        && arguments.duplicate_treatment == Some(DuplicateTreatment::Distinct)
        && arguments.clauses.is_empty()
        && call.over.is_none()
        && call.within_group.is_empty()
        && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(column))] = &arguments.args[..]
        && matches!(column, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
    {
        let key =
            OrderByExpr { expr: column.clone(), options: Default::default(), with_fill: None };
        arguments.clauses.push(FunctionArgumentClause::OrderBy(vec![key]));
    }
}

fn needs_no_order(aggregate: &str) -> bool {
    ["avg", "corr", "count", "max", "mean", "median", "min", "sum"].contains(&aggregate)
        || ["bit_", "bool_", "covar", "regr_", "stddev", "var"]
            .iter()
            .any(|it| aggregate.starts_with(it))
}

/// What a bare name means in a clause, if a column of the input and one of the output share it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Names {
    OfInput,
    OfOutput,
}

/// If `key` is a position, replaces it with that one of `columns`.
fn resolve(key: &mut Expr, columns: &[SelectItem], names: Names) -> Result<()> {
    let Some(position) = position(key) else { return Ok(()) };
    // How many columns a `*` stands for is not known yet.
    let mut known = columns.iter().map_while(|column| match column {
        SelectItem::ExprWithAlias { alias, .. } if names == Names::OfOutput => {
            Some(Expr::Identifier(alias.clone()))
        }
        SelectItem::ExprWithAlias { expr, .. } | SelectItem::UnnamedExpr(expr) => {
            Some(expr.clone())
        }
        _ => None,
    });
    let column = position.checked_sub(1).and_then(|index| known.nth(index));
    let message = || format!("position {position} is not that of a column listed before any *");
    *key = column.ok_or_else(|| Error::invalid(message()).at(key.span().start))?;
    Ok(())
}

pub(crate) fn position(key: &Expr) -> Option<usize> {
    let Expr::Value(constant) = without_brackets(key) else { return None };
    let Value::Number(digits, _) = &constant.value else { return None };
    digits.parse().ok()
}

pub(crate) fn without_brackets(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}
