//! Materialized views: aggregates of a table that go on counting its rows after they have expired.
//!
//! Such a view stores nothing about the rows that its table still has. It reads those as any view does, and so
//! is always current. Its own files hold *figures*: the counts, sums and extremes of the rows that have expired.
//! A query merges the two. Figures are only ever added, so a late row counts however long ago its hour expired.
//!
//! Rows must leave the table and join the figures at one instant, though no commit spans two ledgers. So each
//! attempt at an [expiry] has a number, and takes three steps:
//!
//! 1. The table's [`Expiries`] record that it has *begun*. No earlier attempt can be committed after that.
//! 2. In one version, each view discards its figures above the last *committed* number, and adds those of the
//!    expiring files, marked with the new number. It refuses an attempt that has been overtaken.
//! 3. In one version, the table removes those files and records the number as committed.
//!
//! A query counts only the figures up to the committed number in its snapshot of the table. Step 3 is thus the
//! instant, and an attempt that stops before it has changed no answer. The two snapshots are read side by side, so
//! the query first checks that the view's [has all those figures](Snapshot::check_figures_for).

mod doubt;
pub(crate) mod expired_keys;
pub(crate) mod expiry;
mod joining;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use self::expired_keys::Remembered;
use crate::upsert::ranges::Times;
use crate::{
    Alteration, ColumnNames, Definition, Error, Result, Snapshot, TableName, Tables, View,
};

/// The last column of the figures, which has the number of the expiry that added each row.
pub const EXPIRY_COLUMN: &str = "expiry";
/// The option by which a person accepts that some figures are lost.
pub(crate) const MISSING_ROWS: &str = "missing_rows";
/// Each name costs a reading of its ledger at every expiry.
const MOST_VIEWS_OF_A_TABLE: usize = 256;

/// What makes a [`View`] a materialized one.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    /// The one table that it reads.
    pub table: TableName,
    /// The declared type of each column that it reads, by the column's number.
    column_types: BTreeMap<u32, String>,
    /// The SQL type of each aggregate in its query, if that is a number. Format 2 requires it.
    aggregate_types: Vec<Option<String>>,
    /// The numbers of the figures that are sums of integers only for a mean, and are kept as doubles, since
    /// they may be too large for a `BIGINT`.
    #[serde(default)]
    pub wide_sums: BTreeSet<usize>,
    /// The numbers of the figures that are sums of `BIGINT`s for a variance, and are kept as decimals, since a
    /// double may not tell their means apart.
    #[serde(default)]
    pub exact_sums: BTreeSet<usize>,
    /// Whether a query is given the figures of the table's rows instead of the view's own columns. Only an
    /// expiry sees a view in this way.
    pub gives_figures: bool,
    pub(crate) progress: Progress,
}

/// Which expiries a view has the figures of.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The last attempt that added figures or came before the view was [settled](joining), or else 0.
    last: u64,
    /// The numbers below that whose figures were discarded or never added, in order.
    discarded: Vec<Range<u64>>,
    /// Holds until the next attempt.
    pub(crate) ignores_missing: bool,
}

/// What a table records once it has had a materialized view.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expiries {
    /// Each name that such a view has had, with the origin of the last that took part in a committed expiry.
    views: BTreeMap<TableName, Option<Uuid>>,
    /// Only the attempt with this number can be committed.
    begun: u64,
    /// The table lacks the rows of the figures up to this number, and no others.
    committed: u64,
    /// Figures above this number may be discarded at any moment. `RESTORE` leaves it when it lowers `committed`.
    kept: u64,
    /// Present once views have counted rows that had [keys](expired_keys).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    keys: Option<Remembered>,
}

/// A change to the [`Expiries`] of a table, or the [`Progress`] of a view.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Step {
    /// Tells the table of a view, and ends any attempt that may have overlooked it.
    Register(TableName),
    /// Fails unless the table's record is as `seen`.
    Begin { seen: Expiries, number: u64 },
    /// Fails unless the view's record is as `seen`.
    AddFigures { seen: Progress, committed: u64, number: u64 },
    /// Fails unless the last attempt that added keys to a companion is the one `seen`.
    AddKeys {
        seen: u64,
        number: u64,
        /// The times of the keys that it lacks, of expiries after that one.
        #[serde(default)]
        lost: Times,
    },
}

impl Materialized {
    /// For a view that reads the stored `columns` of `table`.
    pub fn new(
        table: &Snapshot,
        columns: &[String],
        aggregate_types: Vec<Option<String>>,
        wide_sums: BTreeSet<usize>,
        exact_sums: BTreeSet<usize>,
    ) -> Materialized {
        let types = declared_types(table.definition()).filter(|it| columns.contains(it.1));
        Materialized {
            table: table.name().clone(),
            column_types: types.map(|(number, _, declared)| (number, declared)).collect(),
            aggregate_types,
            wide_sums,
            exact_sums,
            gives_figures: false,
            progress: Progress::default(),
        }
    }

