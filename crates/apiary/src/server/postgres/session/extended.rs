//! The messages of the extended protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_query::{ErrorKind, Inspector, TablesSeen};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use datafusion::common::utils::base_type;
use pgwire::api::Type;
use pgwire::messages::PgWireBackendMessage as Reply;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    TARGET_TYPE_BYTE_STATEMENT,
};

use super::resend::Fit;
use super::run::Portal;
use super::{Session, asyncpg};
use crate::server::memory::Reservation;
use crate::server::postgres::columns::{Columns, Formats, Shape, parameter_type};
use crate::server::postgres::error::{Error, Result, State};
use crate::server::postgres::literal::{literal, specimen, without_offsets};
use crate::server::postgres::statement::{Command, Hole, Statement};

/// Drivers keep a hundred or so. They are held in the memory that requests share.
const MOST_STATEMENTS: usize = 1024;
const MAX_PREPARED_BYTES: usize = 2 << 20;
/// Writing in so few parameters takes less time than waking another thread, which a batch would do for each row.
const SHORT_BIND_BYTES: usize = 4 << 10;

pub(super) struct Prepared {
    pub(super) statement: Arc<Statement>,
    /// Of each parameter, if the client has said or been told.
    pub(super) types: Vec<Option<Type>>,
    /// Those that the client has said.
    pub(super) declared: Vec<Option<Type>>,
    pub(super) fit: Fit,
    /// Of each that has no type, whether it would be a `timestamp`, if that has mattered.
    are_wall_clocks: Vec<Option<bool>>,
    /// Its columns, if the client has been told. It will decode and name values by these.
    promised: Option<Shape>,
    /// Those of the last of its portals to be described. JDBC goes by these, and asks no more.
    last_described: Option<Shape>,
    held: Reservation,
}

impl Prepared {
    /// Puts the shape of some `columns` in one of its two places for that.
    fn note(
        &mut self,
        place: fn(&mut Prepared) -> &mut Option<Shape>,
        columns: &Option<Columns>,
    ) -> Result<()> {
        let shape = columns.as_ref().map(Columns::shape);
        let [old_bytes, new_bytes] =
            [&*place(self), &shape].map(|it| it.as_ref().map_or(0, Shape::size_bytes));
        self.held.resize(self.held.bytes() - old_bytes + new_bytes)?;
        *place(self) = shape;
        Ok(())
    }
}

