//! One walk over a parsed statement: which tables it reads, and how large it is once each `WITH`
//! query is written out.

use std::ops::ControlFlow;

use apiary_dialect::session::{CATALOG, PG_CATALOG, SCHEMA};
use apiary_dialect::walk::VisitMut;
use apiary_dialect::workarounds::query_syntax;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_table::{TableName, View};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::{IdentNormalizer, object_name_to_table_reference};
use datafusion::sql::sqlparser::ast::{self, ObjectName, Query, Spanned, TableFactor, VisitorMut};
use datafusion::sql::sqlparser::tokenizer::Location;

use super::system::{self, SystemTable};
use super::{FIGURES_SUFFIX, Mention, Needs, Past, clauses, limits};

/// A `WITH` query is planned again wherever it is named, so thirty that each name the last one
/// twice make a billion. Planning cannot be interrupted, and so must be bounded beforehand.
pub(super) const MAX_RELATIONS: usize = 512;

pub(super) enum Named {
    Table(Mention),
    Past {
        name: String,
        past: Past,
        at: Location,
    },
    /// Of this materialized view.
    Figures(Mention),
    InformationSchema,
    System(SystemTable),
}

pub(super) fn resolve(name: &ObjectName) -> Result<Named> {
    let at = name.span().start;
    let full = object_name_to_table_reference(name.clone(), true)?.resolve(CATALOG, SCHEMA);
    match (&*full.catalog, &*full.schema) {
        (CATALOG, "information_schema") if &*full.table == "df_settings" => {
            Err(Error::unsupported("a node's settings cannot be read or changed in SQL").at(at))
        }
        (CATALOG, SCHEMA) if let Some(view) = full.table.strip_suffix(FIGURES_SUFFIX) => {
            Ok(Named::Figures(Mention { name: TableName::parse(view)?, at }))
        }
        (CATALOG, SCHEMA) => {
            let named = Past::parse(&full.table).and_then(|past| match past {
                Some(past) => Ok(Named::Past { name: full.table.to_string(), past, at }),
                None => Ok(Named::Table(Mention { name: TableName::parse(&full.table)?, at })),
            });
            named.map_err(|error| error.at(at))
        }
        (CATALOG, "information_schema" | PG_CATALOG) => Ok(Named::InformationSchema),
        (CATALOG, system::SCHEMA) => {
            let table = SystemTable::ALL.into_iter().find(|it| it.name() == &*full.table);
            table.map(Named::System).ok_or_else(|| {
                let known = SystemTable::ALL.map(SystemTable::name).join(", ");
                let message = format!("table {name} does not exist: that schema has {known}");
                Error::new(ErrorKind::NotFound, message).at(at)
            })
        }
        _ => {
            let message = format!("table {name} does not exist: all are in {CATALOG}.{SCHEMA}");
            Err(Error::new(ErrorKind::NotFound, message).at(at))
        }
    }
}

impl Needs {
    pub(super) fn add(&mut self, named: Named) {
        match named {
            Named::Table(Mention { name, at }) | Named::Figures(Mention { name, at }) => {
                _ = self.tables.entry(name).or_insert(super::Place(at))
            }
            Named::Past { name, past, at } => {
                _ = self.past.entry(name).or_insert((past, super::Place(at)))
            }
            Named::InformationSchema => self.information_schema = true,
            Named::System(table) => _ = self.system.insert(table),
        }
    }

    /// What a view of this statement stores as [`View::reads`].
    pub fn reads(&self) -> Vec<String> {
        let public =
            self.tables.keys().map(TableName::as_str).chain(self.past.keys().map(|it| &**it));
        (public.map(|name| format!("{SCHEMA}.{name}")))
            .chain(self.system.iter().map(|it| format!("{}.{}", system::SCHEMA, it.name())))
            .chain(self.information_schema.then(|| "information_schema.tables".to_owned()))
            .collect()
    }

    pub(crate) fn add_reads_of(&mut self, view: &View) -> Result<()> {
        for name in &view.reads {
            let parts = name.splitn(2, '.').map(|part| ast::Ident::with_quote('"', part));
            self.add(resolve(&ObjectName::from(Vec::from_iter(parts)))?);
        }
        Ok(())
    }
}

