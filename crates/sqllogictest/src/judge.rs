//! Asking one query, and finding the cause of a difference.
//!
//! Causes are found by experiment where that is possible: by asking a plain DataFusion the adapted
//! query, by asking it again with the rows in other orders, and by asking Postgres and DuckDB. Only
//! what is left is looked up among the [known causes](crate::causes).

use std::fmt;
use std::sync::Arc;

use anyhow::Result;
use apiary_lab::peers::Rows;
use apiary_lab::{Client, ClientError};
use arrow::array::RecordBatch;
use datafusion::prelude::SessionContext;
use sqllogictest::SortMode;

use crate::tables::{Reader, Table, Tables, adapted, plain_session};
use crate::{Bench, text};

pub(crate) const UNEXPLAINED: &str = "UNEXPLAINED";

/// Orders of a table's rows: as they are, backwards, and turned by a third and by two thirds.
const SHUFFLES: [fn(u64, u64) -> u64; 4] = [
    |_, place| place,
    |count, place| count - 1 - place,
    |count, place| (place + count.div_ceil(3)) % count,
    |count, place| (place + count * 2 / 3) % count,
];

pub(crate) struct Case {
    /// Its file and line.
    pub(crate) place: String,
    pub(crate) sql: String,
    pub(crate) expected: Expected,
}

pub(crate) enum Expected {
    Rows { lines: Vec<String>, is_ordered: bool },
    Success,
    Error,
}

/// What became of one query.
pub(crate) struct Finding {
    pub(crate) cause: String,
    pub(crate) report: String,
    pub(crate) was_spread: bool,
}

enum Outcome {
    Answered {
        batches: Vec<RecordBatch>,
        lines: Vec<String>,
    },
    Refused(String),
    /// A node failed in some other way than with a 4xx.
    Broke(String),
}

impl Finding {
    pub(crate) fn not_run(cause: &str) -> Finding {
        Finding { cause: cause.to_owned(), report: String::new(), was_spread: false }
    }
}

impl Expected {
    pub(crate) fn rows(lines: &[String], sort: Option<SortMode>) -> Expected {
        let is_ordered = matches!(sort, None | Some(SortMode::NoSort));
        Expected::Rows { lines: lines.iter().map(|it| text::normalised(it)).collect(), is_ordered }
    }

    fn is_met_by(&self, outcome: &Outcome) -> bool {
        match (self, outcome) {
            (Expected::Rows { lines: wanted, is_ordered }, Outcome::Answered { lines, .. }) => {
                wanted == lines || !is_ordered && sorted(wanted) == sorted(lines)
            }
            (Expected::Success, Outcome::Answered { .. })
            | (Expected::Error, Outcome::Refused(_)) => true,
            _ => false,
        }
    }
}

fn sorted(lines: &[String]) -> Vec<&String> {
    let mut lines: Vec<_> = lines.iter().collect();
    lines.sort();
    lines
}

impl Outcome {
    fn of(answer: Result<Vec<RecordBatch>>) -> Outcome {
        match answer.and_then(|batches| Ok((text::lines(&batches)?, batches))) {
            Ok((lines, batches)) => Outcome::Answered { batches, lines },
            Err(error) => Outcome::Refused(error.to_string()),
        }
    }

    async fn of_node(client: &Client, sql: &str) -> Outcome {
        loop {
            return match client.sql(sql).await {
                Ok(answer) => Outcome::of(Ok(answer.batches)),
                Err(ClientError::Refused { message, .. }) => Outcome::Refused(message),
                Err(error) if error.status() == Some(429) => {
                    tokio::time::sleep(error.retry_after()).await;
                    continue;
                }
                Err(error) => Outcome::Broke(error.to_string()),
            };
        }
    }

    fn is_same_as(&self, other: &Outcome, is_ordered: bool) -> bool {
        match other {
            Outcome::Answered { lines, .. } => {
                Expected::Rows { lines: lines.clone(), is_ordered }.is_met_by(self)
            }
            Outcome::Refused(_) => matches!(self, Outcome::Refused(_)),
            Outcome::Broke(_) => false,
        }
    }
}

