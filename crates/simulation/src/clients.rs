//! Clients, which behave as the documents tell them to: a request whose outcome is unknown is sent
//! again, with the same key, to any node.
//!
//! A client that loses patience does not stop its request. That goes on in its node, through pauses
//! and past the node's fencing, and whatever it comes to answer is checked like any other answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use apiary_bucket::Env;
use apiary_swarm::jobs::{self, Failure, Fault};
use apiary_table::{
    Ack, Alteration, Append, AsOf, Error, ErrorKind, IdempotencyKey, IfAbsent, Pin, Snapshot,
    Version,
};
use apiary_upkeep::packs::is_pack_key;
use arrow::datatypes::{DataType, Field};
use futures::future::{join_all, join3};

use crate::node::{Health, Node, SEATS};
use crate::packs::cover;
use crate::query::Scan;
use crate::record::Record;
use crate::record::statements::{Statement, Told, Verb};
use crate::rows::{Batch, table};
use crate::scenario::Dice;
use crate::verdict::{Checked, broken, require};
use crate::world::World;
use crate::{histograms, joint, keyed, partials};

/// How long after the healing every client must have had its answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(180);
const KEYED_CLIENTS: usize = 4;
const RETRY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
enum Request {
    Define(Statement),
    Write(Batch),
    Delete(Batch),
    /// A query that its node runs alone.
    Read,
    ReadEarlier(Version),
    /// A query for the swarm. It must see every version before `asked_at`.
    Job {
        id: u64,
        asked_at: u64,
    },
}

#[derive(PartialEq, Eq)]
enum Reply {
    Final,
    TryAgain,
}

/// Keeps clients going until `storm` is over, and says how long the last then waited for its answer.
pub(crate) async fn serve_through(world: &Arc<World>, storm: impl Future) -> Duration {
    let (env, is_healed) = (world.env(), AtomicBool::new(false));
    let waiting = parking_lot::Mutex::new(BTreeMap::new());
    let client = async |number| {
        let mut next = vec![define(Verb::Create, env)];
        while !is_healed.load(Ordering::Relaxed) {
            for request in next {
                waiting.lock().insert(number, request);
                insist(world, request).await;
                waiting.lock().remove(&number);
            }
            env.sleep(env.jitter(world.scenario.think)).await;
            next = choose(world);
        }
    };
    let keyed_client = async |_| {
        keyed::prepare(world).await;
        while !is_healed.load(Ordering::Relaxed) {
            keyed::change_something(world).await;
            env.sleep(env.jitter(world.scenario.think)).await;
        }
    };
    let joint_client = async |_| {
        joint::prepare(world).await;
        while !is_healed.load(Ordering::Relaxed) {
            joint::change_something(world).await;
            env.sleep(env.jitter(world.scenario.think)).await;
        }
    };
    let keyed_clients = world.scenario.keying.map_or(0, |_| KEYED_CLIENTS);
    let mut clients = std::pin::pin!(join3(
        join_all((0..world.scenario.clients).map(client)),
        join_all((0..keyed_clients).map(keyed_client)),
        join_all((0..world.scenario.joint_clients).map(joint_client))
    ));
    tokio::select! {
        biased;
        _ = storm => is_healed.store(true, Ordering::Relaxed),
        _ = &mut clients => unreachable!("clients go on until the healing"),
    }
    let healed = env.now();
    if env.timeout(ANSWER_WITHIN, clients).await.is_none() {
        world.verdict.note::<()>(broken!(S2, "no answer to {:?}", waiting.lock().values()));
    }
    env.since(healed)
}

fn define(verb: Verb, dice: &Env) -> Request {
    Request::Define(Statement { verb, id: dice.random_u64() })
}

fn choose(world: &World) -> Vec<Request> {
    let (env, Record { ledger, statements, .. }) = (world.env(), &mut *world.record.lock());
    // A proxy or a frozen node delivers an old statement again, or a script reloads the table.
    if world.scenario.drops_table && env.one_in(8) {
        let mut script = Vec::from_iter(statements.any_answered(env).map(Request::Define));
        if env.one_in(4) {
            let verbs = [Verb::Drop, env.pick(&[Verb::Drop, Verb::Alter]), Verb::Create];
            script.extend(verbs.map(|verb| define(verb, env)));
        }
        return script;
    }
    let (id, asked_at) = (env.random_u64(), ledger.next());
    let earlier = ledger.any_committed_batch(env);
    let first_choice = if world.scenario.is_ingest { 23 } else { 1 };
    vec![match (env.roll(first_choice..=100), earlier) {
        (1, _) if world.scenario.drops_table => {
            return vec![define(Verb::Drop, env), define(Verb::Create, env)];
        }
        (2, _) => define(Verb::Alter, env),
        (3..=7, _) => Request::Read,
        (8..=11, _) => Request::ReadEarlier(Version(env.roll(ledger.floor..=asked_at))),
        (12..=17, _) => Request::Job { id, asked_at },
        (18..=22, Some(batch)) if ledger.doom(batch) => Request::Delete(batch),
        (23..=32, Some(batch)) => Request::Write(batch),
        _ => Request::Write(ledger.new_batch()),
    }]
}

