//! `PRIMARY KEY`, as `CREATE TABLE` and `ALTER TABLE` declare it.

use apiary_exec::error::{Error, Result};
use apiary_table::{KEY_NAME, NewKey, TableName};
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, ColumnDef, ColumnOption, Expr, IndexColumn, PrimaryKeyConstraint, TableConstraint,
};

use super::Mention;

/// The table option under which the key is stored.
pub(super) const OPTION: &str = "primary_key";

/// Takes the primary key out of `create`, and returns the options that stand for it.
pub(super) fn take_from(create: &mut ast::CreateTable) -> Result<Vec<(String, String)>> {
    let mut keys = Vec::new();
    for ColumnDef { name, options, .. } in &mut create.columns {
        for option in options.extract_if(.., |it| matches!(it.option, ColumnOption::PrimaryKey(_)))
        {
            if let ColumnOption::PrimaryKey(key) = option.option {
                keys.push(PrimaryKeyConstraint {
                    columns: vec![name.clone().into()],
                    name: option.name,
                    ..key
                });
            }
        }
    }
    for constraint in std::mem::take(&mut create.constraints) {
        match constraint {
            TableConstraint::PrimaryKey(key) => keys.push(key),
            other => create.constraints.push(other),
        }
    }
    match &keys[..] {
        [] => Ok(Vec::new()),
        [key] => {
            let NewKey { name, columns } = read(key, &create.name)?;
            Ok(vec![(OPTION.to_owned(), columns.join(",")), (KEY_NAME.to_owned(), name)])
        }
        _ => Err(Error::invalid("a table can have only one primary key")),
    }
}

/// What Postgres calls the key of `table`. Every key answers to this, since the catalog shows it.
pub fn usual_name(table: &TableName) -> String {
    format!("{table}_pkey")
}

pub(super) fn read(key: &PrimaryKeyConstraint, table: &ast::ObjectName) -> Result<NewKey> {
    let name = match &key.name {
        Some(name) => IdentNormalizer::default().normalize(name.clone()),
        None => usual_name(&Mention::of(table)?.name),
    };
    Ok(NewKey { name, columns: columns_of(key)? })
}

/// The names of the columns of `key`.
fn columns_of(key: &PrimaryKeyConstraint) -> Result<Vec<String>> {
    let refusal = || Error::unsupported("PRIMARY KEY takes a list of columns, and no options");
    let PrimaryKeyConstraint {
        name: _,
        index_name: None,
        index_type: None,
        columns,
        index_options,
        characteristics: None,
    } = key
    else {
        return Err(refusal());
    };
    let name = |column: &IndexColumn| match &column.column.expr {
        Expr::Identifier(name)
            if index_options.is_empty()
                && column.to_string() == name.to_string()
                && !name.value.contains(',') =>
        {
            Ok(IdentNormalizer::default().normalize(name.clone()))
        }
        _ => Err(refusal()),
    };
    columns.iter().map(name).collect()
}
