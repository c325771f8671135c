//! The right answer to any query at any version of the table, worked out by DuckDB.
//!
//! The oracle never looks at the bucket. It knows what the benchmark sent and in which version each
//! batch was acknowledged, so version `v` is the history plus the live batches acknowledged in `v` or
//! before. If Apiary's ledger loses, doubles or misplaces a batch, the answers will not match.
//!
//! Thousands of passes over a billion rows would take hours. So one pass makes each sensor's totals
//! for each hour, in exact integers, and notes which files hold which hours. A query that needs rows
//! then opens only the files of its span; one that can do with totals reads rows only for its two
//! ragged hours and the live batches. Most scans can likewise do with daily tallies of each value. The
//! short cuts are themselves checked, in the tests and in every run: the peer answers the same shapes
//! from raw rows, and is held to the same oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{AsArray, RecordBatch, UInt64Array};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};

use super::duckdb::{self, quote, readings_within, translate};
use super::farm::{DAY, Farm, HOUR, Millis, SCHEMA};
use super::history::{History, to_parquet};
use super::questions::{Needs, Period, Query};
use super::sql_server::SqlServer;

const MEASURES: [&str; 3] = ["moisture", "temperature", "battery"];
const ALL_TIME: Range<Millis> = Millis::MIN..Millis::MAX;

/// A live batch, and the version in which Apiary said that it became visible.
pub(super) struct Acknowledged {
    pub(super) version: u64,
    pub(super) rows: RecordBatch,
}

pub(super) struct Oracle {
    duckdb: SqlServer,
    history: History,
    /// Held while tallies are made, which is when a check first needs them.
    tallying: tokio::sync::Mutex<()>,
    /// For the start of each hour, the positions in `files` of those with a reading in it.
    files_by_hour: BTreeMap<Millis, Vec<usize>>,
}

impl Oracle {
    pub(super) async fn new(farm: &Farm, history: &History, live: &[Acknowledged]) -> Result<Self> {
        let duckdb = duckdb::start(farm.side_tables()).await?;
        duckdb
            .run("SET GLOBAL memory_limit = '24GiB'; SET GLOBAL parquet_metadata_cache = true")
            .await?;
        duckdb.run("SET GLOBAL enable_external_file_cache = false").await?;
        load_live(&duckdb, live).await?;
        let totals = keep(&duckdb, history, hourly_totals).await?;
        duckdb.run(&format!("CREATE TABLE hourly_totals AS FROM {totals}")).await?;

        let index = duckdb
            .run(
                "SELECT DISTINCT epoch_ms(date_trunc('hour', ts)), file::BIGINT FROM hourly_totals",
            )
            .await?;
        let column = |position| index.column(position).as_primitive::<Int64Type>().values();
        let mut files_by_hour = BTreeMap::<_, Vec<_>>::new();
        for (&hour, &file) in column(0).iter().zip(column(1)) {
            files_by_hour.entry(hour).or_default().push(file as usize);
        }
        Ok(Self { duckdb, history: history.clone(), tallying: Default::default(), files_by_hour })
    }

    /// What `query` must answer at `version`, which has to include the whole history.
    pub(super) async fn truth(&self, query: &Query, version: u64) -> Result<RecordBatch> {
        let live = format!("(SELECT * EXCLUDE version FROM live WHERE version <= {version})");
        let live = readings_within(&live, &query.span);
        let sql = match query.needs {
            Needs::Rows => {
                let rows = union([Some(live), self.history_within(query.span.clone())]);
                translate(&query.sql, &rows)
            }
            Needs::HourlyTotals => {
                let totals =
                    self.condensed(&query.span, live, HOUR, "hourly_totals", hourly_totals);
                translate(&over_totals(&query.sql, MEASURES), &totals)
            }
            Needs::DailyTallies(measure) => {
                let tally = |rows: &str| daily_tallies(rows, measure);
                let kept = {
                    let _alone = self.tallying.lock().await;
                    keep(&self.duckdb, &self.history, tally).await?
                };
                let tallies = self.condensed(&query.span, live, DAY, &kept, tally);
                translate(&over_tallies(&query.sql, measure), &tallies)
            }
        };
        self.duckdb.run(&sql).await
    }

