//! Hundreds of writers who have lost their committer. `--nocapture` prints the figures.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::sim::Profile;
use apiary_bucket::{Verb, Watched};
use futures::future::join_all;
use tokio::time::sleep;

use crate::farm::{Audit, Node, farm, seconds};

/// Has `node` take this long over its first reading of the others' write queues.
async fn slow_its_start(node: &Node, time: Duration) {
    let (has_begun, own) = (Arc::new(Watched::new(false)), node.id().to_string());
    let begun = has_begun.clone();
    node.link.hold_back(move |verb, key| {
        let is_held = verb != Verb::Put && key.starts_with("lanes/") && !key.contains(&own);
        is_held.then(|| begun.change(|it| *it = true)).is_some()
    });
    has_begun.until(|&it| it.then_some(())).await;
    sleep(time).await;
    node.link.heal();
    std::future::pending().await
}

#[tokio::test(start_paused = true)]
async fn writers_do_not_keep_unseating_committers_that_are_slow_to_start() {
    for start in [4, 12].map(seconds) {
        let (store, nodes) = farm(0, Profile::rural(), 361).await;
        nodes[0].link.pause();
        let (env, nodes) = (store.env(), &nodes[1..]);
        let write = async |(writer, node): (i64, &Node)| {
            let (mut acknowledged, mut longest) = (Vec::new(), Duration::ZERO);
            for batch in writer * 10..writer * 10 + 3 {
                let sent = env.now();
                let ack = loop {
                    if let Ok(ack) = node.write(batch).await {
                        break ack;
                    }
                };
                acknowledged.push((batch, ack));
                longest = longest.max(env.since(sent));
            }
            (acknowledged, longest)
        };
        let (acknowledged, waits): (Vec<_>, Vec<_>) = tokio::select! {
            biased;
            _ = join_all(nodes.iter().map(|node| slow_its_start(node, start))) => unreachable!(),
            writes = join_all((0..).zip(nodes).map(write)) => writes.into_iter().unzip(),
        };
        let (audit, longest) = (Audit::of(&store), waits.into_iter().max().expect("they wrote"));
        audit.assert_holds(&acknowledged.concat());
        let committers = BTreeSet::from_iter(&audit.committers).len();
        println!("{start:?} to start: {committers} committers, longest write {longest:.1?}");
        assert!(longest < seconds(60), "P16: a write took {longest:.0?}");
    }
}
