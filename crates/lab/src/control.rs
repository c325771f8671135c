//! The rig over HTTP, so that a script in any language can inject the same faults as a test.
//!
//! Each [`Command`] is posted to `/` as JSON, with its name under `"do"`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::proxy::{Cut, Injection, Match, NotFound, Outage, Scope, Stage, Trap, Watch};
use crate::rig::{self, Node, NodeConfig, Rig, s3_env};

/// The longest that one call waits for a request to come by.
const WAIT_LIMIT: Duration = Duration::from_secs(60);

/// What a script can ask for. `docs/internals/lab.md` describes each.
#[derive(Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum Command {
    Kill { node: usize },
    KillWorker { node: usize },
    Terminate { node: usize },
    Pause { node: usize },
    Resume { node: usize },
    Restart { node: usize },
    Launch { node: usize },
    SetClock { node: usize, time: DateTime<Utc> },
    AddNode { config: Option<NodeConfig> },
    Profile { name: String },
    Outage { kind: Option<Outage> },
    NotFound { kind: Option<NotFound>, requests: Option<Match> },
    Throttle { requests_per_second: Option<u32> },
    IgnoreIfAbsent { ignore: bool },
    Cut { scope: Scope, way: Cut },
    Heal { scope: Scope },
    OpenPort { site: String, node: Option<usize>, at: Option<SocketAddr> },
    Inject { name: String, fault: Box<Injection> },
    Withdraw { name: String },
    Struck { name: String },
    Injected,
    StoreLag,
    KillStore,
    StartStore,
    Trap { name: String, requests: Match, stage: Stage },
    Caught { name: String },
    Release { name: String },
    Watch { name: String, requests: Match },
    Next { name: String },
    Drain { name: String },
    Unwatch { name: String },
    Counts,
}

type Named<T> = Mutex<BTreeMap<String, T>>;

struct Control {
    rig: Arc<Rig>,
    node_config: NodeConfig,
    traps: Named<Trap>,
    watches: Named<Watch>,
}

/// Serves for ever. Nodes that a script adds are started with `node_config` unless it gives another.
pub async fn serve(listener: TcpListener, rig: Arc<Rig>, node_config: NodeConfig) -> Result<()> {
    let control = Control { rig, node_config, traps: Named::default(), watches: Named::default() };
    let routes = Router::new().route("/", get(show).post(obey)).with_state(Arc::new(control));
    Ok(axum::serve(listener, routes).await?)
}

/// The store, and the nodes with their state and usage.
pub fn describe(rig: &Rig) -> Value {
    json!({
        "bucket": format!("s3://{}/{}", rig::BUCKET, rig::PREFIX),
        "env": BTreeMap::from(s3_env(&rig.store_endpoint())),
        "dir": rig.dir(),
        "now_us": rig.proxy().now().as_micros() as u64,
        "nodes": rig.nodes().iter().map(|node| describe_node(node)).collect::<Value>(),
    })
}

fn describe_node(node: &Node) -> Value {
    json!({
        "node": node.index(),
        "url": node.url(),
        "postgres": node.postgres_address(),
        "site": node.site(),
        "pid": node.pid(),
        "cache_dir": node.cache_dir(),
        "usage": node.usage(),
    })
}

async fn show(State(control): State<Arc<Control>>) -> Json<Value> {
    Json(describe(&control.rig))
}

async fn obey(
    State(control): State<Arc<Control>>,
    Json(command): Json<Command>,
) -> (StatusCode, Json<Value>) {
    // In a task of its own, so that a script that hangs up leaves nothing half done.
    let outcome = tokio::spawn(async move { control.run(command).await }).await;
    match outcome.unwrap_or_else(|panic| Err(panic.into())) {
        Ok(answer) => (StatusCode::OK, Json(answer)),
        Err(error) => (StatusCode::BAD_REQUEST, Json(json!({ "error": format!("{error:#}") }))),
    }
}

