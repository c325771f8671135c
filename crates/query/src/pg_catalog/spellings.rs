//! Respells the parts of clients' catalog queries that neither DataFusion nor the library reads rightly.

use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_dialect::session::PG_CATALOG;
use apiary_dialect::time_series::synonyms::{plain_call, written_out};
use apiary_dialect::walk::{VisitMut, visit_relations};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, Expr, Ident, ObjectName, Statement, Subscript, TableAlias,
    TableFactor, Value, VisitorMut,
};

use super::absences::{column_name, last_part};
use super::activity;
use super::tables::STANDARD_VIEWS;

/// In Postgres these hold a function's oid and show its name. The library has only the name, or `-` for none.
const FUNCTION_COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];
/// Postgres counts the items of these from 0.
const VECTORS: [&str; 4] = ["indkey", "indoption", "indclass", "indcollation"];

/// Beside the [`STANDARD_VIEWS`], the tables that describe what Apiary has.
const DESCRIPTIONS: [&str; 10] = [
    "pg_attribute",
    "pg_class",
    "pg_constraint",
    "pg_index",
    "pg_namespace",
    "pg_tables",
    "pg_type",
    "pg_views",
    "tables",
    "views",
];

pub(super) fn respell(statement: &mut Statement) {
    let ControlFlow::Continue(()) = VisitMut::visit(statement, &mut Respell);
}

/// Whether `schema.table` is one of the [`STANDARD_VIEWS`].
pub(super) fn is_standard_view(schema: &str, table: &str) -> bool {
    schema.eq_ignore_ascii_case("information_schema")
        && STANDARD_VIEWS.iter().any(|it| it.eq_ignore_ascii_case(table))
}

fn reads_only_descriptions(subquery: &Expr) -> bool {
    let describes = |name| DESCRIPTIONS.iter().chain(&STANDARD_VIEWS).any(|it| *it == name);
    let other =
        visit_relations(subquery, |table| match describes(last_part(table).to_lowercase()) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        });
    other.is_continue()
}

struct Respell;

impl VisitorMut for Respell {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, .. } = factor
            && let [.., schema, table] = &name.0[..]
            && let Some((schema, table)) = schema.as_ident().zip(table.as_ident().cloned())
            && is_standard_view(&schema.value, &table.value)
        {
            *name = ObjectName::from(vec![Ident::new(PG_CATALOG), table.clone()]);
            alias.get_or_insert(TableAlias {
                explicit: true,
                name: table,
                columns: Vec::new(),
                at: None,
            });
        }
        // The library finds the schema of its own tables only.
        if let TableFactor::Table { name, .. } = factor
            && name.0.len() == 1
            && last_part(name).eq_ignore_ascii_case(activity::TABLE)
        {
            *name = ObjectName::from(vec![Ident::new(PG_CATALOG), Ident::new(activity::TABLE)]);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(parts) = expr
            && matches!(&parts[..], [schema, table, _] if is_standard_view(&schema.value, &table.value))
        {
            parts.remove(0);
        } else if let Some(meaning) = meaning(expr) {
            *expr = meaning;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundFieldAccess { root, access_chain } = expr
            && let [path @ .., AccessExpr::Subscript(Subscript::Index { index })] =
                &mut access_chain[..]
            && let Some(name) =
                column_name(if let [.., AccessExpr::Dot(it)] = path { it } else { root })
            && VECTORS.iter().any(|it| name.value.to_lowercase().ends_with(it))
            && let Ok(from_one) = written_out("(($1) + 1)", &[index])
        {
            *index = from_one;
        }
        // The library would put NULL in its place, but does not look into brackets.
        if matches!(expr, Expr::Subquery(_)) && reads_only_descriptions(expr) {
            *expr = Expr::Nested(Box::new(expr.clone()));
        }
        ControlFlow::Continue(())
    }
}

fn meaning(expr: &Expr) -> Option<Expr> {
    let (meaning, argument) = match expr {
        Expr::Cast { expr, data_type, .. } => {
            match unqualified(&data_type.to_string().to_lowercase()) {
                "regclass" => ("to_regclass(CAST($1 AS VARCHAR))", &**expr),
                "text" | "varchar" | "name" => return name_of_oid(expr),
                "regproc" if matches!(**expr, Expr::Value(_)) => {
                    ("replace($1, 'pg_catalog.', '')", &**expr)
                }
                _ => return None,
            }
        }
        Expr::BinaryOp { left, op, right }
            if FUNCTION_COLUMNS.contains(&&*column_name(left)?.value)
                && matches!(&**right, Expr::Value(it) if matches!(&it.value, Value::Number(n, _) if n == "0")) =>
        {
            match op {
                BinaryOperator::Eq => ("$1 = '-'", &**left),
                BinaryOperator::NotEq => ("$1 <> '-'", &**left),
                _ => return None,
            }
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let (Expr::Nested(root), [AccessExpr::Dot(part)]) = (&**root, &access_chain[..]) else {
                return None;
            };
            match (&*column_name(part)?.value, column_under("_pg_expandarray", root)) {
                ("n", Some(list)) => (SUBSCRIPTS, list),
                ("x", Some(list)) => ("unnest($1)", list),
                ("n", None) => ("get_field($1, 'n')", &**root),
                ("x", None) => ("get_field($1, 'x')", &**root),
                _ => return None,
            }
        }
        _ if let Some(list) = column_under("generate_subscripts", expr) => (SUBSCRIPTS, list),
        _ => {
            let list = column_under("_pg_expandarray", expr)?;
            return written_out(
                &format!("named_struct('x', unnest($1), 'n', {SUBSCRIPTS})"),
                &[list],
            )
            .ok();
        }
    };
    written_out(meaning, &[argument]).ok()
}

/// The text of `expr`, if that casts an oid to a type which shows it by name.
fn name_of_oid(expr: &Expr) -> Option<Expr> {
    let meaning = match expr {
        Expr::Nested(inner) => return name_of_oid(inner),
        Expr::Cast { data_type, expr: oid, .. } => {
            match unqualified(&data_type.to_string().to_lowercase()) {
                "regclass" => ("regclassout(CAST($1 AS VARCHAR))", &**oid),
                "regtype" if column_name(oid).is_some() => ("format_type($1, -1)", &**oid),
                _ => return None,
            }
        }
        _ if plain_call(expr).is_some_and(|(name, _)| unqualified(&name) == "to_regclass") => {
            ("regclassout(CAST(CAST($1 AS INT) AS VARCHAR))", expr)
        }
        _ => return None,
    };
    written_out(meaning.0, &[meaning.1]).ok()
}

const SUBSCRIPTS: &str = "unnest(generate_series(1, CAST(cardinality($1) AS BIGINT)))";

/// The first argument of `expr`, if that calls `function` on a column.
fn column_under<'a>(function: &str, expr: &'a Expr) -> Option<&'a Expr> {
    let (name, arguments) = plain_call(expr)?;
    arguments
        .first()
        .copied()
        .filter(|it| unqualified(&name) == function && column_name(it).is_some())
}

fn unqualified(name: &str) -> &str {
    name.rsplit('.').next().unwrap_or(name)
}
