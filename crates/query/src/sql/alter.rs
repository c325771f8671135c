//! `ALTER TABLE`: adding columns, declaring timestamps anew and setting options, in any number, as one version.

use std::collections::BTreeMap;

use apiary_table::{Alteration, Definition, TableName};
use datafusion::execution::SessionState;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, AlterColumnOperation, AlterTableOperation, TimezoneInfo,
};

use super::Mention;
use super::create::{Columns, CreateTable, read_options};
use crate::error::{Error, Result};

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct AlterTable {
    pub(crate) table: TableName,
    pub(crate) if_exists: bool,
    /// Each with whether it is to be left out if the table has a column of its name.
    columns: Vec<(Columns, bool)>,
    /// Timestamp columns that are declared anew, each with whether as `TIMESTAMPTZ`.
    time_zones: Vec<(String, bool)>,
    options: BTreeMap<String, String>,
}

impl AlterTable {
    pub(super) fn check(alter: &ast::AlterTable) -> Result<AlterTable> {
        let refusal = || {
            Error::unsupported(
                "ALTER TABLE can only ADD COLUMN name type, SET (option = 'value'), and \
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
        for operation in operations {
            match operation {
                AlterTableOperation::AddColumn {
                    column_def,
                    if_not_exists,
                    column_position: None,
                    column_keyword: _,
                } => {
                    // A column is declared the same way here as in a new table.
                    let alone = CreateTableBuilder::new(alter.name.clone())
                        .columns(vec![column_def.clone()]);
                    columns.push((CreateTable::check(&alone.build())?.columns, *if_not_exists));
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
        })
    }

    /// What it changes in the table `now`.
    pub(crate) async fn alteration(
        self,
        now: &Definition,
        state: SessionState,
    ) -> Result<Alteration> {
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
        Ok(alteration)
    }
}
