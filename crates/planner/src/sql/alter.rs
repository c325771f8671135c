//! `ALTER TABLE`: any number of changes as one version, or the addition of a primary key.

use std::collections::BTreeMap;

use apiary_exec::error::{Error, Result};
use apiary_table::{Alteration, COLUMN_MAPPING, ColumnChange, Definition, NewKey, TableName};
use arrow::datatypes::DataType;
use datafusion::execution::SessionState;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, AlterColumnOperation, AlterTableOperation, ColumnDef, TableConstraint,
};

use super::create::{Columns, CreateTable, read_options};
use super::{Mention, primary_key};

#[derive(serde::Serialize, serde::Deserialize)]
pub struct AlterTable {
    pub table: TableName,
    pub if_exists: bool,
    /// These are made first, in order.
    changes: Vec<Change>,
    /// Each with whether it is to be left out if the table has a column of its name.
    columns: Vec<(Columns, bool)>,
    options: BTreeMap<String, String>,
    /// If there is a primary key to add, there is no other change.
    pub new_key: Option<NewKey>,
    /// Present if the primary key is to be dropped, and true for `IF EXISTS`.
    drops_key: Option<bool>,
}

/// What is done to a column that the table has.
#[derive(serde::Serialize, serde::Deserialize)]
enum Change {
    Rename(String, String),
    Drop {
        name: String,
        if_exists: bool,
    },
    /// The column as it would be declared with its new type.
    SetType(Columns),
}

/// A column's type after some of the changes.
struct TypeSoFar {
    data_type: DataType,
    lacks_scale: bool,
    /// Present if it is a timestamp that has been declared anew.
    has_time_zone: Option<bool>,
}

/// What an `ALTER TABLE` comes to.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct TableChanges {
    /// If there are any, every file is rewritten, unless the table [can map](Definition::can_map) them.
    pub columns: Vec<ColumnChange>,
    pub alteration: Alteration,
}

impl AlterTable {
    pub(super) fn check(alter: &ast::AlterTable) -> Result<AlterTable> {
        let refusal = || {
            Error::unsupported(
                "ALTER TABLE can only ADD COLUMN name type, DROP COLUMN name, RENAME COLUMN name TO name, \
                 ALTER COLUMN name TYPE type, SET (option = 'value'), and ADD or DROP PRIMARY KEY",
            )
        };
        // No table inherits from another, so ONLY always holds.
        let ast::AlterTable {
            name: _,
            if_exists: _,
            only: _,
            operations,
            location,
            on_cluster,
            table_type,
            end_token: _,
        } = alter;
        if location.is_some() || on_cluster.is_some() || table_type.is_some() {
            return Err(refusal());
        }
        let (mut columns, mut options) = (Vec::new(), BTreeMap::new());
        let mut changes = Vec::new();
        let folded = |name: &ast::Ident| IdentNormalizer::default().normalize(name.clone());
        // A column is declared the same way here as in a new table.
        let declared = |column: ColumnDef| {
            CreateTable::check(
                &CreateTableBuilder::new(alter.name.clone()).columns(vec![column]).build(),
            )
        };
        let (mut new_key, mut drops_key) = (None, None);
        for operation in operations {
            match operation {
                AlterTableOperation::AddConstraint {
                    constraint: TableConstraint::PrimaryKey(key),
                    not_valid: false,
                } => {
                    if operations.len() > 1 {
                        return Err(Error::unsupported("ADD PRIMARY KEY must be the only change"));
                    }
                    new_key = Some(primary_key::read(key, &alter.name)?);
                }
                AlterTableOperation::DropPrimaryKey { drop_behavior: _ } => drops_key = Some(false),
                AlterTableOperation::DropConstraint { if_exists, name, drop_behavior: _ }
                    if name.value.eq_ignore_ascii_case(&primary_key::usual_name(
                        &Mention::of(&alter.name)?.name,
                    )) =>
                {
                    drops_key = Some(*if_exists);
                }
                AlterTableOperation::AddColumn {
                    column_def,
                    if_not_exists,
                    column_position: None,
                    column_keyword: _,
                } => {
                    let alone = declared(column_def.clone())?;
                    if !alone.options.is_empty() {
                        return Err(Error::unsupported("a new column cannot be the primary key"));
                    }
                    columns.push((alone.columns, *if_not_exists));
                }
                AlterTableOperation::RenameColumn { old_column_name, new_column_name } => {
                    changes.push(Change::Rename(folded(old_column_name), folded(new_column_name)));
                }
                // A view finds its columns each time that it is read, so CASCADE drops none.
                AlterTableOperation::DropColumn {
                    column_names,
                    if_exists,
                    has_column_keyword: _,
                    drop_behavior: _,
                } => {
                    let drop = |name| Change::Drop { name: folded(name), if_exists: *if_exists };
                    changes.extend(column_names.iter().map(drop));
                }
                AlterTableOperation::AlterColumn {
                    column_name: name,
                    op: AlterColumnOperation::SetDataType { data_type, using, had_set: _ },
                } if !matches!(data_type, ast::DataType::Timestamp(Some(digits), _) if *digits != 6)
                    && using.iter().all(|it| is_only_a_cast(it, name, data_type)) =>
                {
                    let (name, data_type) = (name.clone(), data_type.clone());
                    let column = declared(ColumnDef { name, data_type, options: Vec::new() })?;
                    changes.push(Change::SetType(column.columns));
                }
                AlterTableOperation::SetOptionsParens { options: set }
                | AlterTableOperation::SetTblProperties { table_properties: set } => {
                    options.extend(read_options(set)?);
                }
                _ => return Err(refusal()),
            }
        }
        Ok(AlterTable {
            table: Mention::of(&alter.name)?.name,
            if_exists: alter.if_exists,
            columns,
            changes,
            options,
            new_key,
            drops_key,
        })
    }