async fn insist(world: &Arc<World>, request: Request) {
    let serve = |node| {
        let (call, sent) = (Call { world: world.clone(), node }, world.env().now());
        async move {
            let is_final = call.serve(request).await.map(|reply| reply == Reply::Final);
            tracing::info!(?request, ?sent, is_final = is_final == Ok(true));
            is_final
        }
    };
    insist_on(world, serve).await;
}

/// Has one node after another `serve` a request, until one says in time that its answer is final.
pub(crate) async fn insist_on<F>(world: &Arc<World>, serve: impl Fn(Arc<Node>) -> F)
where
    F: Future<Output = Checked<bool>> + Send + 'static,
{
    let env = world.env();
    loop {
        let node = world.any_node();
        if node.health() == Health::Running {
            let (reply, replied) = tokio::sync::oneshot::channel();
            let (verdict, counted, served) =
                (world.verdict.clone(), node.calls.clone(), serve(node));
            let serve = async move {
                reply.send(verdict.note(served.await)).ok();
                drop(counted);
            };
            env.spawn(serve).detach();
            if let Some(Ok(Some(true))) = env.timeout(env.seconds(2..=40), replied).await {
                return;
            }
        }
        env.sleep(env.jitter(RETRY)).await;
    }
}

/// One request at one node.
struct Call {
    world: Arc<World>,
    node: Arc<Node>,
}

impl Call {
    async fn serve(&self, request: Request) -> Checked<Reply> {
        match request {
            Request::Define(statement) => self.define(statement).await,
            Request::Write(batch) => self.write(batch).await,
            Request::Delete(batch) => self.delete(batch).await,
            Request::Read => match self.snapshot_for_a_query().await? {
                Ok((snapshot, _pin)) => self.read(&snapshot).await,
                Err(error) => self.refused(error),
            },
            Request::ReadEarlier(version) => {
                match self.node.tables.snapshot_as_of(&table(), AsOf::Version(version)).await {
                    Ok((snapshot, _pin)) => {
                        self.world.record.lock().ledger.check_snapshot(&snapshot, version.0)?;
                        self.read(&snapshot).await
                    }
                    Err(error) => self.refused(error),
                }
            }
            Request::Job { id, asked_at } => self.job(id, asked_at).await,
        }
    }

    async fn define(&self, statement: Statement) -> Checked<Reply> {
        let (Statement { verb, id }, tables) = (statement, &self.node.tables);
        let key = IdempotencyKey::for_statement(&id.to_string(), &format!("{verb:?}"));
        let attempt = |key| async move {
            let outcome = match verb {
                Verb::Create => self.node.create(&self.world.scenario, Some(key)).await,
                Verb::Drop => tables.drop_table(&table(), Some(key)).await,
                Verb::Alter => self.alter(id, key).await,
            };
            match outcome {
                Err(Error::NotFound(_) | Error::AlreadyExists(_)) if statement.is_conditional() => {
                    Ok(None)
                }
                outcome => Ok(Some(Ack { version: outcome?, rows: 0 })),
            }
        };
        let if_absent = match verb {
            Verb::Create => IfAbsent::Create,
            _ if statement.is_conditional() => IfAbsent::Skip,
            _ => IfAbsent::Refuse,
        };
        let sent = apiary_table::Statement { table: table(), key, if_absent };
        let told = match tables.once(&sent, attempt).await {
            Ok(ack) => Told::Done(ack.map(|ack| ack.version.0)),
            Err(error) => match self.refused(error)? {
                Reply::Final => Told::Refused,
                Reply::TryAgain => return Ok(Reply::TryAgain),
            },
        };
        let Record { ledger, statements, .. } = &mut *self.world.record.lock();
        statements.check_told(statement, told, ledger).map(|()| Reply::Final)
    }

