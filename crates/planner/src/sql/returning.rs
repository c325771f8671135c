//! The `RETURNING` clause of a write, read as a query of its tables.
//!
//! That query is planned but never run. Its columns are worked out from the rows that the write has changed.

use std::ops::ControlFlow;

use apiary_dialect::walk::visit_expressions;
use apiary_dialect::workarounds::respell;
use apiary_exec::error::{Error, Result};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    self, Expr, SelectItem, SetExpr, TableFactor, TableObject, TableWithJoins, UpdateTableFromKind,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::{Views, changed_rows, delete, survey, views};

/// Takes the clause out of `tree`, if it is a write that has one, and gives the query.
pub(super) fn take(tree: &mut Tree, views: &Views) -> Result<Option<Tree>> {
    let Tree::Statement(statement) = tree else { return Ok(None) };
    let Some((items, tables)) = items_and_tables(statement)? else { return Ok(None) };
    let subquery = visit_expressions(&items, |value| match value {
        Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => ControlFlow::Break(()),
        Expr::Function(ast::Function { args: ast::FunctionArguments::Subquery(_), .. }) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    if subquery.is_break() {
        return Err(Error::unsupported("RETURNING cannot have a subquery"));
    }
    let mut query = changed_rows::query(items, tables, None)?;
    if let ast::Statement::Query(whole) = &**statement {
        query.with.clone_from(&whole.with);
    }
    let mut query = Tree::Statement(Box::new(ast::Statement::Query(Box::new(query))));
    views::write_out(&mut query, views)?;
    survey::survey(&mut query)?;
    respell(&mut query)?;
    Ok(Some(query))
}

type Clause = (Vec<SelectItem>, Vec<TableWithJoins>);

fn items_and_tables(statement: &mut ast::Statement) -> Result<Option<Clause>> {
    Ok(match statement {
        ast::Statement::Query(query) => match &mut *query.body {
            SetExpr::Update(update) => items_and_tables(update)?,
            _ => None,
        },
        ast::Statement::Update(update) => {
            let mut tables = vec![update.table.clone()];
            if let Some(UpdateTableFromKind::AfterSet(others)) = &update.from {
                tables.extend_from_slice(others);
            }
            update.returning.take().map(|items| (items, tables))
        }
        ast::Statement::Delete(delete) => {
            delete.returning.take().map(|items| (items, delete::tables_of(delete)))
        }
        ast::Statement::Insert(insert) => {
            let (Some(items), TableObject::TableName(table)) =
                (insert.returning.take(), &insert.table)
            else {
                return Ok(None);
            };
            // Which rows those change is settled only as they are committed, and perhaps by another node.
            if insert.on.is_some() {
                return Err(Error::unsupported("RETURNING is not supported with ON CONFLICT"));
            }
            let mut from =
                Parser::new(&GenericDialect {}).try_with_sql("t AS t")?.parse_table_and_joins()?;
            if let TableFactor::Table { name, alias, .. } = &mut from.relation {
                name.clone_from(table);
                let given = insert.table_alias.as_ref().map(|it| it.alias.clone());
                *alias =
                    alias.take().zip(given).map(|(alias, name)| ast::TableAlias { name, ..alias });
            }
            Some((items, vec![from]))
        }
        _ => None,
    })
}