impl Case {
    pub(crate) async fn judge(
        &self,
        bench: &Bench,
        original: &SessionContext,
        tables: &mut Tables,
    ) -> Result<Finding> {
        let Case { place, sql, expected } = self;
        let tables = match tables.named_by(sql, original, bench).await? {
            Ok(tables) => tables,
            Err(why) => {
                let finding = Finding::not_run("not run: its table cannot be read or copied");
                return Ok(Finding { report: format!("{place}: {why}"), ..finding });
            }
        };
        let [alone, in_swarm] =
            [Reader::OneNode, Reader::Swarm].map(|it| adapted(sql, &tables, it));
        let explain = format!("EXPLAIN {in_swarm}");
        let (local, spread, plan) = tokio::join!(
            Outcome::of_node(&bench.local, &alone),
            Outcome::of_node(&bench.spreading, &in_swarm),
            bench.spreading.sql(&explain),
        );
        let was_spread = plan.is_ok_and(|plan| plan.rows().iter().any(|row| row[0] == "stages"));

        let mut report = format!("{place}\n{sql}\n  expected: {expected}\n  one node: {local}");
        let mut cause = self.cause(bench, &tables, &local, &mut report).await?;
        if cause != UNEXPLAINED && !spread.is_same_as(&local, true) {
            report += &format!("\n  swarm: {spread}");
            match self.cause_in_swarm(bench, &tables, &local, &spread).await? {
                Some(only_there) if cause.starts_with("same") || only_there == UNEXPLAINED => {
                    cause = only_there
                }
                _ => {}
            }
        }
        Ok(Finding { cause, report, was_spread })
    }

    async fn cause(
        &self,
        bench: &Bench,
        tables: &[Arc<Table>],
        ours: &Outcome,
        report: &mut String,
    ) -> Result<String> {
        match (&self.expected, ours) {
            (Expected::Error, Outcome::Refused(_)) => return Ok("same: an error".into()),
            (expected, _) if expected.is_met_by(ours) => return Ok("same: the answer".into()),
            (Expected::Rows { lines: wanted, .. }, Outcome::Answered { lines, .. })
                if sorted(wanted) == sorted(lines) && !self.is_sorted() =>
            {
                return Ok("order: the same rows, and no ORDER BY".into());
            }
            _ => {}
        }
        let plain = self.on_plain_datafusion(tables).await?;
        *report += &format!("\n  plain DataFusion: {}", plain[0]);
        let is_ordered =
            self.is_sorted() && !matches!(self.expected, Expected::Rows { is_ordered: false, .. });
        let cause = match ours {
            Outcome::Refused(_) if ours.is_same_as(&plain[0], false) => Some(
                "set-up: plain DataFusion refuses it too, without the runner's functions, settings or data",
            ),
            _ if ours.is_same_as(&plain[0], is_ordered) => Some(
                "set-up: plain DataFusion gives our answer too, with its usual settings and the copied tables",
            ),
            Outcome::Answered { .. } => {
                match self.by_the_peers(bench, tables, ours, report).await {
                    None => depends_on_order(&plain, ours, is_ordered),
                    cause => cause,
                }
            }
            Outcome::Refused(_) | Outcome::Broke(_) => None,
        };
        Ok(cause
            .or_else(|| bench.causes.of(&self.sql, &ours.to_string()))
            .unwrap_or(UNEXPLAINED)
            .into())
    }