impl Control {
    async fn run(&self, command: Command) -> Result<Value> {
        let proxy = self.rig.proxy();
        match command {
            Command::Kill { node } => self.node(node)?.kill(),
            Command::KillWorker { node } => {
                return Ok(json!({ "node_died": self.node(node)?.kill_worker() }));
            }
            Command::Terminate { node } => self.node(node)?.terminate(),
            Command::Pause { node } => self.node(node)?.pause(),
            Command::Resume { node } => self.node(node)?.resume(),
            Command::Restart { node } => self.node(node)?.restart().await?,
            Command::Launch { node } => self.node(node)?.launch()?,
            Command::SetClock { node, time } => self.node(node)?.set_clock(time)?,
            Command::AddNode { config } => {
                let config = config.unwrap_or_else(|| self.node_config.clone());
                return Ok(describe_node(&*self.rig.add_node(config).await?));
            }
            Command::Profile { name } => proxy.set_profile(name.parse()?).await?,
            Command::Outage { kind } => proxy.set_outage(kind),
            Command::NotFound { kind, requests } => {
                proxy.set_not_found(kind.map(|kind| (requests.unwrap_or_default(), kind)));
            }
            Command::Throttle { requests_per_second } => proxy.set_throttle(requests_per_second),
            Command::IgnoreIfAbsent { ignore } => proxy.set_ignores_if_absent(ignore),
            Command::Cut { scope, way } => proxy.cut(scope, way),
            Command::Heal { scope } => proxy.heal(scope),
            Command::OpenPort { site, node, at } => {
                return Ok(json!(match at {
                    Some(at) => proxy.open_port_at(at, node, &site)?,
                    None => proxy.open_port(node, &site)?,
                }));
            }
            Command::Inject { name, fault } => proxy.inject(&name, *fault),
            Command::Withdraw { name } => proxy.withdraw(&name),
            Command::Struck { name } => return Ok(json!(proxy.struck_by(&name))),
            Command::Injected => return Ok(json!(proxy.injected())),
            Command::StoreLag => return Ok(json!(proxy.take_store_lag())),
            Command::KillStore => self.rig.kill_store(),
            Command::StartStore => self.rig.start_store().await?,
            Command::Trap { name, requests, stage } => {
                self.traps.lock().insert(name, proxy.trap(requests, stage));
            }
            Command::Caught { name } => {
                let mut trap = take(&self.traps, &name)?;
                let caught = timeout(WAIT_LIMIT, trap.caught()).await;
                self.traps.lock().insert(name, trap);
                return Ok(json!(caught.ok()));
            }
            Command::Release { name } => {
                return Ok(json!(take(&self.traps, &name)?.release().await));
            }
            Command::Watch { name, requests } => {
                self.watches.lock().insert(name, proxy.watch(requests));
            }
            Command::Next { name } => {
                let mut watch = take(&self.watches, &name)?;
                let next = timeout(WAIT_LIMIT, watch.next()).await;
                self.watches.lock().insert(name, watch);
                return Ok(json!(next.ok()));
            }
            Command::Drain { name } => {
                let drained = self.watches.lock().get_mut(&name).map(Watch::drain);
                return Ok(json!(drained.context("there is no such watch")?));
            }
            Command::Unwatch { name } => return Ok(json!(take(&self.watches, &name)?.drain())),
            Command::Counts => return Ok(self.counts()),
        }
        Ok(Value::Null)
    }

    fn node(&self, index: usize) -> Result<Arc<Node>> {
        self.rig.nodes().get(index).cloned().with_context(|| format!("there is no node {index}"))
    }

    fn counts(&self) -> Value {
        let counts = self.rig.proxy().counts();
        json!({
            "total": counts.total(),
            "dollars": counts.dollars(),
            "by_verb": counts.by(|label| label.verb),
            "by_class": counts.by(|label| format!("{} {}", label.verb, label.class)),
            "by_node": counts.by(|label| label.node.map_or("guest".into(), |n| n.to_string())),
        })
    }
}

fn take<T>(named: &Named<T>, name: &str) -> Result<T> {
    let taken = named.lock().remove(name);
    taken.with_context(|| format!("{name:?} does not exist, or another call is waiting on it"))
}
