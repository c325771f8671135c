//! Holds the oracle to the [`Twin`], which has a copy of every row and runs each query unchanged.

use std::path::{Path, PathBuf};

use futures::{StreamExt, TryStreamExt};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::plan::{Method, Plan};
use super::*;
use crate::Answer;
use crate::bench::engine::Exchange;
use crate::bench::farm::{DAY, HISTORY, HOUR, MINUTE, Millis, SECOND};
use crate::bench::mixed::Twin;
use crate::bench::mixed::corpus::{self, Parameters};
use crate::bench::sql_server::PATIENCE;
use crate::bench::writers::Write;

const THREADS: usize = 4;
const BOARDS: usize = 6;
const NOW: Millis = HISTORY.end + 3 * SECOND;

/// A history, with a second of live rows in each of versions 7 and 8.
struct Run {
    scratch: TempDir,
    data: Arc<Data>,
    totals: Totals,
    twin: Twin,
}

impl Run {
    async fn new(rows: u64, span: Millis) -> Result<Run> {
        let scratch = TempDir::new()?;
        let data = Arc::new(Data::new(1, rows, span, scratch.path())?);
        let writes = Vec::from_iter((0..2 * BOARDS).map(|at| {
            let (board, second) = (at % BOARDS, at / BOARDS);
            let since = HISTORY.end + second as Millis * SECOND;
            let (table, rows) = data.flush(board, BOARDS, since..since + SECOND);
            let outcome = Ok(Acknowledged { version: 7 + second as u64, rows });
            let (sent, wait, setbacks) = (since + SECOND, Duration::ZERO, Vec::new());
            Write { board, table, since, sent, wait, body_bytes: 0, setbacks, outcome }
        }));
        Transcript::create(&writes_in(scratch.path()), 0)?.writes(BOARDS, &writes)?;
        let totals = Totals::make(&data, scratch.path(), THREADS).await?;
        let twin = Twin::with_own_tables(&data, &writes).await?;
        duckdb::limit(&twin.duckdb, THREADS, ByteSize::gib(4)).await?;
        Ok(Run { scratch, data, totals, twin })
    }

    /// An answer that names version 7, and comes of what `rows` selects from each `{table}`.
    async fn answer(&self, query: &Query, rows: &str) -> Result<Answer> {
        let rows_of =
            |table: &str| format!("({})", rows.replace("{table}", &format!("own.{table}")));
        Ok(Answer {
            versions: at(7),
            batches: self.twin.ask_of(query, rows_of).await?,
            ..Answer::default()
        })
    }

    /// The verdict on such answers, to queries that were sent once `acknowledged` had been.
    async fn verdict(
        &self,
        cases: &[(&str, &str, &str, u64)],
        most_bytes: usize,
    ) -> Result<Verdict> {
        let paths = [writes_in(self.scratch.path()), self.scratch.path().join("answers")];
        let transcript = Transcript::create(&paths[1], most_bytes)?;
        for &(spelling, sql, rows, acknowledged) in cases {
            let query = Query::plain(sql.to_owned());
            let (answer, acknowledged) = (Ok(self.answer(&query, rows).await?), at(acknowledged));
            let (wait, setbacks) = (Duration::ZERO, Vec::new());
            let exchange = Exchange { engine: "test", query, acknowledged, wait, setbacks, answer };
            transcript.answer(spelling, Class::Routine, &exchange)?;
        }
        let (time, overtime, memory) = (PATIENCE, PATIENCE, ByteSize::gib(4));
        let budget = Budget { time, overtime, memory, share: 0, shares: 1 };
        check(&self.data, self.totals.clone(), &paths, THREADS, &budget).await
    }

    /// Tries every method on so many `spellings` of each question, and counts the answers that each
    /// agreed with.
    async fn try_corpus(&self, spellings: usize) -> Result<BTreeMap<(Class, Method), usize>> {
        let (flushes, _) = transcript::read(&[writes_in(self.scratch.path())])?;
        let oracle = &Oracle::new(&self.data, self.totals.clone(), &flushes).await?;
        duckdb::limit(&oracle.duckdb, THREADS, ByteSize::gib(4)).await?;
        let files = [
            include_str!("../../../../corpus/tuning.sql"),
            include_str!("../../../../corpus/farm.sql"),
            include_str!("../../../../corpus/probes.sql"),
        ];
        let (mut rng, mut queries) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
        for entry in corpus::parse(files.concat().leak())? {
            let since = self.data.history.start + 7 * HOUR + 13 * MINUTE + 5 * SECOND;
            for spelling in entry.spellings.iter().take(spellings) {
                let query = spelling.query(&Parameters::draw(&entry, since, NOW, &mut rng))?;
                queries.push((spelling.name, entry.class, query));
            }
        }
        let tries = futures::stream::iter(queries).map(|(name, class, query)| async move {
            let right = self.answer(&query, RIGHT).await?;
            let plan = Plan::new(oracle, query.clone(), class, &right).await.context(name)?;
            let mut outcomes = Vec::new();
            for method in plan.methods() {
                let outcome = plan.compare(oracle, method, &right, PATIENCE).await.flatten();
                outcomes.push(
                    outcome
                        .map(|()| (class, method))
                        .map_err(|it| format!("{name}, {method:?}: {it:#}")),
                );
            }
            anyhow::Ok(outcomes)
        });
        let (mut agreed, mut differences) = (BTreeMap::new(), Vec::new());
        for outcome in tries.buffer_unordered(THREADS).try_concat().await? {
            match outcome {
                Ok(how) => *agreed.entry(how).or_default() += 1,
                Err(difference) => differences.push(difference),
            }
        }
        println!("{agreed:?}");
        assert!(differences.is_empty(), "{}", differences.join("\n"));
        Ok(agreed)
    }
}

