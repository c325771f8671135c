//! Running an alert's query, and writing the notice if it has news.

use anyhow::{Context, Result};
use apiary_bucket::Bucket;
use apiary_query::{Account, Engine, ErrorKind, Request, Scope, User};
use apiary_table::{Alert, AlertState, AlertStatus, Snapshot};
use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use serde::Serialize;
use serde_json::value::RawValue;
use std::collections::BTreeSet;
use std::time::Duration;

use crate::formats::encode::{Encoder, Format, bytes_to_write};

/// A query is not read beyond this many rows.
const MOST_ROWS: usize = 10_000;
/// A notice has the first rows, as far as these allow. It waits in the alert's definition.
const MOST_ROWS_SHOWN: usize = 50;
const MOST_BYTES_SHOWN: usize = 4 << 10;
const ROWS_IN_TEXT: usize = 3;
/// A query that takes longer than both this and its period is failing.
const TIME_LIMIT: Duration = Duration::from_secs(5 * 60);

#[derive(Default)]
struct Found {
    count: usize,
    rows: Vec<Box<RawValue>>,
    /// A hash of each value of the alert's key.
    keys: BTreeSet<[u8; 32]>,
    error: Option<String>,
}

/// The body that is posted. `docs/alerts.md` describes it.
#[derive(Serialize)]
struct Notice<'a> {
    id: String,
    alert: &'a str,
    status: AlertStatus,
    at: String,
    text: String,
    count: usize,
    rows: &'a [Box<RawValue>],
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<&'a str>,
}

/// The state with one more notice, if the query finds something else than the last notice said.
pub(super) async fn news(
    engine: &Engine,
    bucket: &Bucket,
    view: &Snapshot,
    alert: &Alert,
) -> Result<Option<AlertState>> {
    let failing =
        |error: String| Found { error: Some(format!("{error:.1000}")), ..Found::default() };
    let found =
        match bucket.env().timeout(TIME_LIMIT.max(alert.every), run(engine, view, alert)).await {
            Some(Ok(found)) => found,
            Some(Err(error))
                if matches!(error.kind(), ErrorKind::Overloaded | ErrorKind::Unavailable) =>
            {
                return Err(error).context("its query could not run");
            }
            Some(Err(error)) => failing(error.to_string()),
            None => failing("its query took too long".into()),
        };
    let status = match found {
        Found { error: Some(_), .. } => AlertStatus::Failing,
        Found { count: 0, .. } => AlertStatus::Clear,
        _ => AlertStatus::Firing,
    };
    let key_hash = match found.keys.is_empty() {
        true => String::new(),
        false => blake3::hash(Vec::from_iter(found.keys).as_flattened()).to_string(),
    };
    if (status, &key_hash) == (alert.state.status, &alert.state.key_hash) {
        return Ok(None);
    }

    let (name, now) = (Alert::name_in(view.name()).unwrap_or_default(), bucket.store_time());
    let detail = match (&found.error, found.count) {
        (Some(error), _) => format!(": {error}"),
        (None, 0) => String::new(),
        (None, count) => {
            let rows = String::from_iter(
                found.rows.iter().take(ROWS_IN_TEXT).map(|row| format!("\n{row}")),
            );
            format!(", with {count} {}{rows:.1000}", if count == 1 { "row" } else { "rows" })
        }
    };
    let notice = Notice {
        id: format!("{}-{}", view.definition().id.simple(), alert.state.revision + 1),
        alert: name,
        status,
        at: now.to_rfc3339_opts(chrono::SecondsFormat::Secs, true),
        text: format!("{name} is {status}{detail}"),
        count: found.count,
        rows: &found.rows,
        error: found.error.as_deref(),
    };
    let mut next = AlertState { status, key_hash, since: Some(now), ..alert.state.clone() };
    next.undelivered.push_back(serde_json::to_string(&notice)?);
    Ok(Some(next))
}

async fn run(engine: &Engine, view: &Snapshot, alert: &Alert) -> apiary_query::Result<Found> {
    // In order of key, so that the limit leaves the same values each time.
    let key =
        Vec::from_iter(alert.key.iter().map(|name| format!("\"{}\"", name.replace('"', "\"\""))));
    let order = if key.is_empty() { String::new() } else { format!("ORDER BY {}", key.join(", ")) };
    let sql = format!("SELECT * FROM \"{}\" {order} LIMIT {MOST_ROWS}", view.name());
    let account = Account::of(User::named("alerts"));
    let (snapshots, scope) = (vec![view.clone()], Scope::Read);
    let mut answer =
        engine.execute(Request { sql, snapshots, scope, account, ..Request::default() }).await?;
    let (mut found, mut room_bytes) = (Found::default(), MOST_BYTES_SHOWN);
    while let Some(batch) = answer.stream.try_next().await? {
        found.count += batch.num_rows();
        for at in 0..batch.num_rows().min(MOST_ROWS_SHOWN - found.rows.len()) {
            let row = as_json(&batch.slice(at, 1)).filter(|row| row.get().len() <= room_bytes);
            room_bytes -= row.as_ref().map_or(0, |row| row.get().len());
            found.rows.extend(row);
        }
        let key =
            Vec::from_iter(alert.key.iter().filter_map(|name| batch.column_by_name(name).cloned()));
        if !key.is_empty() {
            let types = key.iter().map(|column| SortField::new(column.data_type().clone()));
            let values = RowConverter::new(types.collect())?.convert_columns(&key)?;
            found.keys.extend(values.iter().map(|value| *blake3::hash(value.as_ref()).as_bytes()));
        }
    }
    Ok(found)
}

/// The one `row` as an HTTP answer has it, unless it is far too long to be shown.
fn as_json(row: &RecordBatch) -> Option<Box<RawValue>> {
    if bytes_to_write(row) > 1 << 20 {
        return None;
    }
    let mut encoder = Encoder::new(Format::Json, row.schema_ref()).ok()?;
    let list = [encoder.encode(row).ok()?, encoder.finish().ok()?].concat();
    serde_json::from_slice::<Vec<Box<RawValue>>>(&list).ok()?.pop()
}
