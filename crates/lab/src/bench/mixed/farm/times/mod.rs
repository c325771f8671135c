//! Where the time of an act went, by what the nodes themselves recorded.
//!
//! A `job` has the times of its tasks, from `GET /v1/queries/{id}`, and the `table` sums those up. `light`
//! does the same for the other questions, from `Server-Timing`. An older build records less, and its
//! tables are thinner.

mod job;
mod light;
mod table;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use self::job::{Job, Record};
use self::light::Light;
use self::table::Table;
use super::sheds::Survey;
use crate::Client;
use crate::bench::engine::Exchange;
use crate::bench::questions::Class;
use crate::bench::users::Visit;

const ASKED_AT_ONCE: usize = 16;
const ANSWER_WITHIN: Duration = Duration::from_secs(30);

#[derive(Serialize)]
pub(super) struct Times {
    table: Option<Table>,
    /// In the order in which they were asked.
    jobs: Vec<Job>,
    /// The scans that were not answered, or whose tasks the nodes did not show.
    untraced: usize,
    light: Light,
    /// What the nodes said of each job, for the trace.
    #[serde(skip)]
    pub(super) records: String,
}

/// The name of the board that has, or had, each node's id. A board has a new id after each start.
#[derive(Default)]
pub(super) struct Roll(BTreeMap<String, String>);

impl Roll {
    /// Adds the ids that the boards have now, if their build can say.
    pub(super) async fn call(&mut self, client: &Client) {
        #[derive(Deserialize)]
        struct Listed {
            boards: Vec<Board>,
        }
        #[derive(Deserialize)]
        struct Board {
            node: String,
            name: String,
        }
        let client = client.clone().timeout(ANSWER_WITHIN).patience(ANSWER_WITHIN);
        if let Ok(Listed { boards }) = client.patiently(async |it| it.get("/v1/boards").await).await
        {
            self.0.extend(boards.into_iter().map(|it| (it.node, it.name)));
        }
    }
}

impl Times {
    /// Asks the boards of `client` about the jobs among `visits`.
    pub(super) async fn of(visits: &[Visit], client: &Client, roll: &Roll, farm: &Survey) -> Times {
        let mut queries = Vec::from_iter(
            visits.iter().flat_map(|visit| visit.exchanges.iter().map(move |it| (visit, it))),
        );
        // A query that stays on its board waits for the swarm too, but only to look for its id.
        let least_s = Some(2.0 * farm.round_trip.as_secs_f64());
        queries.retain(|(visit, it)| visit.class == Class::Scan || seconds(it, "swarm") > least_s);
        queries.sort_by_key(|(visit, _)| visit.sent);
        let client = &client.clone().timeout(ANSWER_WITHIN);
        let trace = async |&(visit, exchange): &(&Visit, &Exchange)| {
            let id = exchange.answer.as_ref().ok()?.query_id.as_ref()?;
            let said =
                client.at(visit.seat).get::<Value>(&format!("/v1/queries/{id}")).await.ok()?;
            let job = Job::of(visit, exchange, &Record::deserialize(&said).ok()?, roll, farm);
            Some(job.map(|job| (job, format!("\n# the job of {}\n{said}\n", visit.shape))))
        };
        let traces: Vec<_> =
            stream::iter(&queries).map(trace).buffered(ASKED_AT_ONCE).collect().await;
        let is_untraced = |((visit, _), trace): &(&(&Visit, _), &Option<_>)| {
            visit.class == Class::Scan && trace.is_none()
        };
        let untraced = queries.iter().zip(&traces).filter(is_untraced).count();
        let (jobs, mut records): (Vec<_>, String) = traces.into_iter().flatten().flatten().unzip();
        let speed = |name: &String| Some(farm.boards.iter().find(|it| it.name == *name)?.speed);
        let boards =
            Map::from_iter(roll.0.iter().map(|(id, it)| (id.clone(), json!((it, speed(it))))));
        records += &format!("\n# each node's board and speed\n{}\n", Value::from(boards));
        Times { table: Table::of(&jobs, farm), jobs, untraced, light: Light::of(visits), records }
    }

    /// How many times the 90% mark the last task took, in the median job and in the worst.
    pub(super) fn tail(&self) -> Option<[f64; 2]> {
        self.table.as_ref()?.tail
    }
}

impl fmt::Display for Times {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.jobs.is_empty() {
            writeln!(out, "{}", job::COLUMNS)?;
            self.jobs.iter().try_for_each(|job| writeln!(out, "{job}"))?;
        }
        if self.untraced > 0 {
            writeln!(out, "  {} scans were not answered, or show no tasks", self.untraced)?;
        }
        self.table.iter().try_for_each(|table| write!(out, "\n{table}"))?;
        write!(out, "{}", self.light)
    }
}

/// One `part` of the answer's `Server-Timing`, if it has that.
fn seconds(exchange: &Exchange, part: &str) -> Option<f64> {
    let mut parts = exchange.answer.as_ref().ok()?.timing.split(',');
    let millis = parts.find_map(|it| it.trim().strip_prefix(part)?.strip_prefix(";dur="))?;
    Some(millis.parse::<f64>().ok()? / 1e3)
}

/// `value` in a column so `wide`, which is left empty if it is not known.
fn cell(value: Option<f64>, wide: usize, decimals: usize) -> String {
    match value.filter(|it| !it.is_nan()) {
        Some(value) => format!("{value:wide$.decimals$}"),
        None => " ".repeat(wide),
    }
}
