//! What the nodes say of themselves, in `/metrics` and `/v1/nodes`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use serde::Serialize;

use crate::{Client, Rig};

const ASKED_AT_ONCE: usize = 128;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const START_LIMIT: Duration = Duration::from_secs(180);

/// How a swarm came up, in seconds from the launch of its first node.
#[derive(Serialize)]
pub(super) struct Start {
    all_serve_s: f64,
    /// Until each node had listed all of them as alive, if that ever came.
    all_know_all_s: Option<f64>,
}

impl Start {
    /// Every node of `rig` has just begun to serve.
    pub(super) async fn await_rosters(rig: &Rig, launched: Instant) -> Start {
        let (all_serve_s, nodes) = (launched.elapsed().as_secs_f64(), rig.nodes().len());
        let knows_all = async |node: &Client| {
            let members = node.members().await.unwrap_or_default();
            members.iter().filter(|member| member.state == "alive").count() >= nodes
        };
        let all = stream::iter(each_node(&rig.client())).for_each_concurrent(
            ASKED_AT_ONCE,
            async |node| {
                while !knows_all(&node).await {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            },
        );
        let all_know_all = tokio::time::timeout(START_LIMIT, all).await.ok();
        Start {
            all_serve_s,
            all_know_all_s: all_know_all.map(|()| launched.elapsed().as_secs_f64()),
        }
    }
}

impl fmt::Display for Start {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (serve, know) = (self.all_serve_s, self.all_know_all_s.unwrap_or(f64::INFINITY));
        write!(formatter, "all serve after {serve:.1} s, and each lists all after {know:.1} s")
    }
}

/// The swarm at one time.
pub(in crate::bench) struct Census {
    /// Of each node, by the metric's name and labels. A node that did not answer has none.
    metrics: Vec<BTreeMap<String, f64>>,
    expired: BTreeSet<String>,
}

/// What happened between two censuses, by the count of the nodes that answered both.
#[derive(Serialize)]
pub(in crate::bench) struct Changes {
    answering: usize,
    expired: usize,
    claims: f64,
    claims_lost: f64,
    outputs: f64,
    gets: f64,
    puts_and_lists: f64,
}

impl Census {
    pub(in crate::bench) async fn take(client: &Client) -> Census {
        let metrics = stream::iter(each_node(client)).map(scrape).buffered(ASKED_AT_ONCE);
        let metrics = metrics.map(Option::unwrap_or_default).collect().await;
        let client = client.clone().timeout(ANSWER_WITHIN);
        let members = client.patiently(async |node| node.members().await).await.unwrap_or_default();
        let expired = members.into_iter().filter(|member| member.state == "expired");
        Census { metrics, expired: expired.map(|member| member.id).collect() }
    }

    pub(in crate::bench) fn since(&self, earlier: &Census) -> Changes {
        let growth = |metric: &str| -> f64 {
            let both = self.metrics.iter().zip(&earlier.metrics);
            // A counter that has fallen is that of a node that was restarted.
            both.filter_map(|(now, then)| Some((now.get(metric)? - then.get(metric)?).max(0.0)))
                .sum()
        };
        let requests = |verb| growth(&format!("apiary_store_requests_total{{verb=\"{verb}\"}}"));
        Changes {
            answering: self.metrics.iter().filter(|metrics| !metrics.is_empty()).count(),
            expired: self.expired.difference(&earlier.expired).count(),
            claims: growth("apiary_task_claims_total"),
            claims_lost: growth("apiary_task_claims_lost_total"),
            outputs: growth("apiary_task_outputs_total"),
            gets: requests("get"),
            puts_and_lists: requests("put") + requests("list"),
        }
    }
}

impl fmt::Display for Changes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Changes { answering, expired, claims, claims_lost, outputs, gets, puts_and_lists } =
            self;
        write!(
            formatter,
            "{answering} nodes answer, and {expired} were declared dead; {claims} claims, of which \
             {claims_lost} were lost, for {outputs} outputs; they count {gets} GET, {puts_and_lists} PUT+LIST"
        )
    }
}

fn each_node(client: &Client) -> Vec<Client> {
    client.clone().timeout(ANSWER_WITHIN).at_each_node()
}

async fn scrape(node: Client) -> Option<BTreeMap<String, f64>> {
    node.metrics().await
}
