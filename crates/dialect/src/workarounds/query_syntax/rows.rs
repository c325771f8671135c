//! ```sql
//! SELECT a, (a, b) IN (SELECT * FROM (VALUES (1, 1), (2, NULL)) u) FROM (VALUES (1, 1), (2, 2), (3, 3)) t(a, b)
//! ORDER BY a
//! ----
//! 1 true
//! 2 NULL
//! 3 false
//! ```
//!
//! DataFusion 55 refuses a row before `IN (subquery)`. It is true if some row of the subquery is
//! equal in every column, and otherwise unknown if some row might be. Both are asked with `EXISTS`.
//!
//! ```sql
//! SELECT (1, NULL) IN ((1, 2), (3, 4))
//! ----
//! NULL
//! ```
//!
//! Before a list it compares rows as structs, in which NULL is a value like any other. So it
//! does on either side of `=` or `<`, and to it no row `IS NULL`. These are written out a column at a time.
//!
//! ```sql
//! SELECT (a, b) < (3, 20) FROM (VALUES (3, 10), (3, NULL)) t(a, b)
//! ----
//! true
//! NULL
//! ```

use std::ops::ControlFlow;

use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Query, Select, SetExpr,
    TableFactor, Visitor,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::volatile::calls_volatile_function;
use crate::walk::{Visit, visit_expressions_mut};

/// A subquery that is written out twice has those within it written out twice again.
const MOST_QUERIES_COPIED: usize = 64;
pub(super) const MOST_BYTES_COPIED: usize = 64 << 10;

/// In a condition that every row must pass, unknown is as good as false.
pub(super) fn of_select(select: &mut Select) {
    select.selection.iter_mut().chain(&mut select.having).for_each(of_condition);
}

fn of_condition(condition: &mut Expr) {
    match condition {
        Expr::Nested(inner) => of_condition(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            of_condition(left);
            of_condition(right);
        }
        Expr::InSubquery { expr, subquery, negated: false }
            if let Some(row) = &row_of(expr)
                && !calls_volatile_function(row) =>
        {
            *condition = some_row(row, subquery, "");
        }
        _ => {}
    }
}

/// Must follow the rewriting of the subquery.
pub(super) fn of_expr(test: &mut Expr) -> Result<()> {
    if repeats_a_draw(test) {
        return Err(Error::unsupported(
            "a row with a random value can be compared only by = or <>; make that value a column first",
        ));
    }
    if let Some(written_out) = comparison(test)? {
        *test = written_out;
    }
    if let Expr::InList { expr, list, negated } = &*test
        && let Some(row) = &row_of(expr)
    {
        // The row is written out for each item, and the items twice.
        if expr.to_string().len() * list.len() + test.to_string().len() > MOST_BYTES_COPIED {
            return Err(Error::unsupported("this list of rows is too long; join to VALUES"));
        }
        let Some(is_in) = in_list(row, list) else { return Ok(()) };
        *test = filled(if *negated { "(NOT ($1))" } else { "($1)" }, &[is_in]);
    }
    let Expr::InSubquery { expr, subquery, negated } = &*test else { return Ok(()) };
    let Some(row) = &row_of(expr) else { return Ok(()) };
    if test.visit(&mut Queries(0)).is_break() {
        return Err(Error::unsupported("this IN is too deeply nested; use EXISTS"));
    }
    let not = if *negated { "NOT" } else { "" };
    let parts = [some_row(row, subquery, ""), some_row(row, subquery, "IS NULL")];
    *test = filled(&format!("({not} ($1 OR $2 AND CAST(NULL AS BOOLEAN)))"), &parts);
    Ok(())
}

/// Whether writing `test` out would copy a call such as `random()`, or move it into a subquery.
fn repeats_a_draw(test: &Expr) -> bool {
    use BinaryOperator::{Gt, GtEq, Lt, LtEq};
    let (left, copied) = match test {
        Expr::BinaryOp { left, op: Lt | LtEq | Gt | GtEq, .. }
        | Expr::Between { expr: left, .. }
        | Expr::InList { expr: left, .. } => (left, test),
        Expr::InSubquery { expr, .. } => (expr, &**expr),
        _ => return false,
    };
    row_of(left).is_some() && calls_volatile_function(copied)
}

/// The values of `(a, b)` or `ROW(a, b)`.
fn row_of(expr: &Expr) -> Option<Vec<Expr>> {
    match expr {
        Expr::Nested(inner) => row_of(inner),
        Expr::Tuple(values) => Some(values.clone()),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("row") => {
            let FunctionArguments::List(list) = &call.args else { return None };
            let value = |argument: &FunctionArg| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
                _ => None,
            };
            list.args.iter().map(value).collect()
        }
        _ => None,
    }
}

/// What `test` comes to, if it compares rows that are written out.
fn comparison(test: &Expr) -> Result<Option<Expr>> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let (left, rights, template) = match test {
        Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right } => {
            (left, vec![(op, right)], "($1)")
        }
        Expr::Between { expr, negated, low, high } => {
            let template = if *negated { "(NOT (($1) AND ($2)))" } else { "(($1) AND ($2))" };
            (expr, vec![(&GtEq, low), (&LtEq, high)], template)
        }
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            let not = if matches!(test, Expr::IsDistinctFrom(..)) { "" } else { "NOT" };
            return Ok(any_distinct(left, right).map(|it| filled(&format!("({not} ($1))"), &[it])));
        }
        Expr::IsNull(row) => return Ok(true_of_each(row, "value_in_row($1) IS NULL")),
        Expr::IsNotNull(row) => return Ok(true_of_each(row, "value_in_row($1) IS NOT NULL")),
        _ => return Ok(None),
    };
    let Some(left) = row_of(left) else { return Ok(None) };
    // Each value is written out twice, and so are the rows within it.
    if test.to_string().len() > MOST_BYTES_COPIED || test.visit(&mut Queries(0)).is_break() {
        return Err(Error::unsupported("these rows are too large; compare their columns"));
    }
    let parts = rights.into_iter().map(|(op, right)| compared(&left, op, &row_of(right)?));
    Ok(parts.collect::<Option<Vec<_>>>().map(|parts| filled(template, &parts)))
}

