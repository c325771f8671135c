//! The ways in which the right answer to one query can be worked out, and what each costs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::DataType;
use serde::Serialize;
use serde_json::Value;

use super::scope::Scope;
use super::stream::serve;
use super::syntax::{self, block_of, has, in_place_of, is_column, items, large_table};
use super::totals::Kind;
use super::weights::Totalled;
use super::{Oracle, Table, weights};
use crate::Answer;
use crate::bench::farm::{HISTORY, HOUR, Millis, SECOND, scramble};
use crate::bench::mixed::data::{Piece, Series};
use crate::bench::mixed::twin::{PLAIN_TIMES, ensure_same, text_for_judge};
use crate::bench::questions::{Class, Query};
use crate::bench::testbed::Versions;

/// A look-up is given about so many rows from each end of its period, shared among its series.
const ROWS_AT_AN_END: usize = 20_000;
/// A part has about so many rows.
const ROWS_OF_A_PART: u64 = if cfg!(test) { 100_000 } else { 10_000_000 };

/// What a query is run on in place of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Method {
    /// Every row in its scope. Only this can show that an answer is wrong.
    Rows,
    /// Totals, and the rows at the ragged ends of its period.
    Totals,
    /// The first and last rows of each series in its period.
    Ends,
    /// Every row in its scope, for some sensors, devices or fields at a time. Only the order of the
    /// answer's rows across those parts goes unchecked.
    Parts,
    /// Every row of two sensors, devices or fields, which checks only their rows of the answer.
    Sample,
}

/// What is known of a query before it is run.
#[derive(Clone)]
pub(super) struct Plan {
    query: Query,
    mentions: Vec<Mention>,
    /// Its column is also one of the answer.
    sample: Option<Sample>,
    is_look_up: bool,
}

/// One mention of a large table.
#[derive(Clone)]
struct Mention {
    pointer: String,
    table: &'static Table,
    columns: Vec<&'static str>,
    scope: Scope,
    totals: Option<Totalled>,
    /// Whether DuckDB would hold all its rows at once.
    is_held: bool,
    /// The condition that the totals which it reads must meet.
    filter: String,
}

/// Some values of a series column.
#[derive(Clone)]
struct Sample {
    column: &'static str,
    values: Vec<Option<String>>,
}

impl Plan {
    pub(super) async fn new(
        oracle: &Oracle,
        query: Query,
        class: Class,
        answer: &Answer,
    ) -> Result<Plan> {
        let sql = text_for_judge(&query);
        let tree = syntax::parse(&oracle.duckdb, &sql).await?;
        let (pointers, lowercase) = (syntax::mentions(&tree, ""), sql.to_lowercase());
        let (mut mentions, mut blocks) = (Vec::new(), Vec::new());
        for pointer in &pointers {
            let part = |pointer| tree.pointer(pointer).context("a part of the query is missing");
            let (block, mention) = (part(block_of(pointer))?, part(pointer)?);
            let table = large_table(mention).context("a mention is of a large table")?;
            let scope = oracle.scope(block, mention, table).await?;
            let mut totals = None;
            if pointers.iter().filter(|it| block_of(it) == block_of(pointer)).count() == 1 {
                totals = oracle.totals_for(block, mention, table, &scope).await?;
            }
            let selects = |class| {
                ["select_list", "qualify"]
                    .iter()
                    .any(|it| has(&block[it], |it| it["class"] == class))
            };
            let mut columns = table.columns();
            columns.retain(|&it| it == "ts" || selects("STAR") || lowercase.contains(it));
            let is_held = selects("WINDOW") && items(&block["group_expressions"]).is_empty();
            mentions.push(Mention {
                pointer: pointer.clone(),
                table,
                columns,
                scope,
                totals,
                is_held,
                filter: "true".to_owned(),
            });
            blocks.push(block);
        }

        // The rows of an answer for one value of such a column should depend on no other's.
        let keeps_apart = |column: &&str| {
            let names = |list: &Value| items(list).iter().any(|it| is_column(it, &[column]));
            let mixes = |it: &Value| {
                it["type"] == "LIMIT_MODIFIER"
                    || it["subquery_type"] == "SCALAR"
                    || it["class"] == "WINDOW" && !names(&it["partitions"])
            };
            answer.batches.first().is_some_and(|it| it.column_by_name(column).is_some())
                && mentions.iter().all(|it| it.table.series.contains(column))
                && blocks.iter().all(|block| names(&block["select_list"]))
                && !has(&tree, mixes)
        };
        let column = ["sensor", "device", "field"].into_iter().find(keeps_apart);
        let sample = column.zip(mentions.first()).map(|(column, mention)| {
            // One value is from the answer, and one from the scope in case the answer lacks it.
            let answered = answer.batches.iter().map(|it| texts(it, column));
            let answered = answered.collect::<Result<Vec<_>>>()?.concat();
            let labels = texts(&oracle.labels[mention.table.name], column)?;
            let in_scope =
                Vec::from_iter(mention.scope.series.iter().map(|&at| labels[at].clone()));
            let dice = sql.bytes().fold(0, |dice, byte| scramble(dice, byte.into())) as usize;
            let pick =
                |values: Vec<Option<String>>| values.get(dice % values.len().max(1)).cloned();
            anyhow::Ok(Sample {
                column,
                values: [answered, in_scope].into_iter().flat_map(pick).collect(),
            })
        });
        let sample = sample.transpose()?.filter(|it| !it.values.is_empty());
        Ok(Plan { query, mentions, sample, is_look_up: class == Class::LookUp })
    }

