//! One attempt at expiring files of a table that has had materialized views: the [three steps](super).

use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::future::BoxFuture;

use super::{Expiries, Step};
use crate::commit::commit_request::{Operation, Request};
use crate::commit::transact::Transact;
use crate::ledger::{Change, State};
use crate::{
    Alteration, Append, Bound, Condition, DataFile, Error, Result, Snapshot, Tables, Transaction,
    Workspace,
};

/// The rest are left to the next attempt, so that a failure wastes little.
const MOST_FILES: usize = 64;

/// Runs the queries of materialized views, which this crate cannot.
// Under `async_trait` the compiler proves anew that the whole engine is `Send`, which takes it 24 s.
pub trait Aggregator: Debug + Send + Sync {
    /// Pushes what `view` gives if its table is `table`, with `expiry` as one more column. Returns the memory
    /// that `figures` needs until it is finished.
    fn aggregate<'a>(
        &'a self,
        view: Snapshot,
        table: Snapshot,
        expiry: u64,
        figures: &'a mut Append,
    ) -> BoxFuture<'a, Result<Option<Workspace>>>;
}

impl Tables {
    /// Removes some of the `expired` files of `table`, once its views have their figures. Returns how many rows they had.
    ///
    /// A file with a row for which a view's query fails is kept. It fails only if there are no others.
    pub(crate) async fn expire_into_views(
        &self,
        table: &Snapshot,
        seen: &Expiries,
        expired: Vec<&Arc<DataFile>>,
        aggregator: Option<&dyn Aggregator>,
    ) -> Result<u64> {
        let _pin = self.pin(table);
        let outcome = Box::pin(self.attempt_expiry(table, seen, expired.clone(), aggregator)).await;
        let (Err(Error::InvalidRows(_)), Some(counter), 2..) =
            (&outcome, aggregator, expired.len())
        else {
            return outcome;
        };
        let sound = Box::pin(self.countable(table, expired, counter)).await?;
        let later = self.snapshot(table.name()).await?;
        let (then, now) = (table.definition(), later.definition());
        match now.expiries() {
            Some(seen) if !sound.is_empty() && now.id == then.id && now.options == then.options => {
                Box::pin(self.attempt_expiry(&later, seen, sound, aggregator)).await
            }
            _ => outcome,
        }
    }

