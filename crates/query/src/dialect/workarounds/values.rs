//! A guard against a bug in DataFusion 55 that inserts wrong values.
//!
//! ```sql
//! CREATE TABLE whole (n INT);
//! INSERT INTO whole SELECT x * 2 FROM (VALUES (1.5)) AS t(x);
//! SELECT * FROM whole
//! ----
//! 3
//! ```
//!
//! It gives every `VALUES` within an `INSERT` the columns of the table, and so makes a whole number
//! of that 1.5 before it is doubled. So a query is planned by
//! itself, and put in the place of a row of NULLs for which the `INSERT` was planned.

use std::sync::Arc;

use datafusion::common::{Result, internal_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{Query, SetExpr, Statement};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::coercion::choose_types;

/// To be used instead of the session's own method of this name.
pub(crate) async fn statement_to_plan(state: &SessionState, mut tree: Tree) -> Result<LogicalPlan> {
    let Some(source) = inserted_query(&mut tree) else {
        return choose_types(state.statement_to_plan(tree).await?);
    };
    let alone = Tree::Statement(Box::new(Statement::Query(source.clone())));
    let rows = choose_types(state.statement_to_plan(alone).await?)?;

    let names: Vec<_> =
        (1..=rows.schema().fields().len()).map(|at| format!("column{at}")).collect();
    let nulls: Vec<_> = names.iter().map(|name| format!("NULL AS {name}")).collect();
    let nulls =
        Parser::new(&GenericDialect {}).try_with_sql(&format!("SELECT {}", nulls.join(", ")));
    *source = nulls?.parse_query()?;
    let LogicalPlan::Dml(mut insert) = state.statement_to_plan(tree).await? else {
        return internal_err!("an INSERT was planned as something else");
    };
    let LogicalPlan::Projection(into_table) = &*insert.input else {
        return internal_err!("an INSERT does not put its columns in the table's order");
    };

    let columns = rows.schema().iter().zip(names).map(|(it, name)| Expr::from(it).alias(name));
    let columns = columns.collect();
    let rows = LogicalPlan::Projection(Projection::try_new(columns, Arc::new(rows))?);
    let into_table = Projection::try_new(into_table.expr.clone(), Arc::new(rows))?;
    insert.input = Arc::new(LogicalPlan::Projection(into_table));
    Ok(LogicalPlan::Dml(insert))
}

/// What `tree` inserts, unless that is plain `VALUES`.
fn inserted_query(tree: &mut Tree) -> Option<&mut Box<Query>> {
    let Tree::Statement(statement) = tree else { return None };
    let Statement::Insert(insert) = &mut **statement else { return None };
    insert.source.as_mut().filter(|source| !matches!(*source.body, SetExpr::Values(_)))
}
