//! Each spelling of each question by itself, warm, on Apiary and then on DuckDB's own tables.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::corpus::Parameters;
use super::data::Density;
use super::twin::ensure_same;
use super::{Setup, Twin, explain, read_everything, twice, weed_out_refused};
use crate::bench::check::{Checked, Judge};
use crate::bench::engine::{Engine, Exchange};
use crate::bench::farm::HISTORY;
use crate::bench::questions::{Class, Query};
use crate::bench::testbed::Setting;
use crate::bench::users::Desk;
use crate::bench::writers::Present;
use crate::{Answer, Client};

/// What Apiary may take beyond DuckDB's time, for its trips to the store.
const ALLOWANCE_S: f64 = 0.25;
/// Spellings that differ by less than this are alike, whatever the factor.
const ALIKE_S: f64 = 0.1;
const WORST_SHOWN: usize = 10;

/// Times each spelling of the corpus by itself, beside DuckDB, and checks every answer
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How often each is asked, with other parameters each time. The median counts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// Then ask each twice more, with partial results kept, and count what it reads each time
    #[arg(long)]
    twice: bool,
    #[command(flatten)]
    setup: Setup,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    density: Density,
    /// The spellings that Apiary does not accept, and why.
    pub refused: BTreeMap<&'static str, String>,
    /// The spellings that it accepted and then failed on, and why.
    pub failures: BTreeMap<&'static str, String>,
    timings: Vec<Timing>,
    twice: Option<twice::Report>,
}

#[derive(Debug, Serialize)]
struct Timing {
    question: &'static str,
    spelling: &'static str,
    class: Class,
    /// By `EXPLAIN`, before it was first asked.
    reads_raw_rows: bool,
    /// Medians, in which a failure is an endless wait.
    apiary_s: f64,
    duckdb_s: f64,
    #[serde(skip)]
    queries: Vec<Query>,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let setup = &args.setup;
    let mut corpus = setup.corpus.read()?;
    let testbed = setup.start().await?;
    let refused = weed_out_refused(&testbed, &mut corpus).await?;
    let desk = |engine| Desk::new(engine, Present::begin(testbed.loaded.clone()), setup.limit);

    testbed.note("timing Apiary");
    // Each asking is timed as a first one. An older build keeps nothing, and has no word for that.
    let forgetful = setup.client(&testbed).without("partials");
    let client = if forgetful.sql("SELECT 1").await.is_ok() { forgetful } else { testbed.client() };
    let ours = desk(Engine::apiary(&client, 1));
    let mut exchanges = read_everything(&ours).await.exchanges;
    let mut rng = ChaCha8Rng::seed_from_u64(setup.testbed.question_seed());
    let (mut timings, mut failures) = (Vec::new(), BTreeMap::new());
    for entry in &corpus {
        let draw = |_| Parameters::draw(entry, testbed.data.history.start, HISTORY.end, &mut rng);
        let draws = Vec::from_iter((0..args.repeats).map(draw));
        for spelling in &entry.spellings {
            let queries = draws.iter().map(|it| spelling.query(it)).collect::<Result<Vec<_>>>()?;
            let reads_raw_rows = reads_raw_rows(&client, &queries[0]).await;
            let (apiary_s, asked) = time(&ours, &queries, setup).await;
            let errors = asked.iter().filter_map(|exchange| exchange.answer.as_ref().err());
            failures.extend(errors.map(|error| (spelling.name, format!("{error:#}"))));
            exchanges.extend(asked);
            let (question, class, spelling) = (entry.name, entry.class, spelling.name);
            let duckdb_s = f64::NAN;
            timings.push(Timing {
                question,
                spelling,
                class,
                reads_raw_rows,
                apiary_s,
                duckdb_s,
                queries,
            });
        }
    }
    let mut twice = None;
    if args.twice {
        testbed.note("asking twice");
        twice = Some(twice::ask((setup, &testbed), &corpus, &mut rng, &mut exchanges).await?);
    }
    testbed.stop_nodes();

    testbed.note("loading and timing DuckDB");
    let twin = setup.limited(Twin::with_own_tables(&testbed.data, &[]).await?).await?;
    let theirs = desk(Engine::Twin(twin.clone()));
    read_everything(&theirs).await;
    let mut judge = Answered { twin, by_sql: BTreeMap::new() };
    for timing in &mut timings {
        let (duckdb_s, asked) = time(&theirs, &timing.queries, setup).await;
        judge
            .by_sql
            .extend(asked.into_iter().filter_map(|it| Some((it.query.sql, it.answer.ok()?))));
        timing.duckdb_s = duckdb_s;
    }
    let (setting, density) = (testbed.setting.clone(), setup.density);
    let figures = Figures { setting, density, refused, failures, timings, twice };
    setup.conclude(figures, &testbed, &judge, exchanges.iter().collect()).await
}