    /// Forgets one live row, so that the check can be seen to notice. False if there is none.
    pub(super) async fn forget_a_row(&self) -> Result<bool> {
        let deleted = self.duckdb.run("DELETE FROM live WHERE rowid = 0 RETURNING version").await?;
        Ok(deleted.num_rows() == 1)
    }

    /// The readings of `span` as `condense` leaves them. `kept` has the history so, in whole `unit`s.
    fn condensed(
        &self,
        span: &Range<Millis>,
        live: String,
        unit: Millis,
        kept: &str,
        condense: impl Fn(&str) -> String,
    ) -> String {
        let whole = whole_units(span, unit);
        let ragged = union([
            Some(live),
            self.history_within(span.start..whole.start),
            self.history_within(whole.end..span.end),
        ]);
        let ragged = condense(&format!("SELECT *, 0 AS file FROM ({ragged})"));
        format!("{ragged} UNION ALL FROM {kept} WHERE {}", Period(whole))
    }

    fn history_within(&self, span: Range<Millis>) -> Option<String> {
        if span.is_empty() {
            return None;
        }
        let hours = self.files_by_hour.range(span.start.saturating_sub(HOUR - 1)..span.end);
        let files: BTreeSet<_> =
            hours.flat_map(|(_, files)| files).map(|&file| &self.history.files[file]).collect();
        (!files.is_empty()).then(|| readings_within(&read_parquet(files), &span))
    }
}

async fn load_live(duckdb: &SqlServer, live: &[Acknowledged]) -> Result<()> {
    let path = duckdb.scratch().join("live.parquet");
    tokio::fs::write(&path, with_versions(&SCHEMA, &Vec::from_iter(live))?).await?;
    duckdb.run(&format!("CREATE TABLE live AS FROM {} ORDER BY ts", quote(&path))).await?;
    Ok(())
}

/// The rows of `live` as Parquet, with one more column for their `version`.
pub(super) fn with_versions(schema: &SchemaRef, live: &[&Acknowledged]) -> Result<Vec<u8>> {
    let rows = concat_batches(schema, live.iter().map(|batch| &batch.rows))?;
    let versions =
        live.iter().flat_map(|batch| std::iter::repeat_n(batch.version, batch.rows.num_rows()));
    let (mut fields, mut columns) = (schema.fields().to_vec(), rows.columns().to_vec());
    fields.push(Arc::new(Field::new("version", DataType::UInt64, false)));
    columns.push(Arc::new(UInt64Array::from_iter_values(versions)));
    to_parquet(&RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
}

/// The whole history as `condense` leaves it, as a source of rows. It is kept beside the history's
/// files, under a name that changes with its definition.
async fn keep(
    duckdb: &SqlServer,
    history: &History,
    condense: impl Fn(&str) -> String,
) -> Result<String> {
    let source = format!("(SELECT *, file_index AS file FROM {})", read_parquet(&history.files));
    let select = condense(&readings_within(&source, &ALL_TIME));
    let kept = history
        .directory
        .join(format!("totals-{}", &blake3::hash(select.as_bytes()).to_hex()[..12]));
    if !kept.exists() {
        let partial = kept.with_extension(format!("{}.partial", std::process::id()));
        duckdb
            .run(&format!("COPY ({select} ORDER BY ts) TO {} (FORMAT parquet)", quote(&partial)))
            .await?;
        tokio::fs::rename(&partial, &kept).await?;
    }
    Ok(read_parquet([&kept]))
}

/// Totals of `rows` by hour, series and file. Sums are in hundredths, so that they are exact. `ts`
/// is that of the first reading, which passes every filter on time that all of them pass.
fn hourly_totals(rows: &str) -> String {
    let measures = MEASURES.map(|measure| {
        let hundredths = format!("({measure} * 100)::BIGINT");
        format!(
            "count({measure}) AS {measure}_count, min({measure}) AS {measure}_min,
             max({measure}) AS {measure}_max, sum({hundredths})::BIGINT AS {measure}_sum,
             sum({hundredths} * {hundredths})::BIGINT AS {measure}_squares"
        )
    });
    format!(
        "SELECT min(ts) AS ts, field, sensor, file, count(*) AS row_count, max(ts) AS last_ts,
                arg_max_null(moisture, ts) AS last_moisture, {}
         FROM ({rows}) AS raw GROUP BY date_trunc('hour', raw.ts), field, sensor, file",
        measures.join(", ")
    )
}

/// How many of `rows` there are by day, series and value of `measure`, with enough of the other
/// measure for its mean.
fn daily_tallies(rows: &str, measure: &str) -> String {
    let other = other_than(measure);
    format!(
        "SELECT min(ts) AS ts, field, sensor, {measure}, count(*) AS row_count,
                count({other}) AS {other}_count, sum(({other} * 100)::BIGINT)::BIGINT AS {other}_sum
         FROM ({rows}) AS raw GROUP BY date_trunc('day', raw.ts), field, sensor, {measure}"
    )
}

fn other_than(measure: &str) -> &'static str {
    if measure == "moisture" { "temperature" } else { "moisture" }
}