const RIGHT: &str = "FROM {table} WHERE version <= 7";

fn writes_in(directory: &Path) -> PathBuf {
    directory.join("writes")
}

fn at(version: u64) -> Versions {
    TABLES.iter().map(|table| (table.name.to_owned(), version)).collect()
}

fn assert_each_class_has_its_cheaper_method(agreed: &BTreeMap<(Class, Method), usize>) {
    assert!(agreed[&(Class::LookUp, Method::Ends)] >= 30);
    assert!(agreed[&(Class::Routine, Method::Totals)] >= 30);
    assert!(agreed[&(Class::Value, Method::Totals)] >= 20);
    assert!(agreed[&(Class::Scan, Method::Sample)] >= 10);
    assert!(agreed[&(Class::Scan, Method::Parts)] >= 10);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_method_gives_the_answers_of_a_full_copy() -> Result<()> {
    assert_each_class_has_its_cheaper_method(
        &Run::new(200_000, 2 * DAY).await?.try_corpus(1).await?,
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes minutes"]
async fn every_method_gives_the_answers_of_a_larger_copy_in_every_spelling() -> Result<()> {
    let run = Run::new(12_000_000, 9 * DAY).await?;
    assert_each_class_has_its_cheaper_method(&run.try_corpus(usize::MAX).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_row_lost_or_doubled_or_another_version_makes_an_answer_wrong() -> Result<()> {
    let run = Run::new(1_500_000, 5 * HOUR).await?;
    let counts =
        "SELECT sensor, date_trunc('day', ts), count(*), sum(rssi) FROM readings GROUP BY 1, 2";
    let doubled = format!("{RIGHT} UNION ALL FROM {{table}} WHERE rowid = 1000");
    let cases = [
        ("audit", counts, RIGHT, 7),
        ("lost", counts, &format!("{RIGHT} AND rowid <> 1000"), 7),
        ("doubled", counts, &doubled, 7),
        ("earlier", counts, "FROM {table} WHERE version < 7", 7),
        ("later", counts, "FROM {table}", 7),
        ("stale", counts, RIGHT, 8),
    ];
    let verdict = run.verdict(&cases, usize::MAX).await?;
    let wrong = Vec::from_iter(verdict.wrong.iter().map(|it| &it.spelling));
    assert_eq!(wrong, ["lost", "doubled", "earlier", "later", "stale"], "{verdict}");
    assert_eq!(verdict.classes[AUDIT].right, BTreeMap::from([(Method::Totals, 1)]));
    assert!(verdict.ensure_right().is_err());

    // A sample cannot give an answer whose rows depend on each other, and totals can.
    let (flushes, _) = transcript::read(&[writes_in(run.scratch.path())])?;
    let oracle = Oracle::new(&run.data, run.totals.clone(), &flushes).await?;
    let shares = "WITH c AS (SELECT sensor, count(*) AS n FROM readings GROUP BY 1) \
                  SELECT sensor, total - n FROM c, (SELECT sum(n) AS total FROM c)";
    let shares = Query::plain(shares.to_owned());
    let plan =
        Plan::new(&oracle, shares.clone(), Class::Routine, &run.answer(&shares, RIGHT).await?)
            .await?;
    assert!(plan.suits(&oracle, Method::Totals, &at(7), PATIENCE).await?);
    assert!(!plan.suits(&oracle, Method::Sample, &at(7), PATIENCE).await?);

    // Parts see one row lost, whichever sensor's it is.
    let query = Query::plain(counts.to_owned());
    let plan =
        Plan::new(&oracle, query.clone(), Class::Scan, &run.answer(&query, RIGHT).await?).await?;
    for (_, _, rows, _) in &cases[..3] {
        let answer = run.answer(&query, rows).await?;
        let finding = plan.compare(&oracle, Method::Parts, &answer, PATIENCE).await?;
        assert_eq!(finding.is_ok(), *rows == RIGHT, "{finding:?}");
    }

    // The second answer's rows are not kept, and an audit that was not checked is no audit.
    let verdict = run.verdict(&[cases[0], cases[0]], 1).await?;
    assert!(verdict.wrong.is_empty() && verdict.ensure_right().is_err(), "{verdict}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_by_value_are_not_used_for_a_counter_that_they_leave_out() -> Result<()> {
    let run = Run::new(8_000_000, 3 * HOUR).await?;
    let oracle = Oracle::new(&run.data, run.totals.clone(), &[]).await?;
    for (metric, has_totals) in [("uptime_s", false), ("cpu_pct", true)] {
        let query = Query::plain(format!(
            "SELECT device, count(DISTINCT value) FROM metrics WHERE metric = '{metric}' GROUP BY 1"
        ));
        let right = run.answer(&query, "FROM {table} WHERE version = 0").await?;
        let plan = Plan::new(&oracle, query, Class::Value, &right).await?;
        assert_eq!(plan.methods().any(|it| it == Method::Totals), has_totals, "{metric}");
        for method in plan.methods() {
            plan.compare(&oracle, method, &right, PATIENCE).await??;
        }
    }
    Ok(())
}
