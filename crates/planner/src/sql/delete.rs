//! `TRUNCATE` and `DELETE ... USING`, read as the plain `DELETE` that each stands for.

use apiary_dialect::workarounds::query_syntax;
use apiary_exec::error::{Error, Result};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FromTable, SelectItem, SetExpr, TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

pub(super) fn read_as_plain(tree: &mut Tree) -> Result<()> {
    let Tree::Statement(statement) = tree else { return Ok(()) };
    match &mut **statement {
        ast::Statement::Truncate(truncate) => **statement = of_all_rows(truncate)?,
        ast::Statement::Delete(delete) => {
            let Some(others) = delete.using.take() else { return Ok(()) };
            let mut matches = query_syntax::rows_of(others, delete.selection.take());
            if let SetExpr::Select(select) = &mut *matches.body {
                select.projection =
                    vec![SelectItem::UnnamedExpr(Expr::value(Value::Boolean(true)))];
            }
            delete.selection = Some(Expr::Exists { subquery: Box::new(matches), negated: false });
        }
        _ => {}
    }
    Ok(())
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