/// For a percentile each value is repeated as often as it was seen, so the rule is DuckDB's own.
fn over_tallies(sql: &str, measure: &str) -> String {
    let values = format!("flatten(list(repeat([{measure}], row_count)))");
    over_totals(sql, [other_than(measure)])
        .replace(&format!("median({measure})"), &format!("list_median({values})"))
        .replace("percentile_cont(", &format!("list_aggregate({values}, 'quantile_cont', "))
        .replace(&format!(" WITHIN GROUP (ORDER BY {measure})"), "")
}

/// Rewrites aggregates of `measures` as aggregates of their totals. One that it does not know is left
/// naming a column that the totals lack, which DuckDB refuses.
fn over_totals(sql: &str, measures: impl IntoIterator<Item = &'static str>) -> String {
    let mut sql = sql
        .replace("count(*)", "sum(row_count)")
        .replace("max(ts)", "max(last_ts)")
        .replace("last_value(moisture ORDER BY ts)", "arg_max_null(last_moisture, last_ts)");
    for measure in measures {
        let [count, sum, squares] =
            ["count", "sum", "squares"].map(|total| format!("sum({measure}_{total})"));
        let variance =
            format!("({count} * {squares} - {sum} * {sum}) / nullif({count} * ({count} - 1), 0)");
        for (function, rewritten) in [
            ("min", format!("min({measure}_min)")),
            ("max", format!("max({measure}_max)")),
            ("sum", format!("({sum} / 100)")),
            ("avg", format!("({sum} / {count} / 100)")),
            ("stddev", format!("(sqrt({variance}) / 100)")),
            ("count", count),
        ] {
            sql = sql.replace(&format!("{function}({measure})"), &rewritten);
        }
    }
    sql
}

/// The hours or days that lie wholly within `span`; an empty range inside it if there are none.
fn whole_units(span: &Range<Millis>, unit: Millis) -> Range<Millis> {
    let round = |time: Millis, up: Millis| match time {
        Millis::MIN | Millis::MAX => time,
        _ => (time + up).div_euclid(unit) * unit,
    };
    let start = round(span.start, unit - 1).min(span.end);
    start..round(span.end, 0).max(start)
}

fn read_parquet<'a>(files: impl IntoIterator<Item = &'a PathBuf>) -> String {
    let files: Vec<_> = files.into_iter().map(|file| quote(file)).collect();
    format!("read_parquet([{}])", files.join(", "))
}

fn union(selects: impl IntoIterator<Item = Option<String>>) -> String {
    selects.into_iter().flatten().collect::<Vec<_>>().join(" UNION ALL ")
}
