//! The query that stands for the rows of a `DELETE`, an `UPDATE` or a `RETURNING`.

use std::collections::BTreeSet;

use apiary_dialect::workarounds::{merge_columns, query_syntax};
use apiary_exec::error::{Error, Result};
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Expr, Query, SelectItem, SetExpr, TableFactor, TableWithJoins,
};

/// `SELECT items FROM tables WHERE condition`. The first of the tables is the one that is changed.
pub(super) fn query(
    items: Vec<SelectItem>,
    mut tables: Vec<TableWithJoins>,
    condition: Option<Expr>,
) -> Result<Query> {
    let mut names = BTreeSet::new();
    tables.iter().try_for_each(|it| add_names(it, &mut names))?;
    // A write and its `RETURNING` are planned apart, and their columns are matched by position.
    tables.iter_mut().skip(1).for_each(merge_columns);
    let mut query = query_syntax::rows_of(tables, condition);
    if let SetExpr::Select(select) = &mut *query.body {
        select.projection = items;
    }
    Ok(query)
}

/// DataFusion lets two tables share a name if none of their columns do. A condition that seems to be
/// about the changed table could then be about the other, and hold for every row.
fn add_names(from: &TableWithJoins, names: &mut BTreeSet<String>) -> Result<()> {
    for table in [&from.relation].into_iter().chain(from.joins.iter().map(|it| &it.relation)) {
        let name = match table {
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), .. }
            | TableFactor::UNNEST { alias: Some(alias), .. }
            | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(&alias.name),
            TableFactor::Table { name, .. } => name.0.last().and_then(|it| it.as_ident()),
            TableFactor::NestedJoin { table_with_joins, .. } => {
                add_names(table_with_joins, names).map(|()| None)?
            }
            _ => None,
        };
        if let Some(name) = name
            && !names.insert(IdentNormalizer::default().normalize(name.clone()))
        {
            let why = format!("the table name {name} is ambiguous, since it is given twice");
            return Err(Error::invalid(why).at(name.span.start));
        }
    }
    Ok(())
}