impl Session {
    pub(super) async fn parse(&mut self, mut parse: Parse) -> Result<()> {
        asyncpg::simplify(&mut parse);
        let name = parse.name.unwrap_or_default();
        if name.is_empty() {
            self.statements.remove("");
        } else if self.statements.contains_key(&name) {
            return Err(Error::new(State::DUPLICATE_STATEMENT, format!("{name:?} exists")));
        }
        let Ok([statement]) = <[_; 1]>::try_from(self.split(parse.query).await?) else {
            return Err(Error::new(State::SYNTAX_ERROR, "only one statement can be prepared"));
        };
        let known = |oid: &u32| Type::from_oid(*oid).filter(|kind| *kind != Type::UNKNOWN);
        let mut types: Vec<_> = parse.type_oids.iter().map(known).collect();
        types.resize(types.len().max(statement.parameters()), None);

        let bytes = name.len() + statement.size_bytes() + 3 * size_of_val(&types[..]) + types.len();
        let are_wall_clocks = vec![None; types.len()];
        let held_bytes: usize = self.statements.values().map(|it| it.held.bytes()).sum();
        if !name.is_empty()
            && (self.statements.len() >= MOST_STATEMENTS || held_bytes + bytes > MAX_PREPARED_BYTES)
        {
            return Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "too much has been prepared"));
        }
        let (statement, held) = (Arc::new(statement), self.hold(bytes)?);
        self.statements.insert(
            name,
            Prepared {
                statement,
                declared: types.clone(),
                types,
                fit: Fit::default(),
                are_wall_clocks,
                promised: None,
                last_described: None,
                held,
            },
        );
        self.outbox.push(Reply::ParseComplete(ParseComplete::new()));
        Ok(())
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.statement_name.unwrap_or_default();
        let (mut values, formats) = (bind.parameters, Formats(bind.parameter_format_codes));
        if self.is_telegraf() {
            self.prepared(&name)?.statement.ask_for_plain_name(&mut values);
        }
        let types = &self.prepared(&name)?.types;
        if values.len() != types.len() {
            let message = format!("expected {} parameters, not {}", types.len(), values.len());
            return Err(Error::new(State::PROTOCOL_VIOLATION, message));
        }
        formats.check(values.len())?;
        if (0..values.len())
            .any(|it| types[it].is_none() && values[it].is_some() && formats.is_binary(it))
        {
            self.infer_types(&name, &TablesSeen::default()).await?;
        }
        let without_offsets = self.drop_offsets(&name, values.clone(), &formats).await?;
        let without_offsets = Some(without_offsets).filter(|it| *it != values);

        let Prepared { statement, promised, last_described, .. } = self.prepared(&name)?;
        let (statement, promised) =
            (statement.clone(), promised.clone().or_else(|| last_described.clone()));
        let types = self.prepared(&name)?.types.clone();
        let (sent, to_run) = match self.as_first_sent(&name, &values, &formats).await? {
            Some((first, sent)) => ((first.into_iter().map(Some).collect(), sent), Some(values)),
            None => ((types.clone(), values), without_offsets),
        };
        let sql = self.written_in(&statement, sent, formats.clone()).await?;
        let mut portal = self.portal(&statement, sql)?;
        if let Some(values) = to_run {
            portal.respell(self.written_in(&statement, (types, values), formats).await?)?;
        }
        (portal.formats, portal.promised) = (Formats(bind.result_column_format_codes), promised);
        portal.source = Arc::downgrade(&statement);
        self.keep(bind.portal_name.unwrap_or_default(), portal)?;
        self.outbox.push(Reply::BindComplete(BindComplete::new()));
        Ok(())
    }

    /// The text of a prepared statement, with `values` of these `types` for its parameters.
    async fn written_in(
        &mut self,
        statement: &Arc<Statement>,
        (types, values): (Vec<Option<Type>>, Vec<Option<Bytes>>),
        formats: Formats,
    ) -> Result<String> {
        let statement = statement.clone();
        let value_bytes = |hole: &Hole| values[hole.parameter].as_ref().map_or(0, |it| it.len());
        // A number of a few bytes can have a hundred thousand digits.
        let may_swell = |hole: &Hole| {
            formats.is_binary(hole.parameter)
                && matches!(types[hole.parameter], Some(Type::NUMERIC | Type::NUMERIC_ARRAY))
        };
        let bytes = statement.size_bytes() + statement.holes.iter().map(value_bytes).sum::<usize>();
        let is_short = bytes <= SHORT_BIND_BYTES && !statement.holes.iter().any(may_swell);
        let fill = move |hole: &Hole| {
            let at = hole.parameter;
            let kind = types[at].clone().unwrap_or_else(|| untyped(hole));
            literal(&kind, values[at].as_deref(), formats.is_binary(at))
        };
        let write_in = move || statement.sql(fill);
        if is_short { write_in() } else { self.compute(0, write_in).await }
    }

    pub(super) async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        let columns = if describe.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.describe_statement(&name).await?
        } else {
            // The query starts here, so that it is planned once and described as it really is.
            let mut portal = self.take_portal(&name)?;
            if let Some(source) = self.source_of(&portal) {
                portal.promised.clone_from(&source.promised);
            }
            let columns = self.open(&mut portal).await?;
            if let Some(source) = self.source_of(&portal) {
                source.note(|it| &mut it.last_described, &columns)?;
            }
            self.portals.insert(name, portal);
            columns
        };
        self.outbox.push(columns.map_or(Reply::NoData(NoData::new()), |it| it.description()));
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let most_rows = usize::try_from(execute.max_rows).ok().filter(|rows| *rows > 0);
        let mut portal = self.take_portal(&name)?;
        self.open(&mut portal).await?;
        if !self.defer(&mut portal)? {
            self.run(&mut portal, most_rows.unwrap_or(usize::MAX)).await?;
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    pub(super) fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&name)),
            _ => drop(self.portals.remove(&name)),
        }
        self.outbox.push(Reply::CloseComplete(CloseComplete::new()));
        Ok(())
    }

    async fn describe_statement(&mut self, name: &str) -> Result<Option<Columns>> {
        let seen = TablesSeen::default();
        let is_typed = self.prepared(name)?.types.iter().all(Option::is_some);
        self.infer_types(name, &seen).await?;
        let committed = Box::pin(self.as_committed(name)).await?;
        if let Some(committed) = committed.as_ref().filter(|_| !is_typed) {
            self.take_types_of(name, committed)?;
        }
        let Prepared { statement, types, .. } = self.prepared(name)?;
        let (statement, types) =
            (statement.clone(), Vec::from_iter(types.iter().flatten().cloned()));
        let schema = match &statement.command {
            command if *command == Command::Query || statement.returns_rows => {
                let (mut inspector, types, seen) = match committed {
                    Some(it) => (it.inspector, it.types, TablesSeen::default()),
                    None => (self.inspector().clone(), types.clone(), seen),
                };
                let sql = statement.sql(|hole| Ok(specimen(&types[hole.parameter])))?;
                self.admit().await?;
                let inspection = self.inspection(&statement);
                Some(statement.names.apply(inspector.columns(sql, inspection, &seen).await?))
            }
            command => self.columns_of(command)?,
        };
        let columns = |schema: SchemaRef| Columns::new(&schema, &Formats::default());
        let columns = schema.map(columns).transpose()?;
        self.prepared(name)?.note(|it| &mut it.promised, &columns)?;
        let oids = types.iter().map(Type::oid).collect();
        self.outbox.push(Reply::ParameterDescription(ParameterDescription::new(oids)));
        Ok(columns)
    }

    /// Settles the types that the client left open.
    async fn infer_types(&mut self, name: &str, seen: &TablesSeen) -> Result<()> {
        if self.prepared(name)?.types.contains(&None) {
            let inspector = self.inspector().clone();
            let types = self.types_by(name, inspector, seen).await?;
            self.prepared(name)?.types = types.into_iter().map(Some).collect();
        }
        Ok(())
    }

    /// Each type that the client left open is as `inspector` sees fit, or else text.
    pub(super) async fn types_by(
        &mut self,
        name: &str,
        mut inspector: Inspector,
        seen: &TablesSeen,
    ) -> Result<Vec<Type>> {
        let Prepared { statement, declared, .. } = self.prepared(name)?;
        let (statement, mut types) = (statement.clone(), declared.clone());
        if statement.holes.iter().any(|hole| types[hole.parameter].is_none()) {
            let sql = statement.sql(|hole| {
                let open = || placeholder(hole.parameter);
                Ok(types[hole.parameter].as_ref().map_or_else(open, specimen))
            })?;
            self.admit().await?;
            let inspection = self.inspection(&statement);
            let inferred = inspector.parameters(sql, inspection, seen).await?;
            for hole in &statement.holes {
                let inferred = inferred.get(&placeholder(hole.parameter));
                let inferred = inferred.map(parameter_type).transpose()?;
                types[hole.parameter].get_or_insert(inferred.unwrap_or_else(|| untyped(hole)));
            }
        }
        Ok(types.into_iter().map(|kind| kind.unwrap_or(Type::TEXT)).collect())
    }

    /// Takes the offset from each time among `values` that has no type and stands for a `timestamp`, as Postgres
    /// does. JDBC sends every time so. Among the words of a statement, it would name an instant.
    async fn drop_offsets(
        &mut self,
        name: &str,
        mut values: Vec<Option<Bytes>>,
        formats: &Formats,
    ) -> Result<Vec<Option<Bytes>>> {
        let Prepared { statement, types, are_wall_clocks, .. } = self.prepared(name)?;
        let digits = |at: usize| {
            let sent = values[at].as_ref().filter(|_| types[at].is_none())?;
            Some((at, Bytes::from(without_offsets(str::from_utf8(sent).ok()?)?)))
        };
        let times = BTreeMap::from_iter((0..values.len()).filter_map(digits));
        if times.keys().any(|&at| are_wall_clocks[at].is_none()) {
            let sql = statement.sql(|hole| match hole.parameter {
                at if times.contains_key(&at) => Ok(placeholder(at)),
                at => {
                    let kind = types[at].clone().unwrap_or_else(|| untyped(hole));
                    literal(&kind, values[at].as_deref(), formats.is_binary(at))
                }
            })?;
            let statement = statement.clone();
            let Some(wall_clocks) = self.wall_clocks(&statement, sql).await? else {
                return Ok(values);
            };
            for &at in times.keys() {
                self.prepared(name)?.are_wall_clocks[at] =
                    Some(wall_clocks.contains(&placeholder(at)));
            }
        }
        for (at, digits) in times {
            if self.prepared(name)?.are_wall_clocks[at] == Some(true) {
                values[at] = Some(digits);
            }
        }
        Ok(values)
    }

    /// The same for the [times](Statement::times) that JDBC's simple mode writes into a statement. `None` if none loses its offset.
    pub(super) async fn without_offsets_in(
        &mut self,
        statement: &Statement,
    ) -> Result<Option<String>> {
        let digits = Vec::from_iter(statement.times().map(without_offsets));
        if !statement.command.is_for_engine() || digits.iter().all(Option::is_none) {
            return Ok(None);
        }
        self.admit().await?;
        let sql = statement.with_times(|at| digits[at].as_ref().map(|_| placeholder(at)));
        let wall_clocks = self.wall_clocks(statement, sql).await?.filter(|it| !it.is_empty());
        Ok(wall_clocks.map(|wall_clocks| {
            statement.with_times(|at| {
                let digits = digits[at].as_ref().filter(|_| wall_clocks.contains(&placeholder(at)));
                digits.map(|it| format!("'{it}'"))
            })
        }))
    }

    /// The parameters of `sql`, a text of `statement`, that stand for a `timestamp`. `None` if that cannot be told.
    async fn wall_clocks(
        &mut self,
        statement: &Statement,
        sql: String,
    ) -> Result<Option<BTreeSet<String>>> {
        let inspection = self.inspection(statement);
        match self.inspector().parameters(sql, inspection, &TablesSeen::default()).await {
            // Some places, such as `AS OF`, take only a constant. Any other mistake shows when the statement is run.
            Err(error) if matches!(error.kind(), ErrorKind::Invalid | ErrorKind::Unsupported) => {
                Ok(None)
            }
            // It may have been applied before its table was dropped.
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && self.login.settings.query_id().is_some() =>
            {
                Ok(None)
            }
            inferred => {
                let is_one = |it: &DataType| matches!(base_type(it), DataType::Timestamp(_, None));
                Ok(Some(inferred?.into_iter().filter(|it| is_one(&it.1)).map(|it| it.0).collect()))
            }
        }
    }

    fn source_of(&mut self, portal: &Portal) -> Option<&mut Prepared> {
        self.statements.values_mut().find(|it| Arc::as_ptr(&it.statement) == portal.source.as_ptr())
    }

    pub(super) fn prepared(&mut self, name: &str) -> Result<&mut Prepared> {
        let unknown =
            || Error::new(State::INVALID_STATEMENT_NAME, format!("no statement {name:?}"));
        self.statements.get_mut(name).ok_or_else(unknown)
    }
}

fn placeholder(parameter: usize) -> String {
    format!("${}", parameter + 1)
}

fn untyped(hole: &Hole) -> Type {
    if hole.is_array { Type::TEXT_ARRAY } else { Type::TEXT }
}
