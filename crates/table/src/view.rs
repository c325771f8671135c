//! Views and alerts: saved queries.
//!
//! Each is the [`Definition`] of a table that never has rows. Its name's ledger thus gives it all that a
//! table has: atomic changes, statement ids, transactions, backups, checks and repairs. Only a
//! [materialized](crate::materialized) view has files.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::{
    ColumnNames, Definition, Error, MOST_COLUMNS, Materialized, Result, Snapshot, TableName, Tables,
};

/// The only column that other Delta readers see. With the real columns, they would answer from no rows.
const PLACEHOLDER_COLUMN: &str = "this_view_needs_apiary";
/// Lets a node tell the alerts among all the names without reading any ledger.
const ALERT_PREFIX: &str = "apiary_alert_";

/// What a name stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TableKind {
    /// Stored rows.
    Table,
    /// A saved query.
    View,
    /// A view that still counts the rows that have expired.
    MaterializedView,
    /// A view that the swarm evaluates regularly.
    Alert,
}

impl fmt::Display for TableKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            TableKind::Table => "a table",
            TableKind::View => "a view",
            TableKind::MaterializedView => "a materialized view",
            TableKind::Alert => "an alert",
        })
    }
}

/// A saved query.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Its text, as it was written.
    pub query: String,
    /// The names that `CREATE VIEW v (a, b)` gave to its first columns.
    pub aliases: Vec<String>,
    /// What the text names, each as `schema.table`, so that those can be read before it is parsed.
    pub reads: Vec<String>,
    /// The name and Arrow type of each column, as they were when it was made.
    pub columns: Vec<(String, String)>,
    /// The columns that each table and view which it names had then, by that name.
    #[serde(default)]
    pub column_names: BTreeMap<String, ColumnNames>,
    /// The zone of the session that made it. One that was stored without a zone follows its reader's, and its
    /// `column_names` have only the columns that it may name.
    #[serde(default)]
    pub time_zone: Option<String>,
    /// Present if it is an alert.
    pub alert: Option<Alert>,
    /// Present if it is materialized.
    pub materialized: Option<Materialized>,
    /// The names of the columns that come from one which was declared `TIMESTAMP`.
    #[serde(default)]
    pub without_time_zone: Vec<String>,
}

/// When a view is evaluated, and who is told if it has rows.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// The time between evaluations.
    pub every: Duration,
    /// Where notices are posted. Its path is often a secret.
    pub webhook: String,
    /// The columns that say what a row is about. A change in the set of their values is news.
    pub key: Vec<String>,
    /// What has been found so far.
    pub state: AlertState,
    /// Whether its notices wait instead of being posted. A restored backup may be only a trial.
    #[serde(default)]
    pub is_muted: bool,
}

/// All that the nodes which evaluate an alert must agree on.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct AlertState {
    /// Counts the changes, so that each is made to the state that its node had read.
    pub revision: u64,
    /// What the latest notice said.
    pub status: AlertStatus,
    /// A hash of the values of the key at that time.
    pub key_hash: String,
    /// When that was, by the store's clock.
    pub since: Option<DateTime<Utc>>,
    /// The bodies of the notices that the webhook has yet to accept, oldest first.
    pub undelivered: VecDeque<String>,
}

/// What an alert's query gave.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AlertStatus {
    /// No rows.
    #[default]
    Clear,
    /// Some rows.
    Firing,
    /// An error that trying again will not cure.
    Failing,
}

impl fmt::Display for AlertStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Alert {
    /// The name of the view that holds the alert called `name`.
    pub fn view_of(name: &TableName) -> Result<TableName> {
        TableName::parse(&format!("{ALERT_PREFIX}{name}")).map_err(|_| {
            let most = 64 - ALERT_PREFIX.len();
            Error::InvalidDefinition(format!("the name of an alert has at most {most} characters"))
        })
    }

    /// The reverse of [`Alert::view_of`].
    pub fn name_in(view: &TableName) -> Option<&str> {
        view.as_str().strip_prefix(ALERT_PREFIX)
    }
}

impl View {
    /// The options of a materialized view, which apply to its figures.
    pub const OPTIONS: [&str; 2] = ["retention", "history"];

    /// The same alert in the `next` state, unless another change has come first.
    pub(crate) fn in_state(&self, next: &AlertState) -> Result<View> {
        let mut view = self.clone();
        match &mut view.alert {
            Some(alert) if alert.state.revision + 1 == next.revision => alert.state = next.clone(),
            _ => return Err(Error::InvalidDefinition("the alert has changed meanwhile".into())),
        }
        Ok(view)
    }
}

impl Tables {
    /// Whether a version has followed `snapshot`, for one request. It may miss one that has since been trimmed
    /// from the ledger, so use it only on a snapshot that was the newest well within the table's history.
    pub async fn has_version_after(&self, snapshot: &Snapshot) -> Result<bool> {
        Ok(self
            .member()
            .bucket()
            .has(&snapshot.name().version_key(snapshot.version().next()))
            .await?)
    }
}

impl Definition {
    pub(crate) fn of_view(view: &View, env: &Env) -> Result<Definition> {
        if view.columns.len() > MOST_COLUMNS {
            return Err(Error::InvalidDefinition(format!(
                "a view has at most {MOST_COLUMNS} columns"
            )));
        }
        let placeholder =
            Schema::new(vec![Field::new(PLACEHOLDER_COLUMN, DataType::Boolean, true)]);
        Definition::new(&placeholder, &BTreeMap::new(), env)?.with_view(view)
    }

    /// An alert takes over the state in which it finds the `old` one, which may have had news since it was read.
    pub(crate) fn with_alert_state_of(self, old: Option<&Definition>) -> Definition {
        let succeed = || {
            let (old, mut view) = (old?.view()?.alert.as_ref()?, self.view()?.clone());
            view.alert.as_mut()?.state = old.state.clone();
            self.with_view(&view).ok()
        };
        succeed().unwrap_or(self)
    }

    /// Whether it is of a table, a view or an alert.
    pub fn kind(&self) -> TableKind {
        match self.view() {
            None => TableKind::Table,
            Some(View { materialized: Some(_), .. }) => TableKind::MaterializedView,
            Some(View { alert: None, .. }) => TableKind::View,
            Some(_) => TableKind::Alert,
        }
    }

    /// Fails unless this, which is called `name`, is of the `wanted` kind.
    pub fn require(&self, wanted: TableKind, name: &TableName) -> Result<()> {
        name.check_may_be_changed()?;
        match self.kind() {
            kind if kind == wanted => Ok(()),
            kind => Err(Error::InvalidDefinition(format!("{name} is {kind}, not {wanted}"))),
        }
    }

    /// The columns that a query sees: a view's own, or else [`Definition::schema`].
    pub fn visible_schema(&self) -> SchemaRef {
        let Some(view) = self.view() else { return self.schema.clone() };
        let field = |(name, data_type): &(String, String)| {
            Field::new(name, data_type.parse().unwrap_or(DataType::Null), true)
        };
        Arc::new(Schema::new(Vec::from_iter(view.columns.iter().map(field))))
    }
}