    /// Some of those `files` of `table` whose rows all its views can count.
    async fn countable<'a>(
        &self,
        table: &Snapshot,
        files: Vec<&'a Arc<DataFile>>,
        aggregator: &dyn Aggregator,
    ) -> Result<Vec<&'a Arc<DataFile>>> {
        let views = self.materialized_views(table.name(), table.definition()).await?;
        let mut sound = Vec::new();
        'files: for file in files {
            let rows = with_only(table, &[file])?;
            for view in &views {
                match figures_of(&self.transaction(), view, &rows, 0, aggregator).await {
                    Err(Error::InvalidRows(_)) => continue 'files,
                    trial => drop(trial?),
                }
            }
            sound.push(file);
            if sound.len() == MOST_FILES {
                break;
            }
        }
        Ok(sound)
    }

    async fn attempt_expiry(
        &self,
        table: &Snapshot,
        seen: &Expiries,
        mut expired: Vec<&Arc<DataFile>>,
        aggregator: Option<&dyn Aggregator>,
    ) -> Result<u64> {
        expired.truncate(MOST_FILES);
        let rows = with_only(table, &expired)?;
        let views = self.materialized_views(table.name(), table.definition()).await?;
        views.iter().try_for_each(|view| view.check_figures_for(table.definition()))?;
        // A view is ahead of a table that has come back from a backup or a drop.
        let attempts = views.iter().filter_map(|it| it.definition().materialized());
        let mut number = attempts.map(|it| it.progress.last).fold(seen.begun, u64::max) + 1;
        let mut companion = None;
        if !views.is_empty() && table.definition().has_key() {
            let found = companion
                .insert(Box::pin(self.companion_for(table.name(), table.definition())).await?);
            number = number.max(found.definition().companion().map_or(0, |it| it.last + 1));
        }

        // A view that has been dropped may be restored, and then needs its keys.
        let (mut expected, mut keys) =
            (seen.clone(), seen.keys.clone().map(|it| it.up_to(seen.committed)));
        if !views.is_empty() {
            let aggregator =
                aggregator.ok_or_else(|| Error::internal("this node runs no queries"))?;
            let begin = Alteration::of_expiry(Step::Begin { seen: seen.clone(), number });
            self.alter(table, begin, None).await.map_err(|it| as_conflict(it, table))?;
            expected = seen.begun(number);
            for view in &views {
                let add = self.add_figures(view, &rows, (seen.committed, number), aggregator);
                add.await.map_err(|it| as_conflict(it, table))?;
            }
            if let Some(companion) = &companion {
                let add = Box::pin(self.remember_keys(companion, &rows, &views, number));
                keys = Some(add.await.map_err(|it| as_conflict(it, table))?);
            }
        }

        let before = self.snapshot(table.name()).await?.definition().clone();
        if before.expiries() != Some(&expected)
            || before.options.retention != table.definition().options.retention
        {
            return Err(Error::Conflicted(table.name().clone()));
        }
        let mut after =
            Expiries { begun: number, committed: number, kept: number, keys, ..expected };
        let origin = |view: &Snapshot| (view.name().clone(), Some(view.definition().origin()));
        after.views.extend(views.iter().map(origin));
        let after = Arc::new(before.with_expiries(&after)?);
        let remove = expired.iter().map(|file| file.path().to_owned()).collect();
        let operation = Operation::Transact(Transact::redefining(before, after, remove));
        let open = self.table(table.name());
        let decision = open.writer().await?.submit(Request::new(None, operation)).await?;
        let ack = open.acknowledge(table.definition().first_id(), &decision, rows.rows()).await;
        Ok(ack.map_err(|it| as_conflict(it, table))?.rows)
    }

    async fn add_figures(
        &self,
        view: &Snapshot,
        rows: &Snapshot,
        (committed, number): (u64, u64),
        aggregator: &dyn Aggregator,
    ) -> Result<()> {
        let Some(seen) = view.definition().materialized().map(|it| it.progress.clone()) else {
            return Err(Error::internal("only a materialized view has figures"));
        };
        let transaction = self.transaction();
        if seen.last > committed {
            transaction.delete(view, Arc::new(Above(committed as i64)), usize::MAX, None).await?;
        }
        let step = Step::AddFigures { seen, committed, number };
        transaction.alter(view, Alteration::of_expiry(step))?;
        let (figures, workspace) = figures_of(&transaction, view, rows, number, aggregator).await?;
        transaction.insert(view, figures).await?;
        drop(workspace);
        transaction.commit_with_key(view.name(), None).await.map(drop)
    }
}

/// The figures that the attempt `number` would add to `view` for these `rows`.
async fn figures_of(
    transaction: &Transaction,
    view: &Snapshot,
    rows: &Snapshot,
    number: u64,
    aggregator: &dyn Aggregator,
) -> Result<(Append, Option<Workspace>)> {
    let mut figures = transaction.append(&view.figures()?).await?;
    let query =
        view.defined_as(view.definition().with_materialized(|it| it.gives_figures = true)?)?;
    let workspace = aggregator.aggregate(query, rows.clone(), number, &mut figures).await?;
    Ok((figures, workspace))
}

/// A [`Step`] that has been overtaken fails as any unfit alteration does.
fn as_conflict(error: Error, table: &Snapshot) -> Error {
    match error {
        Error::InvalidDefinition(_)
        | Error::RowsChanged(_)
        | Error::ColumnsChanged(_)
        | Error::Dropped(_) => Error::Conflicted(table.name().clone()),
        other => other,
    }
}

fn with_only(table: &Snapshot, files: &[&Arc<DataFile>]) -> Result<Snapshot> {
    let mut state = State::empty(table.name().clone());
    (state.next, state.definition) = (table.version().next(), Some(table.definition().clone()));
    files.iter().try_for_each(|file| state.apply(Change::AddFile(file.add())))?;
    Snapshot::new(Arc::new(state))
}

/// Matches the figures of the attempts after this one.
pub(super) struct Above(pub(super) i64);

impl Condition for Above {
    fn candidates(&self, view: &Snapshot) -> Vec<Arc<DataFile>> {
        let schema = &view.definition().schema;
        let is_earlier = |file: &DataFile| {
            let last = &file.column_stats(schema, schema.fields().len() - 1).max;
            matches!(last, Some(Bound::Int(last)) if *last <= self.0)
        };
        view.files().filter(|file| !is_earlier(file)).cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        let numbers = rows.column(rows.num_columns() - 1).as_primitive::<Int64Type>();
        Ok(BooleanArray::from_unary(numbers, |number| number > self.0))
    }
}