/// Nothing is written meanwhile, so what DuckDB answered while it was timed is the truth.
struct Answered {
    twin: Arc<Twin>,
    by_sql: BTreeMap<String, Answer>,
}

impl Judge for Answered {
    fn reads(&self, query: &Query, table: &str) -> bool {
        self.twin.reads(query, table)
    }

    async fn judge(&self, query: &Query, answer: &Answer) -> Result<Result<()>> {
        match self.by_sql.get(&query.sql) {
            Some(truth) => Ok(ensure_same(query, &answer.batches, &truth.batches)),
            None => self.twin.judge(query, answer).await,
        }
    }
}

async fn time(desk: &Desk, queries: &[Query], setup: &Setup) -> (f64, Vec<Exchange>) {
    let (mut waits, mut exchanges) = (Vec::new(), Vec::new());
    for query in queries {
        let exchange =
            desk.engine.ask(query.clone(), desk.present.acknowledged(), 0, setup.limit).await;
        waits.push(if exchange.answer.is_ok() {
            exchange.wait.as_secs_f64()
        } else {
            f64::INFINITY
        });
        exchanges.push(exchange);
    }
    waits.sort_by(f64::total_cmp);
    (waits[waits.len() / 2], exchanges)
}

/// Whether the plan scans rows of a table that sensors write to, or cannot be had.
async fn reads_raw_rows(client: &Client, query: &Query) -> bool {
    let Ok(plan) = explain(client, &query.sql).await else { return true };
    let is_raw = |line: &str| {
        let is_sensors = line.starts_with("readings,") || line.starts_with("metrics,");
        is_sensors && line.contains(": raw")
    };
    plan.get("summaries").is_none_or(|ways| ways.lines().any(is_raw))
}

impl Timing {
    fn over_target(&self) -> f64 {
        self.apiary_s / (2.0 * self.duckdb_s + ALLOWANCE_S)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { setting, density, refused, failures, timings, twice } = self;
        writeln!(formatter, "the corpus, one at a time, {density:?}: {setting}")?;
        let (asked, refused, failed) = (timings.len(), refused.len(), failures.len());
        writeln!(
            formatter,
            "{asked} spellings asked, of which {failed} failed; {refused} refused"
        )?;
        for (is_raw, how) in [(false, "need no raw rows"), (true, "read raw rows")] {
            let group = timings.iter().filter(|it| it.reads_raw_rows == is_raw);
            let done =
                Vec::from_iter(group.clone().filter(|it| (it.apiary_s + it.duckdb_s).is_finite()));
            let mean = |of: fn(&Timing) -> f64| {
                (done.iter().map(|it| of(it).ln()).sum::<f64>() / done.len() as f64).exp()
            };
            writeln!(
                formatter,
                "  {} {how}; geometric means of the {} that both finished: {:.3} s, DuckDB {:.3} s",
                group.count(),
                done.len(),
                mean(|it| it.apiary_s),
                mean(|it| it.duckdb_s),
            )?;
        }

        let uneven = timings.chunk_by(|one, other| one.question == other.question).filter(|all| {
            let waits = || all.iter().map(|it| it.apiary_s);
            let (least, most) =
                (waits().fold(f64::INFINITY, f64::min), waits().fold(0.0, f64::max));
            most > (2.0 * least).max(least + ALIKE_S)
        });
        writeln!(formatter, "  {} questions have spellings over twice apart", uneven.count())?;
        let mut slow = Vec::from_iter(timings.iter().filter(|it| it.over_target() > 1.0));
        slow.sort_by(|one, other| other.over_target().total_cmp(&one.over_target()));
        writeln!(formatter, "  {} take over twice DuckDB's time and {ALLOWANCE_S} s", slow.len())?;
        for Timing { spelling, class, apiary_s, duckdb_s, .. } in slow.iter().take(WORST_SHOWN) {
            writeln!(formatter, "    {spelling} ({class}): {apiary_s:.2} s, DuckDB {duckdb_s:.2}")?;
        }
        twice.iter().try_for_each(|twice| write!(formatter, "{twice}"))
    }
}
