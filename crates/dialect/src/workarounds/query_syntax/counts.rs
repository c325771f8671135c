//! ```sql
//! SELECT count(b.*) FROM (VALUES (1), (2)) a(k) LEFT JOIN (VALUES (1)) b(k) ON a.k = b.k
//! ----
//! 1
//! ```
//!
//! DataFusion 55 takes `count(b.*)` for `count(*)`, and so counts the rows that a join pads too. A
//! column by which `b` is joined is NULL in just those rows, so that is counted instead.

use apiary_exec::error::{Error, Result};
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    JoinConstraint, JoinOperator, Select, TableFactor,
};

/// The tables of one `SELECT` whose rows can be counted, each with what to count.
#[derive(Default)]
pub(super) struct Countable(Vec<(String, FunctionArgExpr)>);

impl Countable {
    pub(super) fn of(select: &Select) -> Countable {
        use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter, Right, RightOuter};
        let mut all = Vec::new();
        for tables in &select.from {
            // A table that no join has padded yet has no key.
            let mut joined = Vec::from_iter(name_of(&tables.relation).map(|it| (it, None)));
            for join in &tables.joins {
                let (pads_left, pads_right, constraint) = match &join.join_operator {
                    Join(it) | Inner(it) | CrossJoin(it) => (false, false, Some(it)),
                    Left(it) | LeftOuter(it) => (false, true, Some(it)),
                    Right(it) | RightOuter(it) => (true, false, Some(it)),
                    // In a full join a key can be NULL in a row that is not padded.
                    _ => (true, true, None),
                };
                // The column of a `USING` may be of any of the tables before it.
                let is_first = std::ptr::eq(join, &tables.joins[0]);
                let key = |name: &Ident, is_alone| key_in(constraint?, name, is_alone);
                joined.retain_mut(|(name, known): &mut (&Ident, Option<Expr>)| {
                    if pads_left && known.is_none() {
                        *known = key(name, is_first);
                    }
                    !pads_left || known.is_some()
                });
                if let Some(name) = name_of(&join.relation) {
                    let key = key(name, true).filter(|_| pads_right);
                    joined.extend((!pads_right || key.is_some()).then_some((name, key)));
                }
            }
            let counted =
                |key: Option<_>| key.map_or(FunctionArgExpr::Wildcard, FunctionArgExpr::Expr);
            all.extend(joined.into_iter().map(|(name, key)| (folded(name), counted(key))));
        }
        Countable(all)
    }

    pub(super) fn write_out(&self, call: &mut Function) -> Result<()> {
        let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
        let is_count = list.args.len() == 1 && call.name.to_string().eq_ignore_ascii_case("count");
        for argument in &mut list.args {
            let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) = argument else {
                continue;
            };
            let name = table.0.last().and_then(|it| it.as_ident()).map(folded);
            let Some((_, counted)) =
                self.0.iter().find(|(it, _)| is_count && Some(it) == name.as_ref())
            else {
                return Err(Error::unsupported(format!(
                    "{table}.* is not supported in this function here; name a column"
                )));
            };
            *argument = FunctionArg::Unnamed(counted.clone());
        }
        Ok(())
    }
}

fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// A column of `table` that is not NULL in any row that meets `constraint`.
fn key_in(constraint: &JoinConstraint, table: &Ident, is_alone: bool) -> Option<Expr> {
    match constraint {
        JoinConstraint::On(condition) => compared_in(condition, table).cloned(),
        JoinConstraint::Using(names) if is_alone => {
            let column = names.first()?.0.last()?.as_ident()?;
            Some(Expr::CompoundIdentifier(vec![table.clone(), column.clone()]))
        }
        _ => None,
    }
}

fn compared_in<'a>(condition: &'a Expr, table: &Ident) -> Option<&'a Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq};
    let is_column = |it: &&Expr| {
        matches!(it, Expr::CompoundIdentifier(parts)
            if matches!(&parts[..], [of, _] if folded(of) == folded(table)))
    };
    match condition {
        Expr::Nested(inner) => compared_in(inner, table),
        Expr::BinaryOp { left, op: And, right } => {
            compared_in(left, table).or_else(|| compared_in(right, table))
        }
        Expr::BinaryOp { left, op: Eq | Lt | LtEq | Gt | GtEq, right } => {
            [&**left, &**right].into_iter().find(is_column)
        }
        _ => None,
    }
}
