//! Clients, which behave as the documents tell them to: a request whose outcome is unknown is sent
//! again, with the same key, to any node.
//!
//! A client that loses patience does not stop its request. That goes on in its node, through pauses
//! and past the node's fencing, and whatever it comes to answer is checked like any other answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use apiary_swarm::jobs::{self, Failure, Fault};
use apiary_table::{
    Alteration, Append, AsOf, Error, ErrorKind, IdempotencyKey, Pin, Snapshot, Version,
};
use apiary_upkeep::packs::is_pack_key;
use arrow::datatypes::{DataType, Field};
use futures::future::join_all;

use crate::node::{Health, Node, SEATS};
use crate::packs::cover;
use crate::query::Scan;
use crate::rows::{Batch, table};
use crate::scenario::Dice;
use crate::verdict::{Checked, broken, require};
use crate::world::World;

/// How long after the healing every client must have had its answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(180);
const RETRY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
enum Request {
    Create {
        id: u64,
    },
    Drop {
        id: u64,
    },
    /// Adds a column, and changes the length of the history.
    Alter {
        id: u64,
    },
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
        let mut next = vec![Request::Create { id: env.random_u64() }];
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
    let mut clients = std::pin::pin!(join_all((0..world.scenario.clients).map(client)));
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

fn choose(world: &World) -> Vec<Request> {
    let (env, ledger) = (world.env(), &mut world.record.lock().ledger);
    let (id, asked_at) = (env.random_u64(), ledger.next());
    let earlier = ledger.any_committed_batch(env);
    let first_choice = if world.scenario.is_ingest { 23 } else { 1 };
    vec![match (env.roll(first_choice..=100), earlier) {
        (1, _) if world.scenario.drops_table => {
            return vec![Request::Drop { id }, Request::Create { id: !id }];
        }
        (2, _) => Request::Alter { id },
        (3..=7, _) => Request::Read,
        (8..=11, _) => Request::ReadEarlier(Version(env.roll(ledger.floor..=asked_at))),
        (12..=17, _) => Request::Job { id, asked_at },
        (18..=22, Some(batch)) if ledger.doom(batch) => Request::Delete(batch),
        (23..=32, Some(batch)) => Request::Write(batch),
        _ => Request::Write(ledger.new_batch()),
    }]
}

async fn insist(world: &Arc<World>, request: Request) {
    let env = world.env();
    loop {
        let node = world.any_node();
        if node.health() == Health::Running {
            let sent = env.now();
            let (reply, replied) = tokio::sync::oneshot::channel();
            let call = Call { world: world.clone(), _counted: node.calls.clone(), node };
            let serve = async move {
                let answer = call.world.verdict.note(call.serve(request).await);
                tracing::info!(?request, ?sent, is_final = answer == Some(Reply::Final));
                reply.send(answer).ok();
            };
            env.spawn(serve).detach();
            if let Some(Ok(Some(Reply::Final))) = env.timeout(env.seconds(2..=40), replied).await {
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
    _counted: Arc<()>,
}

impl Call {
    async fn serve(&self, request: Request) -> Checked<Reply> {
        match request {
            Request::Create { id } => {
                self.defined(self.node.create(&self.world.scenario, id).await)
            }
            Request::Drop { id } => {
                let key = IdempotencyKey::for_statement(&id.to_string(), "DROP");
                self.defined(self.node.tables.drop_table(&table(), Some(key)).await)
            }
            Request::Alter { id } => self.alter(id).await,
            Request::Write(batch) => self.write(batch).await,
            Request::Delete(batch) => self.delete(batch).await,
            Request::Read => match self.snapshot_for_a_query().await? {
                Ok((snapshot, _pin)) => self.read(&snapshot).await,
                Err(error) => refused(error),
            },
            Request::ReadEarlier(version) => {
                match self.node.tables.snapshot_as_of(&table(), AsOf::Version(version)).await {
                    Ok((snapshot, _pin)) => {
                        self.world.record.lock().ledger.check_snapshot(&snapshot, version.0)?;
                        self.read(&snapshot).await
                    }
                    Err(error) => refused(error),
                }
            }
            Request::Job { id, asked_at } => self.job(id, asked_at).await,
        }
    }

    fn defined(&self, outcome: apiary_table::Result<Version>) -> Checked<Reply> {
        let ledger = &self.world.record.lock().ledger;
        outcome
            .map_or_else(refused, |version| ledger.check_defined(version.0).map(|()| Reply::Final))
    }

    async fn alter(&self, id: u64) -> Checked<Reply> {
        let key = Some(IdempotencyKey::for_statement(&id.to_string(), "ALTER"));
        let column = Field::new(format!("added_{id}"), DataType::Int64, true);
        let alteration = Alteration::default().add_column(&column).expect("it may be NULL");
        let alteration = alteration.set_option("history", Some(&format!("{}s", id % 30)));
        match self.snapshot().await? {
            Ok(snapshot) => self.defined(self.node.tables.alter(&snapshot, alteration, key).await),
            Err(error) => refused(error),
        }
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
            Err(error) if error.kind() == ErrorKind::Unavailable => Ok(Reply::TryAgain),
            Err(error) => record.lock().ledger.check_refused(attempt).and(refused(error)),
        }
    }

    async fn delete(&self, batch: Batch) -> Checked<Reply> {
        let key = Some(IdempotencyKey::for_statement(&format!("{batch:?}"), "DELETE"));
        let deleted = match self.snapshot().await? {
            Ok(snapshot) => self.node.tables.delete(snapshot, Arc::new(batch), key, 1 << 20).await,
            Err(error) => Err(error),
        };
        match deleted {
            Ok(ack) => self.world.record.lock().ledger.check_deleted(batch, ack)?,
            Err(error) => return refused(error),
        }
        Ok(Reply::Final)
    }

    async fn snapshot(&self) -> Checked<apiary_table::Result<Snapshot>> {
        let asked_at = self.world.record.lock().ledger.next();
        let snapshot = self.node.tables.snapshot(&table()).await;
        let (ledger, oldest) = (&self.world.record.lock().ledger, asked_at.saturating_sub(1));
        match &snapshot {
            Ok(snapshot) => ledger.check_snapshot(snapshot, oldest)?,
            Err(Error::NotFound(_)) => ledger.check_absent(asked_at)?,
            Err(_) => {}
        }
        Ok(snapshot)
    }

    /// A query pins a snapshot that has yet to pass the floor's check, and takes another if it fails.
    async fn snapshot_for_a_query(&self) -> Checked<apiary_table::Result<(Snapshot, Pin)>> {
        let (record, tables) = (&self.world.record, &self.node.tables);
        let asked_at = record.lock().ledger.next();
        match tables.likely_snapshot(&table()).await {
            Ok((snapshot, doubt)) => {
                let pin = tables.pin(&snapshot);
                if doubt.is_unfounded().await.is_ok_and(|is_sound| is_sound) {
                    record.lock().ledger.check_snapshot(&snapshot, asked_at.saturating_sub(1))?;
                    return Ok(Ok((snapshot, pin)));
                }
            }
            Err(Error::NotFound(_)) => record.lock().ledger.check_absent(asked_at)?,
            Err(error) => return Ok(Err(error)),
        }
        let pinned = |snapshot: Snapshot| (snapshot.clone(), tables.pin(&snapshot));
        Ok(self.snapshot().await?.map(pinned))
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
        match scan.read_leaf(self.node.member.bucket(), 0).await {
            Ok(digest) => {
                let mut record = self.world.record.lock();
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
            Err(error) => return refused(error),
        };
        let leaves = self.world.env().roll(1..=self.world.scenario.most_leaves);
        let spec = self.scan(&snapshot, leaves).spec(snapshot.pin_name());
        let job = match self.node.jobs.submit(&id.to_string(), spec).await {
            Ok(job) => job,
            Err(error) => return job_failed(error),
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
            Err(error) => return job_failed(error),
        }
        Ok(Reply::Final)
    }
}

fn refused(error: Error) -> Checked<Reply> {
    match (error.kind(), &error) {
        (ErrorKind::Unavailable | ErrorKind::Overloaded, _) => Ok(Reply::TryAgain),
        (_, Error::KeyReused) => broken!(W5, "{error}"),
        (ErrorKind::NotFound | ErrorKind::Conflict, _) => Ok(Reply::Final),
        (ErrorKind::Invalid | ErrorKind::Internal, _) => broken!(S1, "{error}"),
    }
}

fn job_failed(error: jobs::Error) -> Checked<Reply> {
    match error {
        jobs::Error::Bucket(error) if error.is_transient() => Ok(Reply::TryAgain),
        jobs::Error::Busy | jobs::Error::Swept => Ok(Reply::TryAgain),
        // The sixth death of a task's node fails the job, and so does its 32nd interruption.
        jobs::Error::Failed(Failure::Lethal(6..) | Failure::Interrupted(_)) => Ok(Reply::Final),
        error => broken!(S1, "{error}"),
    }
}
