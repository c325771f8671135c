//! `ALTER TABLE`: any number of changes as one version, or the addition of a primary key.

use std::collections::BTreeMap;

use apiary_exec::error::{Error, Result};
use apiary_table::{Alteration, Definition, TableName};
use datafusion::execution::SessionState;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, AlterColumnOperation, AlterTableOperation, TableConstraint, TimezoneInfo,
};

use super::create::{Columns, CreateTable, read_options};
use super::{Mention, primary_key};

#[derive(serde::Serialize, serde::Deserialize)]
pub struct AlterTable {
    pub table: TableName,
    pub if_exists: bool,
    /// Each with whether it is to be left out if the table has a column of its name.
    columns: Vec<(Columns, bool)>,
    /// Timestamp columns that are declared anew, each with whether as `TIMESTAMPTZ`.
    time_zones: Vec<(String, bool)>,
    options: BTreeMap<String, String>,
    /// The columns of a primary key to add. There is then no other change.
    pub new_key: Option<Vec<String>>,
    /// Present if the primary key is to be dropped, and true for `IF EXISTS`.
    drops_key: Option<bool>,
}

impl AlterTable {
    pub(super) fn check(alter: &ast::AlterTable) -> Result<AlterTable> {
        let refusal = || {
            Error::unsupported(
                "ALTER TABLE can only ADD COLUMN name type, SET (option = 'value'), ADD or DROP \
                 PRIMARY KEY, and \
                 ALTER COLUMN name TYPE between TIMESTAMP and TIMESTAMPTZ",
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
        let mut time_zones = Vec::new();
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
                    new_key = Some(primary_key::columns_of(key)?);
                }
                AlterTableOperation::DropPrimaryKey { drop_behavior: _ } => drops_key = Some(false),
                // Names of constraints are not kept, so only Postgres's own name for a key is known.
                AlterTableOperation::DropConstraint { if_exists, name, drop_behavior: _ }
                    if name.value.eq_ignore_ascii_case(&format!(
                        "{}_pkey",
                        Mention::of(&alter.name)?.name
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
                    // A column is declared the same way here as in a new table.
                    let alone = CreateTableBuilder::new(alter.name.clone())
                        .columns(vec![column_def.clone()]);
                    let alone = CreateTable::check(&alone.build())?;
                    if !alone.options.is_empty() {
                        return Err(Error::unsupported("a new column cannot be the primary key"));
                    }
                    columns.push((alone.columns, *if_not_exists));
                }
                AlterTableOperation::AlterColumn {
                    column_name,
                    op:
                        AlterColumnOperation::SetDataType {
                            data_type: ast::DataType::Timestamp(None | Some(6), zone),
                            using: None,
                            had_set: _,
                        },
                } => {
                    let column = IdentNormalizer::default().normalize(column_name.clone());
                    let has_time_zone =
                        matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone);
                    time_zones.push((column, has_time_zone));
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
            time_zones,
            options,
            new_key,
            drops_key,
        })
    }

    /// What it changes in the table `now`.
    pub async fn alteration(self, now: &Definition, state: SessionState) -> Result<Alteration> {
        let mut alteration = Alteration::default();
        for (column, if_not_exists) in self.columns {
            for field in column.schema(state.clone()).await?.fields() {
                alteration = match if_not_exists {
                    false => alteration.add_column(field)?,
                    true if now.schema.fields().find(field.name()).is_some() => alteration,
                    true => alteration.add_column_if_absent(field)?,
                };
            }
        }
        for (column, has_time_zone) in &self.time_zones {
            alteration = alteration.set_has_time_zone(column, *has_time_zone);
        }
        for (name, value) in &self.options {
            alteration =
                alteration.set_option(name, Some(value.as_str()).filter(|it| !it.is_empty()));
        }
        if let Some(if_exists) = self.drops_key {
            if !if_exists && now.options.primary_key.is_empty() {
                return Err(Error::invalid(format!("{} has no primary key", self.table)));
            }
            alteration = alteration.set_option(primary_key::OPTION, None);
        }
        Ok(alteration)
    }
}