    /// What it changes in the table `now`.
    pub async fn changes(self, now: &Definition, state: SessionState) -> Result<TableChanges> {
        let TableChanges { mut columns, mut alteration } = TableChanges::default();
        let now = now.shown();
        let types = now.schema.fields().iter().map(|it| {
            let (data_type, lacks_scale) = (it.data_type().clone(), now.lacks_scale(it.name()));
            (it.name().clone(), TypeSoFar { data_type, lacks_scale, has_time_zone: None })
        });
        let mut types = BTreeMap::from_iter(types);
        for change in self.changes {
            match change {
                Change::Rename(old, new) => {
                    let data_type = types.remove(&old);
                    types.extend(data_type.map(|it| (new.clone(), it)));
                    columns.push(ColumnChange::Rename(old, new));
                }
                Change::Drop { name, if_exists } => {
                    let is_wanted = types.remove(&name).is_some() || !if_exists;
                    columns.extend(is_wanted.then_some(ColumnChange::Drop(name)));
                }
                Change::SetType(column) => {
                    let column = column.schema(state.clone()).await?.field(0).clone();
                    let (name, new) = (column.name(), column.data_type());
                    let lacks_scale = apiary_table::lacks_scale(&column);
                    let mut next =
                        TypeSoFar { data_type: new.clone(), lacks_scale, has_time_zone: None };
                    let old = types.remove(name);
                    match (old.as_ref().map(|it| &it.data_type), new) {
                        (Some(DataType::Timestamp(..)), DataType::Timestamp(_, zone)) => {
                            next.has_time_zone = Some(zone.is_some());
                        }
                        (Some(DataType::Date32), DataType::Timestamp(_, Some(_))) => {
                            return Err(Error::unsupported(
                                "a DATE can become a TIMESTAMP, at midnight in UTC",
                            ));
                        }
                        _ if old.as_ref().is_some_and(|it| it.lacks_scale != lacks_scale) => {
                            columns.push(ColumnChange::set_type(&column)?)
                        }
                        (Some(old), _) if old == new || old.is_string() && new.is_string() => {}
                        _ => columns.push(ColumnChange::set_type(&column)?),
                    }
                    types.insert(name.clone(), next);
                }
            }
        }
        // An alteration is made after the changes of columns, and so goes by their last names.
        for (name, so_far) in &types {
            if let Some(has_time_zone) = so_far.has_time_zone {
                alteration = alteration.set_has_time_zone(name, has_time_zone);
            }
        }
        for (column, if_not_exists) in self.columns {
            for field in column.schema(state.clone()).await?.fields() {
                alteration = match if_not_exists {
                    false => alteration.add_column(field)?,
                    true if types.contains_key(field.name()) => alteration,
                    true => alteration.add_column_if_absent(field)?,
                };
            }
        }
        for (name, value) in &self.options {
            alteration =
                alteration.set_option(name, Some(value.as_str()).filter(|it| !it.is_empty()));
        }
        if now.is_mapped()
            && self.options.contains_key(COLUMN_MAPPING)
            && !now.can_map(&[], &alteration)
        {
            columns.push(ColumnChange::Unmap);
        }
        if let Some(if_exists) = self.drops_key {
            if !if_exists && now.options.primary_key.is_empty() {
                return Err(Error::invalid(format!("{} has no primary key", self.table)));
            }
            alteration = alteration.set_option(primary_key::OPTION, None);
        }
        Ok(TableChanges { columns, alteration })
    }
}

/// Whether `using` says no more than `ALTER COLUMN column TYPE data_type` does by itself.
fn is_only_a_cast(using: &ast::Expr, column: &ast::Ident, data_type: &ast::DataType) -> bool {
    matches!(using, ast::Expr::Cast { expr, data_type: to, format: None, .. }
        if to == data_type && **expr == ast::Expr::Identifier(column.clone()))
}