    async fn alter(&self, id: u64, key: IdempotencyKey) -> apiary_table::Result<Version> {
        let column = Field::new(format!("added_{id}"), DataType::Int64, true);
        let alteration = Alteration::default().add_column(&column).expect("it may be NULL");
        let alteration = alteration.set_option("history", Some(&format!("{}s", id % 30)));
        self.node.tables.alter(&self.snapshot().await?, alteration, Some(key)).await
    }

    async fn write(&self, batch: Batch) -> Checked<Reply> {
        let record = &self.world.record;
        let attempt = record.lock().ledger.begin_attempt(batch);
        let fill = |append: Append| {
            record.lock().ledger.aim_attempt(attempt, append.definition().id.to_string());
            batch.fill(append)
        };
        match self.node.tables.ingest(&table(), Some(batch.key()), fill).await {
            Ok(ack) => record.lock().ledger.check_written(batch, ack).map(|()| Reply::Final),
            Err(error) if is_unknown(&error) => self.refused(error),
            Err(error) => {
                record.lock().ledger.check_refused(attempt)?;
                self.refused(error)
            }
        }
    }

    async fn delete(&self, batch: Batch) -> Checked<Reply> {
        let (tables, key) =
            (&self.node.tables, IdempotencyKey::for_statement(&format!("{batch:?}"), "DELETE"));
        let attempt = |key| async move {
            let snapshot = self.snapshot().await?;
            tables.delete(snapshot, Arc::new(batch), Some(key), 1 << 20).await.map(Some)
        };
        let sent = apiary_table::Statement { table: table(), key, if_absent: IfAbsent::Refuse };
        match tables.once(&sent, attempt).await {
            Ok(Some(ack)) => self.world.record.lock().ledger.check_deleted(batch, ack)?,
            Ok(None) => return broken!(W2, "the DELETE of {batch:?} has no version"),
            Err(error) => return self.refused(error),
        }
        Ok(Reply::Final)
    }

    /// A snapshot that breaks a promise ends the run.
    async fn snapshot(&self) -> apiary_table::Result<Snapshot> {
        let asked_at = self.world.record.lock().ledger.next();
        let snapshot = self.node.tables.snapshot(&table()).await;
        let (ledger, oldest) = (&self.world.record.lock().ledger, asked_at.saturating_sub(1));
        self.world.verdict.note(match &snapshot {
            Ok(snapshot) => ledger.check_snapshot(snapshot, oldest),
            Err(Error::NotFound(_)) => ledger.check_absent(asked_at),
            Err(_) => Ok(()),
        });
        snapshot
    }

    /// A query pins a snapshot that has yet to pass the floor's check, and takes another if it fails.
    async fn snapshot_for_a_query(&self) -> Checked<apiary_table::Result<(Snapshot, Pin)>> {
        let (record, tables) = (&self.world.record, &self.node.tables);
        let asked_at = record.lock().ledger.next();
        match tables.likely_snapshot(&table()).await {
            Ok((snapshot, doubt)) => {
                let pin = tables.pin(&snapshot);
                if doubt.passes().await.is_ok_and(|is_sound| is_sound)
                    && snapshot.fetch_among(|all| all).await.is_ok()
                {
                    record.lock().ledger.check_snapshot(&snapshot, asked_at.saturating_sub(1))?;
                    return Ok(Ok((snapshot, pin)));
                }
            }
            Err(Error::NotFound(_)) => record.lock().ledger.check_absent(asked_at)?,
            Err(error) => return Ok(Err(error)),
        }
        let pinned = |snapshot: Snapshot| (snapshot.clone(), tables.pin(&snapshot));
        Ok(self.snapshot().await.map(pinned))
    }

    /// Now and then a scan outlasts the table's history. One with more leaves than the swarm has
    /// seats sleeps no longer in all, or no swarm could answer it in time.
    fn scan(&self, snapshot: &Snapshot, leaves: u64) -> Scan {
        let waves = leaves.div_ceil((self.world.scenario.nodes * SEATS) as u64);
        let delay_ms = self.world.env().pick(&[10, 10, 500, 3_000, 15_000]).min(15_000 / waves);
        let mut scan = Scan::of(snapshot, leaves as usize, Duration::from_millis(delay_ms));
        scan.is_bulky = self.world.scenario.has_bulky_outputs;
        scan.partitions = self.world.scenario.partitions;
        scan
    }