pub(super) fn survey(tree: &mut Tree) -> Result<Needs> {
    let statement = match tree {
        Tree::Statement(statement) => statement,
        Tree::Explain(explain) => return survey(&mut explain.statement),
        _ => return Ok(Needs::default()),
    };
    clauses::check(statement)?;
    let mut survey = Survey::default();
    match statement.visit(&mut survey) {
        // Only now is the statement known to be small enough to be rewritten.
        ControlFlow::Continue(()) => query_syntax::rewrite(statement).map(|()| survey.needs),
        ControlFlow::Break(error) => Err(error),
    }
}

/// The `WITH` queries that can be named at the place being visited, each with a `T`.
#[derive(Default)]
pub(super) struct WithNames<T> {
    /// One for each query that encloses that place, outermost first.
    scopes: Vec<Scope<T>>,
}

struct Scope<T> {
    /// The names of its `WITH` queries, which are the first subqueries to be visited.
    names: Vec<String>,
    /// One for each of those that has been visited.
    visited: Vec<T>,
    recursive: bool,
}

impl<T: Copy> WithNames<T> {
    pub(super) fn enter(&mut self, query: &Query) {
        let with = query.with.iter().flat_map(|with| &with.cte_tables);
        let names = with.map(|it| IdentNormalizer::default().normalize(it.alias.name.clone()));
        let recursive = query.with.as_ref().is_some_and(|with| with.recursive);
        self.scopes.push(Scope { names: names.collect(), visited: Vec::new(), recursive });
    }

    /// Ends the visit of a query. If that is a `WITH` query, gives it `value` and returns true.
    pub(super) fn leave(&mut self, value: T) -> bool {
        self.scopes.pop();
        let outer = self.scopes.last_mut().filter(|it| it.visited.len() < it.names.len());
        outer.map(|outer| outer.visited.push(value)).is_some()
    }

    /// The value of the `WITH` query that `name` stands for here, if it does. Within that query it is `own`.
    pub(super) fn find(&self, name: &ObjectName, own: T) -> Option<T> {
        let [ast::ObjectNamePart::Identifier(name)] = &name.0[..] else { return None };
        let name = IdentNormalizer::default().normalize(name.clone());
        self.scopes.iter().rev().find_map(|scope| {
            let index = scope.names.iter().position(|it| *it == name)?;
            let is_itself = scope.recursive && index == scope.visited.len();
            scope.visited.get(index).copied().or(is_itself.then_some(own))
        })
    }
}

#[derive(Default)]
struct Survey {
    needs: Needs,
    /// With the size of each.
    with_names: WithNames<usize>,
    /// The size so far of the body of each query that encloses the place being visited, outermost first.
    sizes: Vec<usize>,
}

impl Survey {
    fn count(&mut self, relations: usize) -> ControlFlow<Error> {
        let Some(size) = self.sizes.last_mut() else { return ControlFlow::Continue(()) };
        *size += relations;
        if *size > MAX_RELATIONS {
            return ControlFlow::Break(Error::invalid(format!(
                "the statement reads more than {MAX_RELATIONS} tables and subqueries, \
                 counting a WITH query each time that it is used"
            )));
        }
        ControlFlow::Continue(())
    }
}

impl VisitorMut for Survey {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.with_names.enter(query);
        self.sizes.push(1);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        let relations = self.sizes.pop().unwrap_or(0);
        let is_with_query = self.with_names.leave(relations);
        self.count(if is_with_query { 1 } else { relations })
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        let checked = limits::check_named_type(expr).and_then(|()| limits::check_row(expr));
        checked.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let TableFactor::Table { name, alias, args, .. } = factor else { return self.count(1) };
        let with_query = self.with_names.find(name, 1);
        if args.is_none() && with_query.is_none() {
            match resolve(name) {
                Ok(named) => {
                    // The columns of `t VERSION AS OF 7` are still those of `t`.
                    if let Named::Past { past: Past::Rows(table, _), .. } = &named {
                        let name = ast::Ident::with_quote('"', table.as_str());
                        let columns = Vec::new();
                        alias.get_or_insert(ast::TableAlias {
                            explicit: true,
                            name,
                            columns,
                            at: None,
                        });
                    }
                    self.needs.add(named);
                }
                Err(error) => return ControlFlow::Break(error),
            }
        }
        self.count(with_query.unwrap_or(1))
    }
}