    /// The methods that should give the right answer.
    pub(super) fn methods(&self) -> impl Iterator<Item = Method> {
        let has_totals = self.mentions.iter().any(|it| it.totals.is_some());
        [
            Some(Method::Rows),
            self.sample.as_ref().map(|_| Method::Parts),
            has_totals.then_some(Method::Totals),
            self.is_look_up.then_some(Method::Ends),
            self.sample.as_ref().map(|_| Method::Sample),
        ]
        .into_iter()
        .flatten()
    }

    /// About how many rows `method` reads, and how many of them DuckDB would hold at once.
    pub(super) fn cost(&self, oracle: &Oracle, method: Method) -> Result<(u64, u64)> {
        let (mut read, mut held) = (0, 0);
        for mention in &self.mentions {
            let pieces = self.pieces(oracle, mention, method)?;
            let rows: u64 = pieces.iter().map(|it| oracle.data.size(it)).sum();
            read += rows;
            held += if mention.is_held { rows } else { 0 };
            if let (Method::Totals, Some(Totalled { span, .. })) = (method, &mention.totals) {
                let hours = (span.end - span.start.max(oracle.data.history.start)) / HOUR;
                read += hours as u64 * oracle.series[mention.table.name].len() as u64;
            }
        }
        Ok((read, if method == Method::Parts { held.min(ROWS_OF_A_PART) } else { held }))
    }

    /// The inner error says how `answer` differs from what `method` gives, and the outer that it gave nothing.
    pub(super) async fn compare(
        &self,
        oracle: &Oracle,
        method: Method,
        answer: &Answer,
        limit: Duration,
    ) -> Result<Result<()>> {
        match self.sample.as_ref().filter(|_| method == Method::Parts) {
            Some(sample) => self.compare_in_parts(oracle, sample.column, answer, limit).await,
            None => self.compare_at_once(oracle, method, answer, limit).await,
        }
    }

