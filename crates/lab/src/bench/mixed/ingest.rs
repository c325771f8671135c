//! The CPU that a row costs to load, in one format or another, and then to tidy.
//!
//! The two are told apart by loading into nodes that do no upkeep, and then starting others that do.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use reqwest::Method;
use serde::Serialize;

use super::data::{Data, Density};
use crate::bench::dataset::Dataset;
use crate::bench::history::{row_count, to_parquet};
use crate::bench::testbed::TestbedArgs;
use crate::rig::Node;
use crate::{Batch, Client, Rig, RigConfig};

const TIDYING_LIMIT: Duration = Duration::from_secs(30 * 60);
/// What InfluxDB advises for a request.
const LINES_PER_BODY: usize = 5_000;
/// Arrow is not compressed, and must stay under the limit on a body.
const ROWS_PER_STREAM: usize = 250_000;
const TAGS: [&str; 4] = ["field", "sensor", "device", "metric"];

/// Measures the CPU that the mixed run's rows take to load, and then to tidy
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How the rows of the history are spread over time
    #[arg(long, default_value = "thinned")]
    density: Density,
    /// How they are sent
    #[arg(long, default_value = "parquet")]
    format: Format,
    /// Joins so many parts of 500,000 rows in each request. Six fill a file
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    parts_per_request: u8,
    /// Stops once they are loaded
    #[arg(long)]
    load_only: bool,
    /// Keeps the store's objects here
    #[arg(long)]
    store_dir: Option<std::path::PathBuf>,
    #[command(flatten)]
    testbed: TestbedArgs,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Format {
    Parquet,
    Arrow,
    Lines,
}

