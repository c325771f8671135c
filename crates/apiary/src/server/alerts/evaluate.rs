//! Running an alert's query, and writing the notice if it has news.

use anyhow::{Context, Result};
use apiary_bucket::Bucket;
use apiary_query::{Account, Engine, ErrorKind, Request, Scope, Sender, User};
use apiary_table::{Alert, AlertState, AlertStatus, Snapshot};
use arrow::array::RecordBatch;
use futures::TryStreamExt;
use serde::Serialize;
use serde_json::value::RawValue;
use std::time::Duration;

use super::keys::Keys;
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
    keys: Keys,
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
    let key_hash = found.keys.into_hash();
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
    // Nothing in the state would do, since a restore or a repair can take that back.
    let [high, low] = [(); 2].map(|()| bucket.env().random_u64());
    let notice = Notice {
        id: format!("{high:016x}{low:016x}-{}", alert.state.revision + 1),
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
    let ask = |sql| {
        let account = Account::of(User::named("alerts"));
        let (snapshots, scope) = (vec![view.clone()], Scope::Read);
        let sender = Some(Sender { door: "alert", ..Sender::default() });
        engine.execute(Request { sql, snapshots, scope, sender, account, ..Request::default() })
    };
    let quoted = alert.key.iter().map(|name| format!("\"{}\"", name.replace('"', "\"\"")));
    let (name, key) = (view.name(), Vec::from_iter(quoted).join(", "));
    let order = if key.is_empty() { String::new() } else { format!("ORDER BY {key}") };
    let mut answer = ask(format!("SELECT * FROM \"{name}\" {order} LIMIT {MOST_ROWS}")).await?;
    let (mut found, mut room_bytes) = (Found::default(), MOST_BYTES_SHOWN);
    while let Some(batch) = answer.stream.try_next().await? {
        found.count += batch.num_rows();
        for at in 0..batch.num_rows().min(MOST_ROWS_SHOWN - found.rows.len()) {
            let row = as_json(&batch.slice(at, 1)).filter(|row| row.get().len() <= room_bytes);
            room_bytes -= row.as_ref().map_or(0, |row| row.get().len());
            found.rows.extend(row);
        }
        found.keys.add(&batch, &alert.key)?;
    }
    drop(answer);
    // The rows beyond the limit may have further values.
    if found.count == MOST_ROWS && !key.is_empty() {
        found.keys = Keys::default();
        let mut answer = ask(format!("SELECT DISTINCT {key} FROM \"{name}\"")).await?;
        while let Some(batch) = answer.stream.try_next().await? {
            found.keys.add(&batch, &alert.key)?;
            found.keys.fold_beyond(MOST_ROWS);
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
