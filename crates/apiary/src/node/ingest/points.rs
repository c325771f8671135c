//! Takes a body of line protocol to its commits, one for each table that it names.
//!
//! 1. **Plan.** For each table, find the columns that it lacks, and decode its lines against the
//!    table as it would then be. A body that is refused has so far changed nothing.
//! 2. **Prepare.** Create the tables and add the columns. Any number of nodes may be doing the
//!    same, so whoever loses a race plans again from what the winner made.
//! 3. **Commit** each table's lines, all or none.
//!
//! There are no transactions across tables. If one commit fails and another does not, the client is
//! told to send the body again, and the keys see to it that no table takes its lines twice.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use apiary_table::{
    Alteration, Definition, IdempotencyKey, Snapshot, TableName, TableTurn, check_columns,
    open_bytes,
};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{Error, Ingest, ONE_GO_LIMITS};
use crate::node::memory::Reservation;
use crate::rows::lines::{self, Clock, Measurement, TIME_COLUMN, folded};
use crate::rows::{self, Source};

type TableError = apiary_table::Error;

const TABLES_AT_ONCE: usize = 32;
/// A round is lost only to a node that changed the table, so few are needed.
const MOST_ROUNDS: usize = 8;

/// What must be done to a table before it can take its lines.
enum Change {
    Nothing,
    Create(Schema, BTreeMap<String, String>),
    /// With the table's id. The snapshots of all the wide tables that a body may name would fill a node.
    Alter(u128, Alteration),
}

struct Plan {
    measurement: Measurement,
    change: Change,
    time_column: String,
    decoded_bytes: usize,
}

impl Ingest {
    /// Commits every line of `body`, which `reservation` covers. Lines that have no time count once by `key`.
    pub(in crate::node) async fn write_lines(
        &self,
        body: Bytes,
        clock: Clock,
        key: Option<&str>,
        reservation: Reservation,
    ) -> Result<(), Error> {
        let reservation = Mutex::new(reservation);
        self.write_tables(self.survey(body, clock, &reservation).await?, key, &reservation).await
    }

    async fn survey(
        &self,
        body: Bytes,
        clock: Clock,
        reservation: &Mutex<Reservation>,
    ) -> Result<Vec<Measurement>, Error> {
        let (survey_bytes, body) = self.run(move || (lines::survey_bytes(&body), body)).await;
        let held_bytes = reservation.lock().bytes() + survey_bytes;
        reservation.lock().resize(held_bytes)?;
        Ok(self.run(move || lines::survey(body, clock)).await?)
    }

    async fn write_tables(
        &self,
        mut waiting: Vec<Measurement>,
        key: Option<&str>,
        reservation: &Mutex<Reservation>,
    ) -> Result<(), Error> {
        let held_bytes = reservation.lock().bytes();
        let tables = waiting.len();
        for round in 0..MOST_ROUNDS {
            let may_have_written = waiting.len() < tables;
            let round = self.round(waiting, key, round == 0, held_bytes, reservation).await;
            waiting = round.map_err(|error| error.unfinished_if(may_have_written))?;
            if waiting.is_empty() {
                return Ok(());
            }
        }
        Err(Error::Unfinished("other writers keep changing its tables".to_owned()))
    }

    /// Returns the measurements that are still to be written, because a table was not as planned.
    async fn round(
        &self,
        measurements: Vec<Measurement>,
        key: Option<&str>,
        is_first: bool,
        held_bytes: usize,
        reservation: &Mutex<Reservation>,
    ) -> Result<Vec<Measurement>, Error> {
        let is_alone = measurements.len() == 1;
        let plans = stream::iter(measurements).map(|it| self.plan(it, is_first, is_alone));
        let plans: Vec<Plan> = plans.buffered(TABLES_AT_ONCE).try_collect().await?;
        let in_one_go = plans.iter().map(|plan| plan.decoded_bytes.min(ONE_GO_LIMITS.total_bytes));
        reservation.lock().grow_to(held_bytes + in_one_go.sum::<usize>())?;

        let changes: Vec<_> = plans.iter().map(|plan| self.prepare(plan)).collect();
        let won: Vec<bool> = stream::iter(changes).buffered(TABLES_AT_ONCE).try_collect().await?;
        if won.contains(&false) {
            return Ok(plans.into_iter().map(|plan| plan.measurement).collect());
        }

        let commits: Vec<_> =
            plans.iter().map(|plan| self.commit(plan, key, reservation)).collect();
        let outcomes: Vec<_> = stream::iter(commits).buffered(TABLES_AT_ONCE).collect().await;
        let (is_one_of_several, mut waiting) = (plans.len() > 1, Vec::new());
        for (plan, outcome) in plans.into_iter().zip(outcomes) {
            match outcome {
                Ok(()) => {}
                // The table has been dropped, replaced or given another time column, or the lines were
                // not rehearsed. The next round finds out.
                Err(Error::Table(
                    TableError::NotFound(_) | TableError::Dropped(_) | TableError::Conflicted(_),
                ))
                | Err(Error::Rows(_)) => waiting.push(plan.measurement),
                Err(error) => return Err(error.unfinished_if(is_one_of_several)),
            }
        }
        Ok(waiting)
    }