/// Whether each value of `row` passes the `test`, if that is a row.
fn true_of_each(row: &Expr, test: &str) -> Option<Expr> {
    let tests = Vec::from_iter(row_of(row)?.into_iter().map(|it| filled(test, &[it])));
    Some(filled("($1)", &[joined("($1) AND ($2)", &tests)?]))
}

/// Whether `left` and `right` differ in some column, if they are rows of one length.
fn any_distinct(left: &Expr, right: &Expr) -> Option<Expr> {
    let (left, right) = (row_of(left)?, row_of(right)?);
    (left.len() == right.len()).then_some(())?;
    let differs =
        |pair: (Expr, Expr)| filled("($1) IS DISTINCT FROM ($2)", &<[Expr; 2]>::from(pair));
    joined("($1) OR ($2)", &Vec::from_iter(left.into_iter().zip(right).map(differs)))
}

/// `left op right` for rows of one length. Halving them keeps the tree shallow.
fn compared(left: &[Expr], op: &BinaryOperator, right: &[Expr]) -> Option<Expr> {
    use BinaryOperator::{Eq, Gt, Lt, LtEq, NotEq};
    if let ([left], [right]) = (left, right) {
        return Some(filled(&format!("($1) {op} ($2)"), &[left.clone(), right.clone()]));
    }
    let half = Some(left.len() / 2).filter(|half| *half > 0 && left.len() == right.len())?;
    let first = |op| compared(&left[..half], op, &right[..half]);
    let rest = compared(&left[half..], op, &right[half..])?;
    Some(match op {
        Eq => filled("($1) AND ($2)", &[first(op)?, rest]),
        NotEq => filled("($1) OR ($2)", &[first(op)?, rest]),
        _ => {
            let decides = first(if matches!(op, Lt | LtEq) { &Lt } else { &Gt })?;
            filled("($1) OR ($2) AND ($3)", &[decides, first(&Eq)?, rest])
        }
    })
}

/// Whether `row` is in `list`, if they are rows of one length. Each column is first looked for in a
/// list of its own, which changes no answer but is something that a scan can skip by.
fn in_list(row: &[Expr], list: &[Expr]) -> Option<Expr> {
    let items = list.iter().map(|item| row_of(item).filter(|it| it.len() == row.len()));
    let items = items.collect::<Option<Vec<_>>>()?;
    let lists = row.iter().enumerate().map(|(at, value)| Expr::InList {
        expr: Box::new(Expr::Nested(value.clone().into())),
        list: items.iter().map(|item| item[at].clone()).collect(),
        negated: false,
    });
    let equal = |item: &Vec<Expr>| compared(row, &BinaryOperator::Eq, item);
    let any_equal = joined("($1) OR ($2)", &items.iter().map(equal).collect::<Option<Vec<_>>>()?)?;
    joined("($1) AND ($2)", &Vec::from_iter(lists.chain([any_equal])))
}

/// `parts` put together two at a time by `template`, in a tree that is as shallow as can be.
pub(super) fn joined(template: &str, parts: &[Expr]) -> Option<Expr> {
    if parts.len() < 2 {
        return parts.first().cloned();
    }
    let (first, rest) = parts.split_at(parts.len() / 2);
    Some(filled(template, &[joined(template, first)?, joined(template, rest)?]))
}

/// Whether `subquery` has a row whose comparison with `row` has this `outcome`, or else is true.
fn some_row(row: &[Expr], subquery: &Query, outcome: &str) -> Expr {
    let names: Vec<_> = (1..=row.len()).map(|at| format!("\"member{{{at}}}\"")).collect();
    let equalities = names.iter().zip(1..).map(|(name, at)| format!("{name} = (${at})"));
    let (equal, names) = (Vec::from_iter(equalities).join(" AND "), names.join(", "));
    let from = format!("(SELECT 1) AS \"members{{}}\"({names})");
    let mut exists =
        filled(&format!("EXISTS (SELECT 1 FROM {from} WHERE ({equal}) {outcome})"), row);
    put_members(&mut exists, subquery);
    exists
}

/// Puts `subquery` in place of the one from which the subquery `template` selects.
pub(super) fn put_members(template: &mut Expr, subquery: &Query) {
    if let Expr::Exists { subquery: query, .. } | Expr::Subquery(query) = template
        && let SetExpr::Select(select) = &mut *query.body
        && let TableFactor::Derived { subquery: members, .. } = &mut select.from[0].relation
    {
        **members = subquery.clone();
    }
}

/// The expression `template`, with `parts` in place of `$1`, `$2` and so on.
pub(crate) fn filled(template: &str, parts: &[Expr]) -> Expr {
    let parser = Parser::new(&GenericDialect {}).try_with_sql(template);
    let mut expr = parser.and_then(|mut it| it.parse_expr()).expect("the template is valid");
    let _ = visit_expressions_mut(&mut expr, |expr| {
        if let Expr::Value(value) = expr
            && let Some(Ok(at)) = value.to_string().strip_prefix('$').map(str::parse::<usize>)
        {
            *expr = parts[at - 1].clone();
        }
        ControlFlow::<()>::Continue(())
    });
    expr
}

/// Counts queries, and stops if they are too many.
struct Queries(usize);

impl Visitor for Queries {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.0 += 1;
        if self.0 > MOST_QUERIES_COPIED {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}
