//! Harms each kind of object in each way, in a copy of the fixture, under a node that has read it
//! and before one that has not. Then it repairs the copy.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use apiary_lab::peers::ask_by_postgres;
use apiary_lab::rig::Node;
use apiary_lab::{Client, ClientError, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use reqwest::Method;
use tokio::time::{sleep, timeout};

use crate::fixture::{
    BY_COPY, BY_PARTIALS, BY_SUMMARIES, Fixture, IN_DOUBT, JOB, JOB_ID, STATEMENT, TRANSACTION,
    TRANSACTION_ROWS, keys_like,
};
use crate::kinds::{Choice, KINDS, Kind, Verdict};
use crate::repair::{self, Loss};
use crate::{PATIENCE, node_config, rig_config, row};

const CASES_AT_ONCE: usize = 12;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Harm {
    /// Flips a bit this far through the object.
    Flip(f64),
    Empty,
    Delete,
}

const HARMS: [Harm; 5] =
    [Harm::Flip(0.03), Harm::Flip(0.5), Harm::Flip(0.97), Harm::Empty, Harm::Delete];

/// In a Parquet file this hits a magic number that no reader needs, so it need not be noticed.
const FIRST_BYTE: Harm = Harm::Flip(0.0);

impl Harm {
    async fn apply(self, rig: &Rig, key: &str) -> Result<()> {
        let (bucket, path) = (rig.bucket(), key.into());
        let mut bytes = bucket.get(&path).await?.bytes().await?.to_vec();
        match self {
            Harm::Flip(part) => {
                let at = (bytes.len() as f64 * part) as usize;
                bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
            }
            Harm::Empty => bytes.clear(),
            Harm::Delete => return Ok(bucket.delete(&path).await?),
        }
        bucket.put(&path, bytes.into()).await?;
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn damage_to_any_object_costs_time_or_is_an_error_that_names_it() {
    let original = tempfile::tempdir().unwrap();
    let (fixture, original) = (&Fixture::build(original.path()).await, original.path());
    let (harmless, others): (Vec<_>, Vec<_>) =
        KINDS.iter().copied().partition(|kind| kind.verdict == Verdict::CostsOnlyTime);
    let groups: Vec<_> = others.into_iter().map(|kind| vec![kind]).chain([harmless]).collect();
    let cases = groups.iter().flat_map(|kinds| HARMS.map(|harm| (kinds, harm)));
    let files = groups.iter().filter(|kinds| {
        kinds.iter().any(|it| it.pattern.ends_with(".parquet") || it.pattern.contains("/data/"))
    });
    let runs =
        cases.chain(files.map(|kinds| (kinds, FIRST_BYTE))).map(|(kinds, harm)| async move {
            let outcome = run_case(fixture, original, kinds, harm).await;
            let patterns: Vec<_> = kinds.iter().map(|kind| (kind.pattern, kind.choice)).collect();
            outcome.err().map(|error| format!("{harm:?} on {patterns:?}: {error:#}"))
        });
    let outcomes: Vec<_> = stream::iter(runs).buffer_unordered(CASES_AT_ONCE).collect().await;
    let failures: Vec<_> = outcomes.into_iter().flatten().collect();
    assert!(failures.is_empty(), "{} cases failed:\n{}", failures.len(), failures.join("\n"));
}

async fn run_case(fixture: &Fixture, original: &Path, kinds: &[Kind], harm: Harm) -> Result<()> {
    let rig =
        Rig::start(RigConfig { store_from: Some(original.to_owned()), ..rig_config() }).await?;
    let mut keys = Vec::new();
    for kind in kinds {
        keys.extend(choose(&rig, kind).await?);
    }
    let mut session = Session::new(fixture, Vec::new());
    // A slow start must not let the warm node fence the dead one before the harm is done. It would
    // commit that node's commit request, and hold the sound keys in memory from then on.
    let fencing = rig.proxy().trap(Match::any().verb(Verb::Put).key("lanes/*"), Stage::BeforeStore);
    let warm = rig.add_node(idle_node()).await?.client();
    session.read(&warm).await.context("before the damage")?;

    for key in &keys {
        harm.apply(&rig, key).await.with_context(|| format!("cannot harm {key}"))?;
    }
    drop(fencing);
    let verdict = kinds[0].verdict;
    if matches!(verdict, Verdict::IsAnError | Verdict::IsAnErrorUnlessLost) {
        session.may_blame.clone_from(&keys);
        if harm != FIRST_BYTE
            && (harm != Harm::Delete || !repair::leaves_no_trace_if_lost(&keys[0]))
        {
            repair::check_names(&rig, &keys).await?;
        }
    }
    let must_fail = verdict == Verdict::IsAnError
        || (verdict == Verdict::IsAnErrorUnlessLost && harm != Harm::Delete);
    // The head hint has a copy of the floor. A cold node that read it to fence the dead one, before
    // its first query, would rightly never need the damaged entry.
    let head_hint = Match::any().verb(Verb::Get).key("hints/t/outline");
    let head_hint = (must_fail && keys[0].starts_with("floors/t/"))
        .then(|| rig.proxy().trap(head_hint, Stage::BeforeStore));
    let is_page = keys[0].ends_with(".replies");
    let cold = rig.launch_node(NodeConfig { postgres: is_page, ..idle_node() })?;
    let started = cold.ready().await;
    if started.is_ok() && head_hint.is_some() {
        session.read_rows(&cold.client()).await.context("on the cold node")?;
    }
    drop(head_hint);
    match started {
        Ok(()) => session.work(&cold.client()).await.context("on the cold node")?,
        Err(refusal) => session.blame(&refusal.to_string())?,
    }
    if is_page {
        session.resend_transaction(&cold).await.context("on the cold node")?;
    }
    ensure!(
        session.has_blamed || !must_fail || harm == FIRST_BYTE,
        "the cold node noticed nothing"
    );
    session.work(&warm).await.context("on the warm node")?;

    // A version that was written into the hole would fork the ledger.
    for key in keys.iter().filter(|key| harm == Harm::Delete && key.ends_with(".json")) {
        ensure!(keys_like(&rig, key).await.is_empty(), "{key} was written again");
    }

    // One flipped bit can always be put back. A statement's slot or page that is gone for good cannot,
    // and nothing tells a repair that an output is lost, so those ids may go on failing.
    let destroyed = if matches!(harm, Harm::Flip(_)) { &[] } else { &keys[..] };
    let loss = repair::repair(&rig, fixture, destroyed).await?;
    session.may_blame.retain(|key| {
        harm == Harm::Empty && key.starts_with("statements/")
            || harm == Harm::Delete && (is_page || key.contains("/out/"))
    });
    if is_page {
        session.resend_transaction(&cold).await.context("after the repair")?;
    }
    session.work_after(&warm, &loss).await.context("on the warm node, after the repair")?;
    let newcomer = rig.add_node(idle_node()).await?.client();
    session.read_rows(&newcomer).await.context("on a new node, after the repair")
}

fn idle_node() -> NodeConfig {
    node_config().args(["--no-upkeep", "--keep-partials", "always"])
}

/// The keys of `kind` that are to be harmed.
async fn choose(rig: &Rig, kind: &Kind) -> Result<Vec<String>> {
    let mut keys = keys_like(rig, kind.pattern).await;
    match kind.choice {
        Choice::All => {}
        Choice::First => keys.truncate(1),
        Choice::Last => keys = Vec::from_iter(keys.pop()),
        Choice::NearlyLast => keys = Vec::from_iter(keys.into_iter().nth_back(2)),
        Choice::Planted(text) => {
            let end = keys_like(rig, "jobs/*/end").await.pop().context("there is no job")?;
            let (run, _) = end.rsplit_once('/').context("a key has folders")?;
            let job = if kind.documented.contains("NONCE") { run } else { &run[..run.len() - 17] };
            keys = vec![kind.pattern.replace("{job}", job)];
            rig.bucket().put(&keys[0].as_str().into(), text.into()).await?;
        }
    }
    ensure!(!keys.is_empty(), "the fixture has nothing like {}", kind.pattern);
    Ok(keys)
}

/// A client that knows the truth, and checks every reply against it.
struct Session<'a> {
    fixture: &'a Fixture,
    /// The keys that an error may name.
    may_blame: Vec<String>,
    has_blamed: bool,
    /// The rows that `t` must have, and those that it may have besides.
    rows: BTreeSet<u64>,
    in_doubt: BTreeSet<u64>,
    next_row: u64,
}

impl<'a> Session<'a> {
    fn new(fixture: &'a Fixture, may_blame: Vec<String>) -> Session<'a> {
        let (rows, in_doubt) = (fixture.acks.keys().copied().collect(), [IN_DOUBT].into());
        Session { fixture, may_blame, has_blamed: false, rows, in_doubt, next_row: 1_000 }
    }

    /// Makes requests that between them need every kind of object.
    async fn work(&mut self, client: &Client) -> Result<()> {
        self.read(client).await?;
        let resends = self
            .fixture
            .acks
            .keys()
            .map(|&n| async move { insist(async || client.write("t", &row(n)).await).await });
        let replies = futures::future::join_all(resends).await;
        for ((n, first), reply) in self.fixture.acks.iter().zip(replies) {
            let again = self.judge(reply)?;
            ensure!(again.is_none_or(|it| it == *first), "row {n} got {first:?}, then {again:?}");
        }

        let n = self.next_row;
        self.next_row += 1;
        match self.judge(insist(async || client.write("t", &row(n)).await).await)? {
            Some(_) => self.rows.insert(n),
            None => self.in_doubt.insert(n),
        };
        self.judge(insist(async || client.sql_with_id(STATEMENT, STATEMENT).await).await)?;
        let create = format!("CREATE TABLE new_{n} (n BIGINT)");
        self.judge(insist(async || client.sql_with_id(&create, &create).await).await)?;
        self.read_rows(client).await
    }

    /// It is told its first reply or the damage, and adds no row either way.
    async fn resend_transaction(&mut self, node: &Node) -> Result<()> {
        let address = node.postgres_address().context("the node serves no Postgres clients")?;
        match ask_by_postgres(address, TRANSACTION).await {
            Ok(reply) => ensure!(reply.num_rows() == TRANSACTION_ROWS, "the reply is cut"),
            Err(error) => self.blame(&error.to_string())?,
        }
        let count = "SELECT count(*) FROM copied WHERE sensor = 100";
        self.expect(&node.client(), count, None, &[TRANSACTION_ROWS.to_string()]).await
    }

    /// The table has lost exactly what the repair said, and takes every kind of request again.
    async fn work_after(&mut self, client: &Client, loss: &Loss) -> Result<()> {
        self.rows.retain(|n| !loss.rows.contains(n));
        self.read_rows(client).await?;
        let mut sent = &self.rows | &self.in_doubt;
        sent.extend(loss.rows.iter().chain([&self.next_row]));
        let resends =
            sent.into_iter().map(|n| insist(async move || client.write("t", &row(n)).await));
        futures::future::try_join_all(resends).await?;
        self.rows.extend(loss.rows.iter().filter(|_| loss.can_be_resent));
        self.rows.extend(std::mem::take(&mut self.in_doubt).into_iter().chain([self.next_row]));
        self.judge(insist(async || client.sql_with_id(STATEMENT, STATEMENT).await).await)?;
        insist(async || client.sql_with_id("CREATE TABLE mended (n BIGINT)", "mended").await)
            .await?;
        let answers = &self.fixture.answers;
        self.expect(client, BY_SUMMARIES, None, &answers[BY_SUMMARIES]).await?;
        self.expect(client, BY_PARTIALS, None, &answers[BY_PARTIALS]).await?;
        self.expect(client, JOB, Some(JOB_ID), &answers[JOB]).await?;
        self.read_rows(client).await
    }

    async fn read(&mut self, client: &Client) -> Result<()> {
        self.read_rows(client).await?;
        let Fixture { acks, answers } = self.fixture;
        let past = format!("SELECT max(n) FROM t VERSION AS OF {}", acks[&0].version);
        self.expect(client, &past, None, &["0".into()]).await?;
        let tables = "SELECT table_name FROM information_schema.tables \
                      WHERE table_name IN ('readings', 't') ORDER BY 1";
        self.expect(client, tables, None, &["readings".into(), "t".into()]).await?;
        self.expect(client, BY_COPY, None, &answers[BY_COPY]).await?;
        self.expect(client, BY_SUMMARIES, None, &answers[BY_SUMMARIES]).await?;
        self.expect(client, BY_PARTIALS, None, &answers[BY_PARTIALS]).await?;
        self.expect(client, JOB, Some(JOB_ID), &answers[JOB]).await?;

        let progress = client.request(Method::GET, &format!("/v1/queries/{JOB_ID}")).send().await?;
        match progress.status().as_u16() {
            500 => self.blame(&progress.text().await?),
            // A job that is lost is run again where it arrived, which may leave no trace.
            200 | 404 => Ok(()),
            status => anyhow::bail!("the job's progress is a {status}"),
        }
    }

    async fn read_rows(&mut self, client: &Client) -> Result<()> {
        // The statistics in the ledger decide which files the filter reads.
        let sql = "SELECT n FROM t WHERE n >= 0 ORDER BY n";
        let Some(answer) = self.judge(insist(async || client.sql(sql).await).await)? else {
            return Ok(());
        };
        let mut found: Vec<u64> = answer.lines().iter().map(|line| line.parse().unwrap()).collect();
        ensure!(found.is_sorted_by(|a, b| a < b), "a row is doubled: {found:?}");
        found.retain(|n| !self.in_doubt.contains(n));
        ensure!(found.iter().eq(&self.rows), "the rows are {found:?}");
        Ok(())
    }

    async fn expect(
        &mut self,
        client: &Client,
        sql: &str,
        id: Option<&str>,
        truth: &[String],
    ) -> Result<()> {
        let ask = async || match id {
            Some(id) => client.sql_with_id(sql, id).await,
            None => client.sql(sql).await,
        };
        let answer = self.judge(insist(ask).await).with_context(|| sql.to_owned())?;
        ensure!(answer.is_none_or(|it| it.lines() == truth), "a wrong answer to {sql}");
        Ok(())
    }

    /// The reply if it is a success, and nothing if it is an error that is allowed.
    fn judge<T>(&mut self, reply: Result<T, ClientError>) -> Result<Option<T>> {
        match reply {
            Err(ClientError::Failed { status: 500, code, message, .. }) if code == "damaged" => {
                self.blame(&message).map(|()| None)
            }
            reply => Ok(Some(reply?)),
        }
    }

    fn blame(&mut self, message: &str) -> Result<()> {
        ensure!(self.may_blame.iter().any(|key| message.contains(key)), "unexpected: {message}");
        self.has_blamed = true;
        Ok(())
    }
}

/// Sends a request again for as long as the reply asks for that.
async fn insist<T>(send: impl AsyncFn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    let retry = async {
        loop {
            match send().await {
                Err(error) if matches!(error.status(), Some(429 | 503)) => {}
                reply => return reply,
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    match timeout(PATIENCE, retry).await {
        Ok(reply) => reply,
        Err(_) => send().await,
    }
}