    /// The last expiry whose figures go with the rows of `table`, unless all the stored ones do.
    pub fn last_expiry_for(&self, table: &Definition) -> Option<u64> {
        Some(table.expiries().map_or(0, |it| it.committed)).filter(|&it| it < self.progress.last)
    }
}

fn declared_types(table: &Definition) -> impl Iterator<Item = (u32, &String, String)> {
    table.numbered_columns().map(|(number, column)| {
        let zone = if table.has_time_zone(column.name()) { " with time zone" } else { "" };
        (number, column.name(), format!("{}{zone}", column.data_type()))
    })
}

impl Progress {
    /// The oldest ranges are joined beyond so many, which only makes `RESTORE` refuse more.
    const MOST_RANGES: usize = 32;

    fn has(&self, number: u64) -> bool {
        number <= self.last && !self.discarded.iter().any(|range| range.contains(&number))
    }

    fn after(&self, committed: u64, number: u64) -> Progress {
        let mut discarded = self.discarded.clone();
        discarded.retain(|range| range.end <= committed);
        discarded.extend(Some(committed + 1..number).filter(|it| !it.is_empty()));
        if discarded.len() > Progress::MOST_RANGES {
            let oldest = discarded.remove(0);
            discarded[0].start = oldest.start;
        }
        Progress { last: number, discarded, ignores_missing: false }
    }
}

impl Expiries {
    fn begun(&self, number: u64) -> Expiries {
        Expiries { begun: number, kept: self.committed, ..self.clone() }
    }
}

impl Step {
    pub(crate) fn apply_to(&self, definition: &Definition) -> Result<Definition> {
        let overtaken = || Error::InvalidDefinition("another expiry has begun meanwhile".into());
        let mut expiries = definition.expiries().cloned().unwrap_or_default();
        match self {
            Step::Register(view) => {
                expiries.views.entry(view.clone()).or_default();
                if expiries.views.len() > MOST_VIEWS_OF_A_TABLE {
                    return Err(Error::InvalidDefinition(format!(
                        "the materialized views of a table can have {MOST_VIEWS_OF_A_TABLE} names, \
                         counting those that were dropped; use one of those again"
                    )));
                }
                definition.with_expiries(&Expiries { begun: expiries.begun + 1, ..expiries })
            }
            Step::Begin { seen, number } if *seen == expiries => {
                definition.with_expiries(&expiries.begun(*number))
            }
            Step::AddFigures { seen, committed, number }
                if definition.materialized().is_some_and(|it| it.progress == *seen) =>
            {
                definition.with_materialized(|it| it.progress = seen.after(*committed, *number))
            }
            Step::AddKeys { seen, number, lost }
                if let Some(mut companion) =
                    definition.companion().filter(|it| it.last == *seen) =>
            {
                companion.last = *number;
                companion.lost = Times::union([&companion.lost, lost].into_iter());
                definition.with_companion(&companion)
            }
            _ => Err(overtaken()),
        }
    }
}

impl Definition {
    /// Present if it is of a materialized view.
    pub fn materialized(&self) -> Option<&Materialized> {
        self.view()?.materialized.as_ref()
    }

    pub(crate) fn knows_of_view(&self, name: &TableName) -> bool {
        self.expiries().is_some_and(|it| it.views.contains_key(name))
    }

    pub(crate) fn with_materialized(
        &self,
        change: impl FnOnce(&mut Materialized),
    ) -> Result<Definition> {
        let mut view = self.view().cloned().ok_or_else(|| Error::internal("it is no view"))?;
        view.materialized.as_mut().map(change);
        self.with_view(&view)
    }
}

impl Snapshot {
    /// The figures of a materialized view, as a table.
    pub fn figures(&self) -> Result<Snapshot> {
        self.defined_as(self.definition().without_view()?)
    }

    fn defined_as(&self, definition: Definition) -> Result<Snapshot> {
        let mut state = self.state().clone();
        state.definition = Some(Arc::new(definition));
        Snapshot::new(Arc::new(state))
    }

    /// Whether this is a materialized view of `table`, and not of another that has had its `name`.
    pub(crate) fn is_made_of(&self, name: &TableName, table: &Definition) -> bool {
        let Some(View { materialized: Some(_), column_names, .. }) = self.definition().view()
        else {
            return false;
        };
        column_names.get(name.as_str()).is_some_and(|it| it.origin == table.origin())
    }

    fn has_its_columns_in(&self, table: &Definition) -> bool {
        let types = BTreeMap::from_iter(declared_types(table.shown()).map(|it| (it.0, it.2)));
        let bound = self.definition().view().into_iter().flat_map(|it| it.column_names.values());
        let present = ColumnNames::of(table);
        let kept = BTreeSet::from_iter(bound.flat_map(|it| it.kept_by(&present)));
        let mut read = self.definition().materialized().into_iter().flat_map(|it| &it.column_types);
        read.all(|(number, declared)| kept.contains(number) && types.get(number) == Some(declared))
    }

