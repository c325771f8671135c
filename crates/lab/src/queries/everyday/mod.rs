//! Everyday SQL about a farm's readings, put to the nodes, to Postgres and to DuckDB in one text.
//!
//! Nothing is translated, so nothing can be explained away: where the two peers agree, the nodes
//! must give that answer or refuse. Where they do not, the nodes must still agree with each other.

mod expressions;
mod farm;
mod statements;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use self::farm::Farm;
use super::dialect::Query;
use super::nodes::{Nodes, Replies};
use super::tally::{Tally, Verdict};
use crate::RigConfig;
use crate::peers::{Opinions, Peers, Rows};

/// The peers must agree to nine digits, and the nodes to six. With no margin between the two, a
/// formula that loses digits would now and then have the peers agree by chance, and us not.
const TOLERANCE: f64 = 1e-6;

/// The type names and the three functions that one peer has and the other lacks. Each is given the
/// meaning that it has in the other. But a day that has two midnights starts at the first in Apiary and
/// at the second in DuckDB, after some of its rows, so there Postgres is made to disagree with DuckDB.
const POSTGRES_SETUP: &str = "
    CREATE DOMAIN double AS DOUBLE PRECISION;
    CREATE FUNCTION time_bucket(width INTERVAL, t TIMESTAMPTZ) RETURNS TIMESTAMPTZ
        RETURN date_bin(width, t, TIMESTAMPTZ '2000-01-03');
    CREATE FUNCTION first_instant(clock TIMESTAMP, zone TEXT) RETURNS TIMESTAMPTZ
        RETURN CASE WHEN (clock AT TIME ZONE zone - INTERVAL '1 hour') AT TIME ZONE zone = clock
            THEN clock AT TIME ZONE zone - INTERVAL '1 hour' ELSE clock AT TIME ZONE zone END;
    CREATE FUNCTION time_bucket(width INTERVAL, t TIMESTAMPTZ, zone TEXT) RETURNS TIMESTAMPTZ
        RETURN first_instant(date_bin(width, t AT TIME ZONE zone, TIMESTAMP '2000-01-03'), zone)";
const DUCKDB_SETUP: &str = "
    CREATE MACRO date_bin(width, t, origin) AS time_bucket(width, t, origin);
    CREATE MACRO to_char(t, pattern) AS strftime(t,
        replace(replace(replace(replace(replace(replace(replace(pattern, 'YYYY', '%Y'), 'HH24', '%H'),
            'MM', '%m'), 'MI', '%M'), 'DD', '%d'), 'SS', '%S'), 'Dy', '%a'))";

/// The size of a trial of everyday SQL.
#[derive(Clone, Debug, clap::Args)]
pub struct Everyday {
    /// How many random farms to put everyday SQL to, numbered from `--seed`
    #[arg(long, default_value_t = 4)]
    pub farms: u64,
    /// How many queries to put to each
    #[arg(long, default_value_t = 1_000)]
    pub farm_queries: u64,
    /// One in this many of those is also handed to the swarm
    #[arg(long, default_value_t = 5)]
    pub spread_every: u64,
    /// How many of them are under way at once
    #[arg(long, default_value_t = 8)]
    pub at_once: usize,
    /// Ask this in their place, and print every answer; may be repeated. For cutting a finding down
    #[arg(long, value_name = "SQL")]
    pub ask: Vec<String>,
}

/// Loads one random farm after another, and questions it.
pub async fn run(config: RigConfig, size: &Everyday) -> Result<Tally> {
    let seeds = config.seed..config.seed + size.farms;
    let (nodes, peers) = tokio::try_join!(Nodes::start(config, false), Peers::start())?;
    peers.postgres.ask(POSTGRES_SETUP).await?;
    peers.duckdb.batch(DUCKDB_SETUP).await?;
    let trial = Trial { nodes, peers, size, tally: Mutex::default() };
    // The next farm is loaded meanwhile, since most of that is waiting for upkeep.
    let farms = stream::iter(seeds).map(|seed| trial.visit(Farm::new(seed)));
    let outcomes: Vec<_> = farms.buffer_unordered(2).collect().await;
    outcomes.into_iter().collect::<Result<()>>().with_context(|| trial.nodes.rig.logs())?;
    Ok(trial.nodes.conclude(trial.tally.into_inner()))
}

