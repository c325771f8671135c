//! Takes a body of line protocol to its commits, one for each table that it names.
//!
//! 1. **Plan.** For each table, find the columns that it lacks, and decode its lines against the
//!    table as it would then be. A body that is refused has so far changed nothing.
//! 2. **Prepare.** Create the tables and add the columns. Any number of nodes may be doing the
//!    same, so whoever loses a race plans again from what the winner made.
//! 3. **Commit** each table's lines, all or none, under a key that is made from those lines.
//!
//! There are no transactions across tables. If one commit fails and another does not, the client is
//! told to send the body again, and the keys see to it that no table takes its lines twice.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use apiary_table::{Alteration, Definition, IdempotencyKey, Snapshot, TableName, check_columns};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{Error, Ingest, ONE_GO_LIMITS};
use crate::node::memory::Reservation;
use crate::rows::lines::{self, Clock, Measurement, Points, TIME_COLUMN, folded};
use crate::rows::{self, Encoding, Source};

type TableError = apiary_table::Error;

const TABLES_AT_ONCE: usize = 32;
/// A round is lost only to a node that changed the table, so few are needed.
const MOST_ROUNDS: usize = 8;

/// What must be done to a table before it can take its lines.
enum Change {
    Nothing,
    Create(Schema, BTreeMap<String, String>),
    Alter(Snapshot, Alteration),
}

struct Plan {
    measurement: Measurement,
    change: Change,
    time_column: String,
    decoded_bytes: usize,
}