/// The outcome of a run. It displays as the summary.
#[derive(Debug, Serialize)]
pub struct Report {
    rows: u64,
    loading: Phase,
    tidying: Option<Phase>,
    /// What both uploaded, by class of key.
    uploaded_bytes: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
struct Phase {
    /// Of the nodes, and of the processes that read Parquet for them.
    cpu_seconds: f64,
    peak_rss_bytes: u64,
    /// Of the tables when it ended, without their summaries.
    files: u64,
    bytes: u64,
}

/// Runs the benchmark.
pub async fn run(args: &Args) -> Result<Report> {
    let (testbed, scratch) = (&args.testbed, tempfile::TempDir::new()?);
    let data =
        Data::new(testbed.rig.seed, testbed.rows, args.density.span(testbed.rows), scratch.path())?;
    let (data, config) = (Arc::new(data), testbed.node_config(testbed.cache_size)?);
    let rig = RigConfig { store_dir: args.store_dir.clone(), ..testbed.rig.config()? };
    let rig = rig.node(config.clone().env("APIARY_NO_UPKEEP", "1")).nodes(testbed.nodes.into());
    let rig = Rig::start(rig.profile(testbed.profile.parse()?)).await?;

    let (loaders, client) = (rig.nodes(), rig.client());
    for (_, create) in Data::TABLES {
        client.sql_patiently(create).await?;
    }
    let (tables, joined) = (Data::TABLES.len(), usize::from(args.parts_per_request));
    let firsts = (0..data.parts()).filter(|part| (part / tables).is_multiple_of(joined));
    let parts = firsts.enumerate().map(|(request, first)| {
        let parts = (first..data.parts()).step_by(tables).take(joined).collect();
        send(client.at(request / tables), &data, parts, args.format)
    });
    let parts = stream::iter(parts).buffer_unordered(testbed.total_threads());
    let rows = parts.try_fold(0, async |sum, rows| Ok(sum + rows)).await?;
    let loading = Phase::of(&loaders, rows).await?;

    let mut tidying = None;
    if !args.load_only {
        loaders.iter().for_each(|node| node.terminate());
        futures::future::try_join_all(loaders.iter().map(|node| node.exited())).await?;
        rig.add_nodes(testbed.nodes.into(), config).await?;
        let nodes = rig.nodes().split_off(loaders.len());
        for (table, _) in Data::TABLES {
            nodes[0].client().until_tidy(table, TIDYING_LIMIT).await.context("not tidy")?;
        }
        tidying = Some(Phase::of(&nodes, rows).await?);
    }
    let by_class = rig.proxy().counts().by(|label| label.class.clone());
    let uploaded_bytes = by_class.into_iter().map(|(class, it)| (class, it.bytes_up)).collect();
    let report = Report { rows, loading, tidying, uploaded_bytes };
    testbed.save(&report)?;
    Ok(report)
}

/// Writes some `parts` of one table's history, and returns their number of rows.
async fn send(client: Client, data: &Arc<Data>, parts: Vec<usize>, format: Format) -> Result<u64> {
    let (data, part) = (data.clone(), parts[0]);
    let make = move || {
        let (mut batches, (table, _)) = (Vec::new(), Data::TABLES[part % Data::TABLES.len()]);
        for part in parts {
            for batch in ParquetRecordBatchReader::try_new(data.part(part)?.1, ROWS_PER_STREAM)? {
                batches.push(batch?);
            }
        }
        let parquet = to_parquet(&concat_batches(&batches[0].schema(), &batches)?)?.into();
        anyhow::Ok((table, row_count(&parquet)?, format.bodies(table, parquet)?))
    };
    let (table, rows, bodies) = tokio::task::spawn_blocking(make).await??;
    for (index, body) in bodies.into_iter().enumerate() {
        if let Format::Lines = format {
            let request = client.request(Method::POST, "/api/v2/write?precision=us");
            request.body(body.body).send().await?.error_for_status()?;
        } else {
            client.write_patiently(table, &body.key(format!("{part}-{index}"))).await?;
        }
    }
    Ok(rows)
}

impl Format {
    fn bodies(self, table: &str, parquet: Bytes) -> Result<Vec<Batch>> {
        let batch = |content_type, body| Batch { content_type, body, key: None };
        let read = |rows| ParquetRecordBatchReader::try_new(parquet.clone(), rows);
        match self {
            Format::Parquet => Ok(vec![batch("application/vnd.apache.parquet", parquet)]),
            Format::Arrow => read(ROWS_PER_STREAM)?.map(|it| Ok(Batch::arrow(&it?)?)).collect(),
            Format::Lines => read(LINES_PER_BODY)?
                .map(|rows| Ok(batch("text/plain", to_lines(table, &rows?)?.into())))
                .collect(),
        }
    }
}

/// The first column of `rows` is their time, and their tags come before their fields.
fn to_lines(table: &str, rows: &RecordBatch) -> Result<String> {
    let options = FormatOptions::default();
    let micros = arrow::compute::cast(rows.column(0), &DataType::Int64)?;
    let times = ArrayFormatter::try_new(&micros, &options)?;
    let mut columns = Vec::new();
    for (field, column) in rows.schema_ref().fields().iter().zip(rows.columns()).skip(1) {
        columns.push((field.name(), column, ArrayFormatter::try_new(column, &options)?));
    }
    let mut text = String::new();
    for row in 0..rows.num_rows() {
        text.push_str(table);
        let mut separator = ' ';
        for (name, column, values) in columns.iter().filter(|it| it.1.is_valid(row)) {
            let value = values.value(row);
            if TAGS.contains(&name.as_str()) {
                write!(text, ",{name}={value}")?;
                continue;
            }
            write!(text, "{}{name}=", std::mem::replace(&mut separator, ','))?;
            match column.data_type() {
                DataType::Utf8 => write!(text, "\"{value}\"")?,
                DataType::Float64 => write!(text, "{value}")?,
                _ => write!(text, "{value}i")?,
            }
        }
        writeln!(text, " {}", times.value(row))?;
    }
    Ok(text)
}

impl Phase {
    /// What `nodes` have used so far. The tables must have so many `rows`.
    async fn of(nodes: &[Arc<Node>], rows: u64) -> Result<Phase> {
        let (mut files, mut bytes, mut found) = (0, 0, 0);
        for (name, _) in Data::TABLES {
            let table = nodes[0].client().table(name).await?;
            (files, bytes, found) = (files + table.files, bytes + table.bytes, found + table.rows);
        }
        ensure!(found == rows, "the tables have {found} rows, not {rows}");
        let used = Vec::from_iter(nodes.iter().map(|node| node.usage()));
        Ok(Phase {
            cpu_seconds: used.iter().map(|it| it.cpu_seconds).sum(),
            peak_rss_bytes: used.iter().map(|it| it.peak_rss_bytes).max().unwrap_or(0),
            files,
            bytes,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} rows", self.rows)?;
        for (name, phase) in [("loading", Some(&self.loading)), ("tidying", self.tidying.as_ref())]
        {
            let Some(Phase { cpu_seconds, peak_rss_bytes, files, bytes }) = phase else { continue };
            write!(
                out,
                "\n{name}: {cpu_seconds:.1} s of CPU, {:.0} rows a CPU second; largest node {} MiB; \
                 {files} files of {:.2} bytes a row",
                self.rows as f64 / cpu_seconds,
                peak_rss_bytes >> 20,
                *bytes as f64 / self.rows as f64,
            )?;
        }
        let table_bytes = self.tidying.as_ref().unwrap_or(&self.loading).bytes as f64;
        write!(out, "\nuploaded, as a multiple of the table:")?;
        for (class, &bytes) in
            self.uploaded_bytes.iter().filter(|it| *it.1 as f64 > table_bytes / 200.0)
        {
            write!(out, " {class} {:.2}", bytes as f64 / table_bytes)?;
        }
        Ok(())
    }
}
