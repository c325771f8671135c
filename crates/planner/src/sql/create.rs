//! `CREATE TABLE`: columns, `NOT NULL`, `PRIMARY KEY` and `WITH (...)`, and nothing that would go unenforced.

use std::collections::BTreeMap;

use apiary_dialect::workarounds::bare_numeric;
use apiary_exec::error::{Error, Result};
use apiary_exec::wire::Held;
use apiary_table::{
    TableName, check_length_of_time, declared_with_second_digits, declared_with_time_zone,
    declared_without_scale,
};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, ColumnOption, CreateTableOptions, Expr, Spanned, SqlOption, Value,
};

use super::{Mention, primary_key};

#[derive(serde::Serialize, serde::Deserialize)]
pub struct CreateTable {
    pub table: TableName,
    pub if_not_exists: bool,
    pub options: BTreeMap<String, String>,
    pub columns: Columns,
}

/// A `CREATE TABLE` of only a name and columns.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Columns(Held<Box<ast::Statement>>);

impl CreateTable {
    pub(super) fn check(create: &ast::CreateTable) -> Result<CreateTable> {
        let create = &mut create.clone();
        let key = primary_key::take_from(create)?;
        let unenforced = |what: &dyn std::fmt::Display, at| {
            Error::unsupported(format!(
                "{what} is not supported; the constraints are NOT NULL and PRIMARY KEY"
            ))
            .at(at)
        };
        if let Some(constraint) = create.constraints.first() {
            return Err(unenforced(constraint, constraint.span().start));
        }
        for column in &create.columns {
            let mut options = column.options.iter().map(|it| &it.option);
            let known =
                |it: &ColumnOption| matches!(it, ColumnOption::Null | ColumnOption::NotNull);
            if let Some(option) = options.find(|it| !known(it)) {
                return Err(unenforced(option, column.name.span.start));
            }
        }

        let options = match &create.table_options {
            CreateTableOptions::With(options) => &options[..],
            _ => &[],
        };
        // The grammar has some sixty other clauses. If the parts that we understand print the same
        // as the whole, none of them is there.
        let bare = CreateTableBuilder::new(create.name.clone()).columns(create.columns.clone());
        let mut understood = bare.clone().if_not_exists(create.if_not_exists);
        if !options.is_empty() {
            understood = understood.table_options(create.table_options.clone());
        }
        if understood.build().to_string() != create.to_string() {
            return Err(Error::unsupported(
                "the only form supported is CREATE TABLE [IF NOT EXISTS] name (columns) [WITH (...)]",
            ));
        }
        let mut options = read_options(options)?;
        options.extend(key);
        Ok(CreateTable {
            table: Mention::of(&create.name)?.name,
            if_not_exists: create.if_not_exists,
            options,
            columns: Columns(Held::new(Box::new(ast::Statement::CreateTable(bare.build())))),
        })
    }
}

impl Columns {
    /// SQL's type names mean what they do in DataFusion.
    pub async fn schema(self, state: SessionState) -> Result<Schema> {
        let statement = self.0.take()?;
        let ast::Statement::CreateTable(create) = &*statement else {
            unreachable!("it was made as one")
        };
        let written = Vec::from_iter(create.columns.iter().map(|it| it.data_type.clone()));
        let plan = state.statement_to_plan(Tree::Statement(statement)).await?;
        let declared = |(field, written): (&FieldRef, ast::DataType)| {
            if bare_numeric::is(&written) {
                return declared_without_scale(Field::clone(field));
            }
            let has_time_zone = matches!(field.data_type(), DataType::Timestamp(_, Some(_)));
            let field = declared_with_time_zone(Field::clone(field), has_time_zone);
            match written {
                ast::DataType::Timestamp(Some(digits @ ..6), _) => {
                    declared_with_second_digits(field, digits)
                }
                _ => field,
            }
        };
        Ok(Schema::new(Vec::from_iter(plan.schema().fields().iter().zip(written).map(declared))))
    }
}

pub(super) fn read_options(options: &[SqlOption]) -> Result<BTreeMap<String, String>> {
    let mut read = BTreeMap::new();
    for option in options {
        let malformed = || Error::invalid(format!("expected name = 'value', found {option}"));
        let SqlOption::KeyValue { key, value } = option else { return Err(malformed()) };
        let text = match value {
            Expr::Identifier(word) => IdentNormalizer::default().normalize(word.clone()),
            Expr::Value(value) => match &value.value {
                Value::SingleQuotedString(text) | Value::Number(text, _) => text.clone(),
                _ => return Err(malformed().at(key.span.start)),
            },
            _ => return Err(malformed().at(key.span.start)),
        };
        if key.value.eq_ignore_ascii_case(primary_key::OPTION) {
            return Err(Error::invalid("write PRIMARY KEY (columns); it is not an option"));
        }
        let text = check_length_of_time(&key.value.to_lowercase(), text)?;
        if read.insert(key.value.to_lowercase(), text).is_some() {
            return Err(
                Error::invalid(format!("the option {key} is given twice")).at(key.span.start)
            );
        }
    }
    Ok(read)
}
