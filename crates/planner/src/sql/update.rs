//! `UPDATE`, read as the `INSERT` of its new values.
//!
//! `UPDATE t SET v = e FROM u WHERE c` becomes `INSERT INTO t (v) SELECT e FROM t, u WHERE c`. That
//! statement is planned but never run. It gives names, types and assignments the meaning that they have
//! everywhere else, and [the plan is then taken apart](crate::write).

use apiary_dialect::workarounds::query_syntax;
use apiary_exec::error::{Error, Result};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, AssignmentTarget, Expr, ObjectName, SelectItem, SetExpr, TableFactor, TableObject,
    UpdateTableFromKind, With,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::changed_rows;

/// If `tree` is an `UPDATE`, turns it into that `INSERT` and returns true.
pub(super) fn read_as_insert(tree: &mut Tree) -> Result<bool> {
    let Tree::Statement(statement) = tree else { return Ok(false) };
    **statement = match &**statement {
        ast::Statement::Update(update) => as_insert(update.clone(), None)?,
        ast::Statement::Query(query) => match &*query.body {
            SetExpr::Update(ast::Statement::Update(update)) => {
                if query.order_by.is_some() || query.limit_clause.is_some() {
                    return Err(refusal());
                }
                as_insert(update.clone(), query.with.clone())?
            }
            _ => return Ok(false),
        },
        _ => return Ok(false),
    };
    Ok(true)
}

fn refusal() -> Error {
    Error::unsupported("the only form supported is UPDATE table SET ... [FROM ...] [WHERE ...]")
}

fn as_insert(update: ast::Update, with: Option<With>) -> Result<ast::Statement> {
    let ast::Update {
        update_token: _,
        optimizer_hints: _,
        table,
        assignments,
        from,
        selection,
        returning: None,
        output: None,
        or: None,
        order_by,
        limit: None,
    } = update
    else {
        return Err(refusal());
    };
    let name = match &table.relation {
        TableFactor::Table { name, alias, args: None, version: None, .. }
            if table.joins.is_empty()
                && order_by.is_empty()
                && alias.iter().all(|it| it.columns.is_empty()) =>
        {
            name.clone()
        }
        _ => return Err(refusal()),
    };
    let fold = |word: &ast::Ident| IdentNormalizer::default().normalize(word.clone());
    let hides_table = |query: &ast::Cte| match &name.0[..] {
        [only] => only.as_ident().map(fold) == Some(fold(&query.alias.name)),
        _ => false,
    };
    if with.iter().flat_map(|with| &with.cte_tables).any(hides_table) {
        return Err(Error::unsupported("a WITH query cannot have the name of the updated table"));
    }
    let others = match from {
        Some(UpdateTableFromKind::AfterSet(others)) => others,
        Some(UpdateTableFromKind::BeforeSet(_)) => return Err(refusal()),
        None => Vec::new(),
    };

    let (columns, values) = columns_and_values(assignments)?;
    let named = |(at, expr)| {
        let alias = ast::Ident::with_quote('"', format!("new value {at}"));
        SelectItem::ExprWithAlias { expr, alias }
    };
    let values = values.into_iter().enumerate().map(named).collect();
    let mut query = changed_rows::query(values, [vec![table], others].concat(), selection)?;
    query.with = with;
    let parser = Parser::new(&GenericDialect {}).try_with_sql("INSERT INTO t VALUES (1)");
    let mut statement = parser?.parse_statement()?;
    if let ast::Statement::Insert(insert) = &mut statement {
        (insert.table, insert.columns) = (TableObject::TableName(name), columns);
        insert.source = Some(Box::new(query));
    }
    Ok(statement)
}

fn columns_and_values(assignments: Vec<ast::Assignment>) -> Result<(Vec<ObjectName>, Vec<Expr>)> {
    let (mut columns, mut values) = (Vec::new(), Vec::new());
    for ast::Assignment { target, value } in assignments {
        match (target, value) {
            (AssignmentTarget::ColumnName(column), value) => {
                columns.push(column);
                values.push(value);
            }
            (AssignmentTarget::Tuple(names), Expr::Tuple(row)) if names.len() == row.len() => {
                columns.extend(names);
                values.extend(row);
            }
            (AssignmentTarget::Tuple(_), _) => {
                return Err(Error::unsupported(
                    "SET (a, b) takes a list of as many values; to take them from a query, use FROM",
                ));
            }
        }
    }
    if let Some(column) = columns.iter().find(|column| column.0.len() > 1) {
        return Err(Error::invalid(format!("SET takes a column's name alone, not {column}")));
    }
    values.iter_mut().for_each(query_syntax::default_as_null);
    Ok((columns, values))
}