    async fn compare_in_parts(
        &self,
        oracle: &Oracle,
        column: &'static str,
        answer: &Answer,
        limit: Duration,
    ) -> Result<Result<()>> {
        let mut values = BTreeSet::new();
        for mention in &self.mentions {
            values.extend(texts(&oracle.labels[mention.table.name], column)?);
        }
        let values = Vec::from_iter(values);
        let parts = self.cost(oracle, Method::Rows)?.0.div_ceil(ROWS_OF_A_PART).max(1) as usize;
        let (began, mut compared) = (Instant::now(), 0);
        let rows =
            |batches: &[RecordBatch]| batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        for values in values.chunks(values.len().div_ceil(parts)) {
            let sample = Sample { column, values: values.to_vec() };
            compared += rows(&sample.of(&answer.batches)?);
            let (part, left) = (
                Plan { sample: Some(sample), ..self.clone() },
                limit.saturating_sub(began.elapsed()),
            );
            if let Err(fault) = part.compare_at_once(oracle, Method::Sample, answer, left).await? {
                return Ok(Err(fault));
            }
        }
        Ok(match rows(&answer.batches) - compared {
            0 => Ok(()),
            strays => Err(anyhow!("{strays} rows have a {column} that the table lacks")),
        })
    }

    async fn compare_at_once(
        &self,
        oracle: &Oracle,
        method: Method,
        answer: &Answer,
        limit: Duration,
    ) -> Result<Result<()>> {
        let truth = self.run(oracle, method, &answer.versions, limit).await?;
        Ok(match self.sample.as_ref().filter(|_| method == Method::Sample) {
            Some(sample) => {
                ensure_same(&self.query, &sample.of(&answer.batches)?, &sample.of(&truth)?)
            }
            None => ensure_same(&self.query, &answer.batches, &truth),
        })
    }

    /// Whether `method` gives what all rows do, if the history has only a few sensors or devices.
    pub(super) async fn suits(
        &self,
        oracle: &Oracle,
        method: Method,
        versions: &Versions,
        limit: Duration,
    ) -> Result<bool> {
        let mut small = self.clone();
        for Mention { table, scope, filter, .. } in &mut small.mentions {
            let (labels, column) = (&oracle.labels[table.name], table.source);
            let mut chosen =
                Vec::from_iter(scope.series.iter().step_by(scope.series.len() / 3 + 1));
            if let Some(sample) = &self.sample {
                let is_sampled = sample.mask(labels)?;
                chosen.extend(scope.series.iter().find(|&&at| is_sampled.value(at)));
            }
            let names = texts(labels, column)?;
            let few =
                Sample { column, values: chosen.iter().map(|&&at| names[at].clone()).collect() };
            let is_kept = few.mask(labels)?;
            scope.series.retain(|&at| is_kept.value(at));
            let names = Vec::from_iter(few.values.into_iter().flatten());
            *filter = format!("{column} IN ('{}')", names.join("', '"));
        }
        let batches = small.run(oracle, Method::Rows, versions, limit).await?;
        let right = Answer { versions: versions.clone(), batches, ..Answer::default() };
        Ok(small.compare(oracle, method, &right, limit).await?.is_ok())
    }

