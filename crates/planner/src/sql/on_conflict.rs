//! The `ON CONFLICT` clause of an `INSERT`.
//!
//! `INSERT INTO t ... ON CONFLICT (k) DO UPDATE SET v = e WHERE c` is planned as two statements: the plain
//! `INSERT`, and `UPDATE t SET v = e FROM t AS excluded WHERE c`. The second is never run. Its plan
//! gives `e` and `c` as functions of a stored row and a proposed one.

use std::ops::ControlFlow;

use apiary_dialect::walk::visit_relations;
use apiary_dialect::workarounds::respell;
use apiary_exec::error::{Error, Result};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, ConflictTarget, OnConflictAction, OnInsert, TableFactor, TableObject, UpdateTableFromKind,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use serde::{Deserialize, Serialize};

use super::{Source, survey, update};

#[derive(Serialize, Deserialize)]
pub struct OnConflict {
    pub target: Target,
    /// The `UPDATE` that stands for `DO UPDATE`, or `None` for `DO NOTHING`.
    pub update: Option<Box<Source>>,
}

/// The constraint that the clause names.
#[derive(Serialize, Deserialize)]
pub enum Target {
    Any,
    PrimaryKey,
    /// `ON CONSTRAINT name`.
    Named(String),
    Columns(Vec<String>),
}

/// The clause of `tree`, if it is an `INSERT` that has one. The tree keeps it until [`remove`], so
/// that the tables of its subqueries are found with the statement's own.
pub(super) fn read(tree: &Tree) -> Result<Option<OnConflict>> {
    let Tree::Statement(statement) = tree else { return Ok(None) };
    let ast::Statement::Insert(insert) = &**statement else { return Ok(None) };
    let Some(OnInsert::OnConflict(clause)) = &insert.on else { return Ok(None) };
    let target = match &clause.conflict_target {
        None => Target::Any,
        Some(ConflictTarget::OnConstraint(name)) => Target::Named(match &name.0[..] {
            [ast::ObjectNamePart::Identifier(name)] => {
                IdentNormalizer::default().normalize(name.clone())
            }
            _ => name.to_string(),
        }),
        Some(ConflictTarget::Columns(names)) => {
            let fold = |name: &ast::Ident| IdentNormalizer::default().normalize(name.clone());
            Target::Columns(names.iter().map(fold).collect())
        }
    };
    let OnConflictAction::DoUpdate(action) = &clause.action else {
        return Ok(Some(OnConflict { target, update: None }));
    };
    let mut tree = Tree::Statement(Box::new(as_update(insert, action)?));
    update::read_as_insert(&mut tree)?;
    let needs = survey::survey(&mut tree)?;
    respell(&mut tree)?;
    // As in DuckDB, `DO UPDATE` need not name the key.
    let target = if matches!(target, Target::Any) { Target::PrimaryKey } else { target };
    let update = Source { is_of_conflict: true, ..Source::new(tree, needs) };
    Ok(Some(OnConflict { target, update: Some(Box::new(update)) }))
}

/// The `clause` is planned without the `WITH` of its statement, and would read a table of the same name.
pub(super) fn check_reads_none_of(with: &ast::With, clause: &Option<OnInsert>) -> Result<()> {
    let fold = |name: &ast::Ident| IdentNormalizer::default().normalize(name.clone());
    let found = visit_relations(clause, |table| match &table.0[..] {
        [ast::ObjectNamePart::Identifier(name)]
            if with.cte_tables.iter().any(|it| fold(&it.alias.name) == fold(name)) =>
        {
            ControlFlow::Break(format!("ON CONFLICT cannot read the WITH query {name}"))
        }
        _ => ControlFlow::Continue(()),
    });
    found.break_value().map_or(Ok(()), |why| Err(Error::unsupported(why)))
}

/// Leaves the plain `INSERT`. The table's alias is of use only in the clause.
pub(super) fn remove(tree: &mut Tree) {
    if let Tree::Statement(statement) = tree
        && let ast::Statement::Insert(insert) = &mut **statement
    {
        insert.on.take_if(|clause| matches!(clause, OnInsert::OnConflict(_)));
        insert.table_alias.take_if(|alias| alias.explicit);
    }
}

fn as_update(insert: &ast::Insert, action: &ast::DoUpdate) -> Result<ast::Statement> {
    let TableObject::TableName(table) = &insert.table else {
        return Err(Error::unsupported("INSERT takes the name of a table"));
    };
    let template = "UPDATE t AS stored SET v = 1 FROM t AS excluded";
    let mut statement =
        Parser::new(&GenericDialect {}).try_with_sql(template)?.parse_statement()?;
    if let ast::Statement::Update(update) = &mut statement
        && let TableFactor::Table { name, alias, .. } = &mut update.table.relation
        && let Some(UpdateTableFromKind::AfterSet(from)) = &mut update.from
        && let TableFactor::Table { name: proposed, .. } = &mut from[0].relation
    {
        (*name, *proposed) = (table.clone(), table.clone());
        let given = insert.table_alias.as_ref().map(|it| it.alias.clone());
        *alias = alias.take().zip(given).map(|(alias, name)| ast::TableAlias { name, ..alias });
        update.assignments.clone_from(&action.assignments);
        update.selection.clone_from(&action.selection);
    }
    Ok(statement)
}