    /// `None` if the swarm's answer differs from one node's only as it is free to.
    async fn cause_in_swarm(
        &self,
        bench: &Bench,
        tables: &[Arc<Table>],
        local: &Outcome,
        spread: &Outcome,
    ) -> Result<Option<String>> {
        let is_ordered = self.is_sorted();
        if spread.is_same_as(local, is_ordered) || self.expected.is_met_by(spread) {
            return Ok(None);
        }
        let cause = match (local, spread) {
            (Outcome::Answered { .. }, Outcome::Answered { .. }) => {
                depends_on_order(&self.on_plain_datafusion(tables).await?, spread, is_ordered)
            }
            _ => None,
        };
        let cause = cause.or_else(|| bench.causes.of(&self.sql, &format!("swarm {spread}")));
        Ok(Some(cause.unwrap_or(UNEXPLAINED).into()))
    }

    /// Whether it has an `ORDER BY` outside all brackets.
    fn is_sorted(&self) -> bool {
        let mut depth = 0;
        let outermost = self.sql.chars().filter(|letter| {
            depth += i32::from(*letter == '(') - i32::from(*letter == ')');
            depth == 0
        });
        text::normalised(&outermost.collect::<String>().to_lowercase()).contains("order by")
    }

    /// The outcome for each of the [`SHUFFLES`].
    async fn on_plain_datafusion(&self, tables: &[Arc<Table>]) -> Result<Vec<Outcome>> {
        let (sql, mut outcomes) = (adapted(&self.sql, tables, Reader::OneNode), Vec::new());
        for shuffle in SHUFFLES {
            outcomes.push(Outcome::of(text::run(&plain_session(tables, shuffle)?, &sql).await));
        }
        Ok(outcomes)
    }

    async fn by_the_peers(
        &self,
        bench: &Bench,
        tables: &[Arc<Table>],
        ours: &Outcome,
        report: &mut String,
    ) -> Option<&'static str> {
        let Outcome::Answered { batches, .. } = ours else { return None };
        let ours = Rows::of(batches, self.is_sorted()).ok()?;
        for table in tables {
            table.load_into_peers(bench).await.ok()?;
        }
        let sql = adapted(&self.sql, tables, Reader::Peers);
        let opinions = bench.peers.ask(&sql, self.is_sorted()).await;
        let mut agrees = |peer: &str, opinion: &Result<Rows>| {
            let said = opinion.as_ref().map_or_else(ToString::to_string, ToString::to_string);
            *report += &format!("\n  {peer}: {:.300}", said.replace('\n', " "));
            opinion.as_ref().is_ok_and(|theirs| ours.ensure_same_as(theirs).is_ok())
        };
        match (agrees("Postgres", &opinions.postgres), agrees("DuckDB", &opinions.duckdb)) {
            (true, true) => Some("deliberate: the answer of both Postgres and DuckDB"),
            (true, false) => Some("deliberate: the answer of Postgres"),
            (false, true) => Some("deliberate: the answer of DuckDB"),
            (false, false) => None,
        }
    }
}

/// Ours must still have as many rows as one of the `plain` answers.
fn depends_on_order(plain: &[Outcome], ours: &Outcome, is_ordered: bool) -> Option<&'static str> {
    let count = |outcome: &Outcome| match outcome {
        Outcome::Answered { lines, .. } => Some(lines.len()),
        _ => None,
    };
    let varies = plain.iter().any(|it| !it.is_same_as(&plain[0], is_ordered));
    (varies && plain.iter().any(|it| count(it) == count(ours))).then_some(
        "order: plain DataFusion's answer changes with the order of the rows, or by chance",
    )
}

fn first_few(formatter: &mut fmt::Formatter<'_>, lines: &[String]) -> fmt::Result {
    write!(formatter, "{} rows: {:.400}", lines.len(), lines.join(" | "))
}

impl fmt::Display for Expected {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Expected::Rows { lines, .. } => first_few(formatter, lines),
            Expected::Success => write!(formatter, "success"),
            Expected::Error => write!(formatter, "an error"),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::Answered { lines, .. } => first_few(formatter, lines),
            Outcome::Refused(why) => write!(formatter, "refused: {:.400}", why.replace('\n', " ")),
            Outcome::Broke(how) => write!(formatter, "{how:.400}"),
        }
    }
}