    async fn read(&self, snapshot: &Snapshot) -> Checked<Reply> {
        let mut scan = self.scan(snapshot, 1);
        if let Some(packs) = &self.node.packs {
            packs.refresh([table()].iter()).await;
            if let Some(index) = packs.of(vec![snapshot]).await.get(&table()) {
                scan.files = cover(snapshot, index);
            }
        }
        let bucket = self.node.member.bucket();
        let read = match &self.node.partials {
            Some(kept) if bucket.env().one_in(2) => {
                let read = partials::read(kept, bucket, snapshot).await;
                read.map(|(digest, partials)| (digest, partials, 0))
            }
            _ if self.node.packs.is_none() && bucket.env().one_in(2) => {
                bucket.env().sleep(bucket.env().jitter(scan.delay)).await;
                let read = histograms::read(&self.node.tables, bucket, snapshot).await;
                read.map(|(digest, histograms)| (digest, 0, histograms))
            }
            _ => scan.read_leaf(bucket, 0).await.map(|digest| (digest, 0, 0)),
        };
        match read {
            Ok((digest, partials_read, histograms_read)) => {
                let mut record = self.world.record.lock();
                record.partials_read += partials_read;
                record.histograms_read += histograms_read;
                record.packs_read += scan.files.iter().filter(|it| is_pack_key(it)).count() as u64;
                require!(R1, digest == record.ledger.digest(scan.version), "wrong rows");
            }
            Err(Fault::Job { message: key, .. }) => match &self.node.packs {
                Some(packs) if is_pack_key(&key) => {
                    packs.discard(&key).await;
                    return Ok(Reply::TryAgain);
                }
                _ => self.world.record.lock().check_missing(scan.version, &key)?,
            },
            Err(_) => return Ok(Reply::TryAgain),
        }
        Ok(Reply::Final)
    }

    async fn job(&self, id: u64, asked_at: u64) -> Checked<Reply> {
        // The job must keep its files without this node's pin.
        let snapshot = match self.snapshot_for_a_query().await? {
            Ok((snapshot, _)) => snapshot,
            Err(error) => return self.refused(error),
        };
        let leaves = self.world.env().roll(1..=self.world.scenario.most_leaves);
        let spec = self.scan(&snapshot, leaves).spec(snapshot.pin_name());
        let job = match self.node.jobs.submit(&id.to_string(), spec).await {
            Ok(job) => job,
            Err(error) => return self.job_failed(error),
        };
        let scan = Scan::decode(&job.plan()).expect("nobody damages the plan");
        let (answer, version) = (job.wait().await, scan.version);
        require!(R1, version + 1 >= asked_at, "job {id} reads the stale version {version}");
        let record = &self.world.record;
        match answer {
            Ok(results) => match scan.total(self.node.member.bucket(), &results).await {
                Ok(found) => {
                    let truth = record.lock().ledger.digest(version);
                    require!(J3, found == truth, "job {id} answered {found:?}, not {truth:?}");
                }
                Err(Fault::Job { message, .. }) => {
                    record.lock().check_missing(version, &message)?
                }
                Err(_) => return Ok(Reply::TryAgain),
            },
            Err(jobs::Error::Failed(Failure::Refused { message, .. })) => {
                record.lock().check_missing(version, &message)?;
            }
            Err(error) => return self.job_failed(error),
        }
        Ok(Reply::Final)
    }

    fn refused(&self, error: Error) -> Checked<Reply> {
        match (error.kind(), &error) {
            (ErrorKind::Unavailable | ErrorKind::Overloaded, _) => Ok(Reply::TryAgain),
            (ErrorKind::Damaged, _) => self.damaged(&error).map(|()| Reply::TryAgain),
            (_, Error::KeyReused) => broken!(W5, "{error}"),
            (ErrorKind::NotFound | ErrorKind::Conflict, _) => Ok(Reply::Final),
            (ErrorKind::Invalid | ErrorKind::Forbidden | ErrorKind::Internal, _) => {
                broken!(S1, "{error}")
            }
        }
    }

    fn job_failed(&self, error: jobs::Error) -> Checked<Reply> {
        match error {
            jobs::Error::Bucket(error) if error.is_transient() => Ok(Reply::TryAgain),
            jobs::Error::Busy | jobs::Error::Swept => Ok(Reply::TryAgain),
            // A task's 32nd interruption fails its job.
            jobs::Error::Failed(Failure::Interrupted(_)) => Ok(Reply::Final),
            jobs::Error::Bucket(_) | jobs::Error::Failed(Failure::Damaged(_)) => {
                self.damaged(&error).map(|()| Reply::Final)
            }
            error => broken!(S1, "{error}"),
        }
    }

    fn damaged(&self, error: &impl ToString) -> Checked {
        self.world.record.lock().check_damage(&error.to_string())
    }
}

/// Whether a write that ended with `error` may have been applied.
fn is_unknown(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Damaged)
}