    /// Fails unless this materialized view can be read together with the rows of `table`, counting each once.
    pub fn check_figures_for(&self, table: &Definition) -> Result<()> {
        let Some(Materialized { table: of, progress, .. }) = self.definition().materialized()
        else {
            return Ok(());
        };
        let known_as = table.expiries().and_then(|it| it.views.get(self.name()));
        let has_figures = match progress.last {
            0 => known_as != Some(&Some(self.definition().origin())),
            // A table that has forgotten the view lets its rows expire without it.
            _ => known_as.is_some() && progress.has(table.last_expiry()),
        };
        let name = self.name();
        Err(Error::InvalidDefinition(if !self.is_made_of(of, table) {
            format!("the materialized view {name} is of an earlier table {of}; RESTORE that")
        } else if !self.has_its_columns_in(table) {
            format!("table {of} no longer has the columns that the materialized view {name} reads")
        } else if !has_figures && !progress.ignores_missing {
            format!(
                "the materialized view {name} lacks the figures of some rows that have expired from {of}, \
                 or counts some twice; to go on all the same, run ALTER MATERIALIZED VIEW {name} SET ({MISSING_ROWS} = 'ignore')"
            )
        } else {
            return Ok(());
        }))
    }
}

/// Fails if one of `views` could not be read once the table `name` was defined as `after`.
pub(crate) fn check_none_breaks(
    views: &[Snapshot],
    name: &TableName,
    after: Option<&Definition>,
) -> Result<()> {
    let is_broken = |view: &&Snapshot| after.is_none_or(|it| !view.has_its_columns_in(it));
    let Some(view) = views.iter().find(is_broken) else { return Ok(()) };
    let what = if after.is_some() { "that column of table" } else { "table" };
    Err(Error::InvalidDefinition(format!(
        "the materialized view {} reads {what} {name}; drop the view first",
        view.name()
    )))
}

impl Tables {
    /// The materialized views of `table`, which is called `name`. It makes no request if there never were any.
    pub(crate) async fn materialized_views(
        &self,
        name: &TableName,
        table: &Definition,
    ) -> Result<Vec<Snapshot>> {
        let mut views = Vec::new();
        let Some(expiries) = table.expiries() else { return Ok(views) };
        for view in expiries.views.keys() {
            match Box::pin(self.snapshot(view)).await {
                Err(Error::NotFound(_)) => {}
                view => views.extend(Some(view?).filter(|it| it.is_made_of(name, table))),
            }
        }
        Ok(views)
    }

    /// The materialized views that count expired rows of the table `name`, as this node last saw it. If they cannot be
    /// read, it is all that may.
    pub async fn views_with_figures(&self, name: &TableName) -> Vec<TableName> {
        let Some(table) = self.known_definition(name).filter(|it| it.last_expiry() > 0) else {
            return Vec::new();
        };
        match self.materialized_views(name, &table).await {
            Ok(views) => {
                views.iter().filter(|it| it.rows() > 0).map(|it| it.name().clone()).collect()
            }
            Err(_) => table.expiries().iter().flat_map(|it| it.views.keys().cloned()).collect(),
        }
    }

    /// Refuses to redefine a table, or with `None` to drop it, if a materialized view could then not be read.
    /// This only guards against mistakes: the view checks its table each time that it is read.
    pub(crate) async fn check_materialized_views(
        &self,
        name: &TableName,
        before: &Definition,
        after: Option<&Definition>,
    ) -> Result<()> {
        check_none_breaks(&self.materialized_views(name, before).await?, name, after)
    }

    /// Fails if `alteration` would keep a materialized view of the table from being read. A view that is to go on
    /// without some figures is first made known to its table again, which may have forgotten it.
    pub async fn check_alteration(&self, table: &Snapshot, alteration: &Alteration) -> Result<()> {
        let Ok(after) = table.definition().altered(alteration) else { return Ok(()) };
        if let Some(view) = after.materialized().filter(|it| it.progress.ignores_missing) {
            return self.register(table.name(), &view.table).await;
        }
        self.check_materialized_views(table.name(), table.definition(), Some(&after)).await
    }

    /// `restored`, which is to have the rows that the table had `then`, counting just the figures that it did then.
    pub(crate) async fn with_expiries_of(
        &self,
        then: &Snapshot,
        now: &Definition,
        restored: Definition,
    ) -> Result<Definition> {
        let Some(expiries) = now.expiries() else { return Ok(restored) };
        let committed = then.definition().expiries().map_or(0, |it| it.committed);
        let after = Expiries { begun: expiries.begun + 1, committed, ..expiries.clone() };
        let restored = restored.with_expiries(&after)?;
        for view in self.materialized_views(then.name(), now).await? {
            if committed > expiries.kept || view.check_figures_for(&restored).is_err() {
                return Err(Error::InvalidDefinition(format!(
                    "the materialized view {} lacks the figures or the columns for that version; drop it first",
                    view.name()
                )));
            }
        }
        Ok(restored)
    }
}