impl Ingest {
    /// Commits every line of `body`, which `reservation` covers.
    pub(in crate::node) async fn write_lines(
        &self,
        mut body: Bytes,
        encoding: Option<Encoding>,
        clock: Clock,
        mut reservation: Reservation,
    ) -> Result<(), Error> {
        if let Some(encoding) = encoding {
            body = self.inflate(encoding, body, &mut reservation).await?;
        }
        let (survey_bytes, body) = self.run(move || (lines::survey_bytes(&body), body)).await;
        let held_bytes = reservation.bytes() + survey_bytes;
        reservation.resize(held_bytes)?;
        let mut waiting = self.run(move || lines::survey(body, clock)).await?;

        let (reservation, tables) = (Mutex::new(reservation), waiting.len());
        for round in 0..MOST_ROUNDS {
            let may_have_written = waiting.len() < tables;
            let round = self.round(waiting, round == 0, held_bytes, &reservation).await;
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
        is_first: bool,
        held_bytes: usize,
        reservation: &Mutex<Reservation>,
    ) -> Result<Vec<Measurement>, Error> {
        let plans = stream::iter(measurements).map(|it| self.plan(it, is_first));
        let plans: Vec<Plan> = plans.buffered(TABLES_AT_ONCE).try_collect().await?;
        let in_one_go = plans.iter().map(|plan| plan.decoded_bytes.min(ONE_GO_LIMITS.total_bytes));
        reservation.lock().grow_to(held_bytes + in_one_go.sum::<usize>())?;

        let changes: Vec<_> = plans.iter().map(|plan| self.prepare(plan)).collect();
        let won: Vec<bool> = stream::iter(changes).buffered(TABLES_AT_ONCE).try_collect().await?;
        if won.contains(&false) {
            return Ok(plans.into_iter().map(|plan| plan.measurement).collect());
        }

        let commits: Vec<_> = plans.iter().map(|plan| self.commit(plan, reservation)).collect();
        let outcomes: Vec<_> = stream::iter(commits).buffered(TABLES_AT_ONCE).collect().await;
        let (is_one_of_several, mut waiting) = (plans.len() > 1, Vec::new());
        for (plan, outcome) in plans.into_iter().zip(outcomes) {
            match outcome {
                Ok(()) => {}
                // The lines did fit, so the table has been dropped or replaced.
                Err(Error::Table(TableError::NotFound(_) | TableError::Dropped(_)))
                | Err(Error::Rows(_)) => waiting.push(plan.measurement),
                Err(error) => return Err(error.unfinished_if(is_one_of_several)),
            }
        }
        Ok(waiting)
    }

    /// Most bodies fit the table as this node last saw it, and cost no reading of the ledger.
    async fn plan(&self, measurement: Measurement, may_be_stale: bool) -> Result<Plan, Error> {
        if may_be_stale
            && let Some(table) = self.tables.last_seen(&measurement.table).await?
            && let Wanted { added, time_column, .. } = Wanted::by(&measurement, Some(&table))
            && added.is_empty()
            && let Ok(decoded_bytes) =
                self.rehearse(&measurement, Schema::clone(&table.schema), &time_column).await
        {
            return Ok(Plan { measurement, change: Change::Nothing, time_column, decoded_bytes });
        }

        let snapshot = match self.tables.snapshot(&measurement.table).await {
            Err(TableError::NotFound(_)) => None,
            snapshot => Some(snapshot?),
        };
        let table = snapshot.as_ref().map(|snapshot| &**snapshot.definition());
        let wanted = Wanted::by(&measurement, table);
        let old = table.iter().flat_map(|table| table.schema.fields()).map(|it| Field::clone(it));
        let schema = Schema::new(old.chain(wanted.added.iter().cloned()).collect::<Vec<_>>());
        check_columns(&schema)?;
        let time_column = wanted.time_column.clone();
        let decoded_bytes = self.rehearse(&measurement, schema, &time_column).await?;
        Ok(Plan { measurement, change: wanted.change(snapshot)?, time_column, decoded_bytes })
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
        let outcome = match &plan.change {
            Change::Nothing => return Ok(true),
            Change::Create(schema, options) => {
                self.tables.create(&plan.measurement.table, schema, options, None).await
            }
            Change::Alter(snapshot, alteration) => {
                self.tables.alter(snapshot, alteration.clone(), None).await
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

    /// Commits the lines, or as many of them as have not been committed before.
    ///
    /// Telegraf does not send a failed batch again as it was, but topped up with what it has
    /// gathered since. So a key is named after the first line alone. If the ledger knows that name
    /// with other content, and that content proves to be how these lines begin, the rest go on
    /// under the name of their own first line.
    async fn commit(&self, plan: &Plan, reservation: &Mutex<Reservation>) -> Result<(), Error> {
        let Measurement { table, is_timed, points, .. } = &plan.measurement;
        let append = async |points: &Points, key| {
            let source = Source::Points(points.clone(), plan.time_column.clone());
            match self.append(table, &source, key, reservation).await {
                Err(Error::Table(TableError::KeyReused)) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        // The same readings at another time are other readings.
        if !is_timed {
            return append(points, None).await.map(drop);
        }
        let mut rest = points.clone();
        loop {
            let key = self.key(&rest, 1).await;
            if append(&rest, Some(key)).await? {
                return Ok(());
            }
            match self.split_as_before(table, &rest, key).await? {
                Some((start, more)) if append(&start, Some(self.key(&start, 1).await)).await? => {
                    rest = more;
                }
                _ => break,
            }
        }
        // Another batch merely began with the same line.
        match append(&rest, Some(self.key(&rest, usize::MAX).await)).await? {
            true => Ok(()),
            false => Err(TableError::internal("two batches have the same hash").into()),
        }
    }

    /// `points`, cut after as many lines as the batch had that first used the name of `key`.
    async fn split_as_before(
        &self,
        table: &TableName,
        points: &Points,
        key: IdempotencyKey,
    ) -> Result<Option<(Points, Points)>, Error> {
        let rows = self.tables.rows_under(table, key).await?;
        Ok(rows.and_then(|rows| points.split_at(rows as usize)))
    }

    /// The key of `points`, named after up to `naming` of them.
    async fn key(&self, points: &Points, naming: usize) -> IdempotencyKey {
        let points = points.clone();
        self.run(move || {
            let name = format!("{naming} lines {}", points.digest(naming));
            IdempotencyKey::for_rows(&name, points.digest(usize::MAX).as_bytes())
        })
        .await
    }
}

impl Error {
    /// A refusal says that nothing was applied, which is untrue once another table has its lines.
    fn unfinished_if(self, may_have_written: bool) -> Error {
        if may_have_written { Error::Unfinished(self.to_string()) } else { self }
    }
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
        let time_column = table.and_then(|table| table.options.time_column.as_deref());
        let time_column = time_column.unwrap_or(TIME_COLUMN);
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
        Ok(Change::Alter(table, self.added.iter().try_fold(Alteration::default(), add)?))
    }
}