    async fn open_for(&self, measurement: &Measurement) -> Result<TableTurn<'_>, Error> {
        let Measurement { table, tags, fields, .. } = measurement;
        self.open(table, open_bytes(tags.iter().chain(fields))).await
    }

    /// Most bodies fit the table as this node last saw it, and cost no reading of the ledger.
    async fn plan(
        &self,
        mut measurement: Measurement,
        may_be_stale: bool,
        is_alone: bool,
    ) -> Result<Plan, Error> {
        let _turn = self.open_for(&measurement).await?;
        if may_be_stale
            && let Some(table) = self.tables.last_seen(&measurement.table).await?
            && let Wanted { added, time_column, .. } = Wanted::by(&measurement, Some(&table))
            && added.is_empty()
            && let Ok(decoded_bytes) = match is_alone {
                // Its one commit is all or nothing by itself, so the lines are decoded only for that.
                true => Ok(measurement.points.bytes()),
                false => {
                    self.rehearse(&measurement, Schema::clone(&table.schema), &time_column).await
                }
            }
        {
            return Ok(Plan { measurement, change: Change::Nothing, time_column, decoded_bytes });
        }

        let snapshot = self.table_for(&measurement.table).await?;
        if let Some(snapshot) = &snapshot {
            measurement.table = snapshot.name().clone();
        }
        let table = snapshot.as_ref().map(|snapshot| &**snapshot.definition());
        let wanted = Wanted::by(&measurement, table);
        let old = table.iter().flat_map(|table| table.schema.fields()).map(|it| Field::clone(it));
        let schema = Schema::new(old.chain(wanted.added.iter().cloned()).collect::<Vec<_>>());
        check_columns(&schema)?;
        let time_column = wanted.time_column.clone();
        let decoded_bytes = self.rehearse(&measurement, schema, &time_column).await?;
        Ok(Plan { measurement, change: wanted.change(snapshot)?, time_column, decoded_bytes })
    }

    /// The table of that very name, or else the one that `CREATE TABLE` made of it: SQL folds a name
    /// that is not quoted. A table that other lines made is another measurement's.
    async fn table_for(&self, measurement: &TableName) -> Result<Option<Snapshot>, Error> {
        let folded = TableName::parse(&measurement.as_str().to_ascii_lowercase())?;
        match self.tables.snapshot(measurement).await {
            Err(TableError::NotFound(_)) if folded != *measurement => {}
            Err(TableError::NotFound(_)) => return Ok(None),
            snapshot => return Ok(Some(snapshot?)),
        }
        match self.tables.snapshot(&folded).await {
            Err(TableError::NotFound(_)) => Ok(None),
            snapshot => Ok(Some(snapshot?).filter(|it| !it.definition().has_inferred_series())),
        }
    }

    /// Decodes the lines and throws the rows away. Returns their size.
    async fn rehearse(
        &self,
        measurement: &Measurement,
        table: Schema,
        time_column: &str,
    ) -> Result<usize, Error> {
        let source = Source::Points(measurement.points.clone(), time_column.to_owned());
        let limits = self.limits_for(&source);
        let decode = move || {
            let batches = source.decoder(Arc::new(table), limits)?;
            batches.map(|batch| Ok(batch?.get_array_memory_size())).sum::<Result<_, rows::Error>>()
        };
        Ok(self.run(decode).await?)
    }

    /// Returns whether the table is now as planned, or somebody else changed it first.
    async fn prepare(&self, plan: &Plan) -> Result<bool, Error> {
        let table = &plan.measurement.table;
        let outcome = match &plan.change {
            Change::Nothing => return Ok(true),
            Change::Create(schema, options) => {
                let _turn = self.open_for(&plan.measurement).await?;
                self.tables.create_inferred(table, schema, options).await
            }
            Change::Alter(id, alteration) => {
                let _turn = self.open_for(&plan.measurement).await?;
                match self.tables.snapshot(table).await {
                    Ok(snapshot) if snapshot.definition().id.as_u128() != *id => return Ok(false),
                    Ok(snapshot) => self.tables.alter(&snapshot, alteration.clone(), None).await,
                    Err(error) => Err(error),
                }
            }
        };
        match outcome {
            Ok(_) => Ok(true),
            // The planned columns were checked, so they can be invalid only beside a rival's.
            Err(
                TableError::AlreadyExists(_)
                | TableError::InvalidDefinition(_)
                | TableError::Conflicted(_)
                | TableError::NotFound(_),
            ) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Commits the lines, unless the same ones have been committed before.
    async fn commit(
        &self,
        plan: &Plan,
        key: Option<&str>,
        reservation: &Mutex<Reservation>,
    ) -> Result<(), Error> {
        let Measurement { table, is_timed, points, .. } = &plan.measurement;
        let _turn = self.open_for(&plan.measurement).await?;
        let source = Source::Points(points.clone(), plan.time_column.clone());
        let points = points.clone();
        let digest = self.run(move || points.digest()).await;
        let name = if *is_timed { Some("") } else { key };
        let key = name.map(|name| IdempotencyKey::for_rows(&format!("{name}\n{digest}"), &[]));
        self.append(table, &source, key, reservation).await.map(drop)
    }
}

impl Error {
    /// A refusal says that nothing was applied, which is untrue once another table has its lines.
    fn unfinished_if(self, may_have_written: bool) -> Error {
        if may_have_written { Error::Unfinished(self.to_string()) } else { self }
    }
}

/// The column that takes the times of lines.
pub(super) fn time_column_of(table: Option<&Definition>) -> &str {
    table.and_then(|table| table.options.time_column.as_deref()).unwrap_or(TIME_COLUMN)
}

/// What a measurement asks of its table.
struct Wanted {
    time_column: String,
    /// The columns that it lacks, in the order in which they would be added.
    added: Vec<Field>,
    /// The names of those that are tags.
    series: Vec<String>,
}

impl Wanted {
    fn by(measurement: &Measurement, table: Option<&Definition>) -> Wanted {
        let time_column = time_column_of(table);
        let micros = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let time = Field::new(time_column, micros, table.is_some());

        let known = table.iter().flat_map(|table| table.schema.fields());
        let mut known: HashSet<_> = known.map(|field| folded(field.name()).into_owned()).collect();
        let mut lacking = |columns: &[Field]| -> Vec<Field> {
            let is_new = |field: &&Field| known.insert(folded(field.name()).into_owned());
            columns.iter().filter(is_new).cloned().collect()
        };
        let (time, tags) = (lacking(&[time]), lacking(&measurement.tags));
        Wanted {
            time_column: time_column.to_owned(),
            series: tags.iter().map(|tag| tag.name().clone()).collect(),
            added: [time, tags, lacking(&measurement.fields)].concat(),
        }
    }

    fn change(self, table: Option<Snapshot>) -> Result<Change, TableError> {
        let Some(table) = table else {
            let options = [("time_column", self.time_column), ("series", self.series.join(","))];
            let options = options.map(|(name, value)| (name.to_owned(), value));
            return Ok(Change::Create(Schema::new(self.added), options.into()));
        };
        if self.added.is_empty() {
            return Ok(Change::Nothing);
        }
        let add = |so_far: Alteration, column: &Field| match self.series.contains(column.name()) {
            true => so_far.add_series_column(column),
            false => so_far.add_column(column),
        };
        let alteration = self.added.iter().try_fold(Alteration::default(), add)?;
        Ok(Change::Alter(table.definition().id.as_u128(), alteration))
    }
}
