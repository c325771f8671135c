//! `DELETE` and `TRUNCATE`, read as a query of the rows that are to go.
//!
//! `DELETE FROM t USING u WHERE c` becomes `SELECT true FROM t, u WHERE c`. The tables must stand side by
//! side: in a subquery, those of `USING` would hide the names of `t`.

use apiary_exec::error::{Error, Result};
use apiary_table::TableName;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{self, Expr, FromTable, SelectItem, TableFactor, Value};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::{Mention, changed_rows, clauses};

/// Makes a `DELETE` of a `TRUNCATE`.
pub(super) fn read_truncate(tree: &mut Tree) -> Result<()> {
    if let Tree::Statement(statement) = tree
        && let ast::Statement::Truncate(truncate) = &**statement
    {
        **statement = of_all_rows(truncate)?;
    }
    Ok(())
}

/// If `tree` is a `DELETE`, turns it into that query and returns its table.
pub(super) fn read_as_query(tree: &mut Tree) -> Result<Option<TableName>> {
    let Tree::Statement(statement) = tree else { return Ok(None) };
    let ast::Statement::Delete(delete) = &**statement else { return Ok(None) };
    clauses::check(statement)?;
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
    let table = match &from[..] {
        [
            ast::TableWithJoins {
                relation: TableFactor::Table { name, alias, args: None, version: None, .. },
                joins,
            },
        ] if joins.is_empty() && alias.iter().all(|it| it.columns.is_empty()) => Mention::of(name)?,
        _ => return Err(Error::unsupported("DELETE takes one table, as it is now")),
    };
    let nothing = vec![SelectItem::UnnamedExpr(Expr::value(Value::Boolean(true)))];
    let doomed = changed_rows::query(nothing, tables_of(delete), delete.selection.clone())?;
    **statement = ast::Statement::Query(Box::new(doomed));
    Ok(Some(table.name))
}

/// Its own table, and then those of `USING`.
pub(super) fn tables_of(delete: &ast::Delete) -> Vec<ast::TableWithJoins> {
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
    from.iter().chain(delete.using.iter().flatten()).cloned().collect()
}

/// `ONLY`, `CASCADE` and `RESTART IDENTITY` concern things that no table has.
fn of_all_rows(truncate: &ast::Truncate) -> Result<ast::Statement> {
    let is_plain =
        truncate.partitions.is_none() && truncate.on_cluster.is_none() && !truncate.if_exists;
    let ([table], true) = (&truncate.table_names[..], is_plain) else {
        return Err(Error::unsupported(
            "the only form supported is TRUNCATE [TABLE] name, of one table",
        ));
    };
    let mut statement =
        Parser::new(&GenericDialect {}).try_with_sql("DELETE FROM t")?.parse_statement()?;
    if let ast::Statement::Delete(ast::Delete { from: FromTable::WithFromKeyword(from), .. }) =
        &mut statement
        && let TableFactor::Table { name, .. } = &mut from[0].relation
    {
        name.clone_from(&table.name);
    }
    Ok(statement)
}