    async fn run(
        &self,
        oracle: &Oracle,
        method: Method,
        versions: &Versions,
        limit: Duration,
    ) -> Result<Vec<RecordBatch>> {
        // A tree takes too much memory to be kept for each of a run's answers.
        let mut tree = syntax::parse(&oracle.duckdb, &text_for_judge(&self.query)).await?;
        let (mut sql, mut servers) = (String::new(), Vec::new());
        for (at, mention) in self.mentions.iter().enumerate() {
            let pieces = self.pieces(oracle, mention, method)?;
            let (port, server) = serve(&oracle.data, pieces, &mention.columns).await?;
            servers.push(server);
            let (table, columns) = (mention.table, mention.columns.join(", "));
            let version = versions.get(table.name).copied().unwrap_or_default();
            let mut rows = format!(
                "SELECT {PLAIN_TIMES} FROM generated_{at}
                 UNION ALL SELECT {columns} FROM held_{0} WHERE version <= {version}
                 UNION ALL SELECT {columns} FROM seems_large_{0}",
                table.name
            );
            if let (Method::Totals, Some(Totalled { kind, readings, span })) =
                (method, &mention.totals)
            {
                rows = format!("SELECT *, 1::DOUBLE AS weight FROM ({rows})");
                let totals = |column| {
                    oracle.totals.within(table, *kind, column, span) + " AND " + &mention.filter
                };
                for reading in readings {
                    rows += &format!(" UNION ALL BY NAME FROM {}", totals(reading));
                }
                if *kind == Kind::Hours {
                    // Each reading's totals count all rows, so the surplus is taken away again.
                    let weight = format!("weight * (1 - {}) AS weight", readings.len());
                    rows += &format!(
                        " UNION ALL BY NAME SELECT * REPLACE ({weight}) FROM {}",
                        totals("ts")
                    );
                }
                weights::apply(tree.pointer_mut(block_of(&mention.pointer)).context("no block")?);
            }
            sql += &format!(
                "-- rows generated_{at} {port}\nCREATE TEMP VIEW mention_{at} AS {rows};\n"
            );
            let node = tree.pointer_mut(&mention.pointer).context("no mention")?;
            *node = in_place_of(node, &format!("mention_{at}"));
        }
        sql += &syntax::print(&oracle.duckdb, &tree).await?;
        oracle.duckdb.answer(&sql, limit).await
    }

    /// The rows that `method` has generated for `mention`.
    fn pieces(&self, oracle: &Oracle, mention: &Mention, method: Method) -> Result<Vec<Piece>> {
        let (table, mut chosen) = (mention.table.name, mention.scope.series.clone());
        if let Some(sample) = self.sample.as_ref().filter(|_| method == Method::Sample) {
            let is_sampled = sample.mask(&oracle.labels[table])?;
            chosen.retain(|&at| is_sampled.value(at));
        }
        let (outer, each) = (mention.scope.outer(), ROWS_AT_AN_END / chosen.len().max(1));
        let pieces = chosen.into_iter().flat_map(|at| {
            let series = oracle.series[table][at];
            let left_out = match method {
                Method::Totals => mention.totals.as_ref().map(|it| it.span.clone()),
                Method::Ends => middle(oracle, &series, &mention.scope.inner, each),
                Method::Rows | Method::Parts | Method::Sample => None,
            };
            let Range { start, end } = left_out.unwrap_or(outer.end..outer.end);
            [(series, outer.start..start), (series, end..outer.end)]
        });
        Ok(pieces.filter(|(_, window)| !window.is_empty()).collect())
    }
}

/// A part of `period` before and after which `series` has at least so many `rows` in it.
fn middle(
    oracle: &Oracle,
    series: &Series,
    period: &Range<Millis>,
    rows: usize,
) -> Option<Range<Millis>> {
    let (start, end) = (period.start.max(series.begins), period.end.min(series.ends));
    let lengths = (3..).map(|power| SECOND << power).take_while(|&it| it < end - start);
    let suffices = |window| oracle.data.times(series, window, HISTORY.end).nth(rows).is_some();
    let head = lengths.clone().find(|&length| suffices(start..start + length))?;
    let tail = lengths.clone().find(|&length| suffices(end - length..end))?;
    Some(start + head..end - tail).filter(|it| !it.is_empty())
}

impl Sample {
    fn mask(&self, rows: &RecordBatch) -> Result<BooleanArray> {
        let values = texts(rows, self.column)?.into_iter();
        Ok(values.map(|it| Some(self.values.contains(&it))).collect())
    }

    fn of(&self, batches: &[RecordBatch]) -> Result<Vec<RecordBatch>> {
        batches.iter().map(|rows| Ok(filter_record_batch(rows, &self.mask(rows)?)?)).collect()
    }
}

fn texts(rows: &RecordBatch, column: &str) -> Result<Vec<Option<String>>> {
    let values = rows.column_by_name(column).with_context(|| format!("no column {column}"))?;
    let values = cast(values, &DataType::Utf8)?;
    Ok(values.as_string::<i32>().iter().map(|it| it.map(str::to_owned)).collect())
}