struct Trial<'a> {
    nodes: Nodes,
    peers: Peers,
    size: &'a Everyday,
    tally: Mutex<Tally>,
}

impl Trial<'_> {
    async fn visit(&self, farm: Farm) -> Result<()> {
        self.load(&farm).await?;
        let farm = &farm;
        for sql in &self.size.ask {
            self.hear("asked", &Query::unordered(sql), true).await;
        }
        let queries = if self.size.ask.is_empty() { self.size.farm_queries } else { 0 };
        let hear = async |number: u64| {
            let name = format!("farm {}, query {number}", farm.seed);
            let query = statements::query(farm, farm.seed << 32 | number);
            self.hear(&name, &query, number.is_multiple_of(self.size.spread_every)).await;
        };
        stream::iter(0..queries).for_each_concurrent(self.size.at_once.div_ceil(2), hear).await;
        self.peers
            .execute(&format!("DROP TABLE {}; DROP TABLE {}", farm.readings, farm.events))
            .await
    }

    async fn load(&self, farm: &Farm) -> Result<()> {
        let Trial { nodes, peers, .. } = self;
        for (statement, options) in farm.create() {
            // A column of Apiary's holds instants, which the peers call `TIMESTAMPTZ`.
            peers.execute(&statement.replace("TIMESTAMP", "TIMESTAMPTZ")).await?;
            nodes.ordinary.sql_patiently(&format!("{statement} {options}")).await?;
        }
        let events = farm.insert_events();
        peers.execute(&events).await?;
        nodes.ordinary.sql_patiently(&events).await?;

        let [history, late] = farm.rows();
        for (query, batches) in [(history, Nodes::BATCHES_PER_LOAD), (late, 1)] {
            let rows = peers.duckdb.batch(&query).await.with_context(|| query.clone())?;
            let table = &farm.readings;
            tokio::try_join!(peers.load(table, &rows), nodes.write(table, &rows, batches))?;
            // The late rows stay in a file of their own, too small for summaries.
            if batches > 1 {
                nodes.until_tidy(table).await?;
            }
        }
        let index = format!("CREATE INDEX ON {} (ts)", farm.readings);
        peers.postgres.ask(&index).await.map(drop)
    }

    async fn hear(&self, name: &str, query: &Query, should_spread: bool) {
        let (opinions, replies) = tokio::join!(
            self.peers.ask(&query.sql, query.is_ordered),
            self.nodes.ask(query, should_spread)
        );
        if !self.size.ask.is_empty() {
            print_all(query, &opinions, &replies);
        }
        let verdict = judge(&opinions, &replies);
        self.tally.lock().record(name, &query.sql, &replies, verdict);
    }
}

fn judge(opinions: &Opinions, replies: &Replies) -> Verdict {
    if let Some(refusal) = replies.refusal() {
        return Verdict::Refused(refusal.to_owned());
    }
    let verdict = match (opinions.agreed(), &opinions.postgres, &opinions.duckdb) {
        (Some(truth), ..) => return replies.held_to(truth, TOLERANCE, Verdict::AsBothPeers),
        (_, Err(refusal), _) => Verdict::Undecided(format!("Postgres: {refusal}")),
        (_, _, Err(refusal)) => Verdict::Undecided(format!("DuckDB: {refusal}")),
        _ => Verdict::Undecided("the peers disagree".to_owned()),
    };
    replies.held_to_each_other(TOLERANCE, verdict)
}

fn print_all(query: &Query, opinions: &Opinions, replies: &Replies) {
    let show = |who: &str, answer: Result<&Rows, String>| match answer {
        Ok(rows) => println!("  {who}: {rows}"),
        Err(error) => println!("  {who}: {error}"),
    };
    println!("{}\n  {}", query.sql, replies.note);
    show("Postgres", opinions.postgres.as_ref().map_err(ToString::to_string));
    show("DuckDB", opinions.duckdb.as_ref().map_err(ToString::to_string));
    for (way, reply) in &replies.ways {
        show(way, reply.as_ref().map_err(ToString::to_string));
    }
}
