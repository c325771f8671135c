//! Keeps bad lines in an ordinary table, where SQL can read them.
//!
//! A sensor that has gone wrong can send them without end. So each request leaves a bounded number, and
//! whoever finds the table too large deletes its older rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_table::{Bound, Condition, DataFile, IdempotencyKey, Snapshot, TableName};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit, TimestampMicrosecondType};
use bytes::Bytes;
use chrono::DateTime;
use parking_lot::Mutex;
use serde_json::json;

use super::{Error, Ingest};
use crate::formats::decode::lines::{Envelope, REJECTED_TABLE, Rejected};
use crate::formats::decode::{Flaw, Format, Position, Source};
use crate::server::memory::Reservation;

type TableError = apiary_table::Error;

const RETENTION: &str = "7 days";
const MOST_ROWS: u64 = 100_000;
const MOST_BYTES: u64 = 32 << 20;
const TIME_COLUMN: &str = "received";
const DELETE_MEMORY_BYTES: usize = 32 << 20;

impl Ingest {
    /// Commits the `rejected` lines of `body`, of which there is at least one. Returns the flaw of the first,
    /// and whether all could be kept.
    pub(super) async fn keep_rejected(
        &self,
        rejected: Rejected,
        body: Bytes,
        envelope: Envelope,
        reservation: &Mutex<Reservation>,
    ) -> Result<(Flaw, bool), Error> {
        let (count, mut is_whole) = (rejected.count() as u64, rejected.is_whole());
        let describe = move || {
            let lines = rejected.into_lines(&body);
            let mut digest = blake3::Hasher::new();
            lines.iter().fold(digest.update(&body), |digest, (line, _)| digest.update(line));
            let name = json!([envelope.bucket.as_deref(), count, digest.finalize().to_string()]);
            let key = IdempotencyKey::for_rows(&format!("rejected\n{name}"), &[]);
            let rows = Source::Body(
                Format::Ndjson,
                Default::default(),
                as_ndjson(&lines, &envelope).into(),
            );
            (key, rows, lines.into_iter().next().expect("a line was rejected").1)
        };
        let (key, rows, first_flaw) = self.run(describe).await;

        let table = TableName::parse(REJECTED_TABLE)?;
        let _turn = self.opener.open(&table, 0).await?;
        let append = || self.append(&table, &rows, |_| {}, Some(key), reservation);
        let kept = async {
            match append().await {
                Err(Error::Table(TableError::NotFound(_) | TableError::Dropped(_))) => {}
                outcome => return outcome,
            }
            match self.tables.create(&table, &schema(), &options(), None).await {
                Ok(_) | Err(TableError::AlreadyExists(_)) => append().await,
                Err(error) => Err(error.into()),
            }
        };
        match kept.await {
            Ok((_, is_repeat)) if is_repeat => {}
            Ok(_) => self.trim(&table).await.unwrap_or_else(|error| {
                tracing::debug!(%error, "older rejected lines could not be deleted this time");
            }),
            // Sending the lines again would not help, and would hold up all that the agent has behind them.
            Err(error @ (Error::Rows(_) | Error::Table(TableError::InvalidDefinition(_)))) => {
                tracing::error!(%error, %first_flaw, "{REJECTED_TABLE} cannot take {count} lines");
                is_whole = false;
            }
            Err(error) => return Err(error),
        }
        self.lines_rejected.fetch_add(count, Relaxed);
        Ok((first_flaw, is_whole))
    }

    /// Deletes the earlier half of the time that the table covers, until it is within its bounds.
    async fn trim(&self, table: &TableName) -> Result<(), TableError> {
        let Ok(_alone) = self.trimming.try_lock() else { return Ok(()) };
        loop {
            let snapshot = self.tables.snapshot_for_upkeep(table).await?;
            let total = |of: fn(&DataFile) -> u64| snapshot.files().map(|it| of(it)).sum::<u64>();
            if total(|file| file.rows) <= MOST_ROWS && total(|file| file.size_bytes) <= MOST_BYTES {
                return Ok(());
            }
            let spans = snapshot.files().filter_map(|file| span_micros(&snapshot, file));
            let Some((first, last)) = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else {
                return Ok(());
            };
            let older = Arc::new(ReceivedBy(first.midpoint(last)));
            if self.tables.delete(snapshot, older, None, DELETE_MEMORY_BYTES).await?.rows == 0 {
                return Ok(());
            }
        }
    }
}

fn schema() -> Schema {
    let micros = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let text = |name| Field::new(name, DataType::Utf8, true);
    Schema::new(vec![
        Field::new(TIME_COLUMN, micros, false),
        text("bucket"),
        Field::new("line_number", DataType::Int64, true),
        text("reason"),
        text("line"),
    ])
}

fn options() -> BTreeMap<String, String> {
    let options = [("time_column", TIME_COLUMN), ("retention", RETENTION)];
    options.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}

fn as_ndjson(lines: &[(&[u8], Flaw)], envelope: &Envelope) -> String {
    let received = DateTime::from_timestamp_micros(envelope.now_micros).unwrap_or_default();
    let row = |(line, Flaw { position, column, problem }): &(&[u8], Flaw)| {
        let line = line.trim_ascii_end();
        let row = json!({
            TIME_COLUMN: received.to_rfc3339(),
            "bucket": envelope.bucket.as_deref(),
            "line_number": position.map(|(Position::Line(number) | Position::Row(number))| number),
            "reason": match column {
                Some(column) => format!("column \"{column}\": {problem}"),
                None => problem.clone(),
            },
            "line": String::from_utf8_lossy(line),
        });
        format!("{row}\n")
    };
    lines.iter().map(row).collect()
}

/// The first and the last time at which the lines in `file` were received.
fn span_micros(table: &Snapshot, file: &DataFile) -> Option<(i64, i64)> {
    let schema = &table.definition().schema;
    let stats = file.column_stats(schema, schema.index_of(TIME_COLUMN).ok()?);
    match (&stats.min, &stats.max) {
        (Some(Bound::Int(first)), Some(Bound::Int(last))) => Some((*first, *last)),
        _ => None,
    }
}

/// Matches the lines that were received by this time, in microseconds.
struct ReceivedBy(i64);

impl Condition for ReceivedBy {
    fn candidates(&self, table: &Snapshot) -> Vec<Arc<DataFile>> {
        let may_match =
            |file: &&Arc<DataFile>| span_micros(table, file).is_none_or(|it| it.0 <= self.0);
        table.files().filter(may_match).cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> apiary_table::Result<BooleanArray> {
        let times = rows.column_by_name(TIME_COLUMN);
        let times = times.and_then(|it| it.as_primitive_opt::<TimestampMicrosecondType>());
        let unfit = || TableError::InvalidRows(format!("{TIME_COLUMN} is not a timestamp"));
        Ok(BooleanArray::from_unary(times.ok_or_else(unfit)?, |time| time <= self.0))
    }
}
