//! Who looks after a table, and what that costs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use apiary_bucket::sim::{Event, Profile, SimStore};
use apiary_table::{Alteration, Result, TableName};
use apiary_upkeep::{Round, Upkeep, UpkeepTask};
use futures::future::BoxFuture;
use tokio::time::sleep;

use crate::audit::Audit;
use crate::farm::{Node, SENSOR_DATA, farm, readings, rows, seconds, trickle};

#[tokio::test(start_paused = true)]
async fn while_the_first_in_line_is_well_nobody_else_does_its_work() {
    let (store, mut nodes) = farm(0, Profile::hostile(), 10, SENSOR_DATA).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    trickle(&nodes[0], 0..2_000, 1).await;
    let merged = nodes[0].snapshot().await;
    assert!(merged.files().len() < 60);
    let uploaders = nodes[1..].iter().filter(|node| {
        let id = node.member.lease().node().to_string();
        store.contents("tables/readings/data/").keys().any(|key| key.contains(&id))
    });
    assert!(uploaders.count() <= 1);
}

/// Nine nodes of ten stay alive in the roster and do no upkeep, so only the reports can tell.
#[tokio::test(start_paused = true)]
async fn a_table_is_tended_although_those_ahead_in_line_do_nothing() {
    let (store, mut nodes) = farm(0, Profile::hostile(), 10, SENSOR_DATA).await;
    nodes[9].begin_upkeep();
    trickle(&nodes[0], 0..100, 1).await;
    assert!(nodes[0].until_tidy(seconds(3_000)).await.files < 5);
    Audit::of(&store).assert_holds(0..100);
}

#[tokio::test(start_paused = true)]
async fn upkeep_goes_on_after_every_node_has_restarted() {
    for seed in 0..5 {
        let (store, nodes) = farm(seed, Profile::hostile(), 10, SENSOR_DATA).await;
        trickle(&nodes[0], 0..100, 1).await;
        drop(nodes);
        let mut nodes: Vec<_> = (0..10).map(|_| Node::start(&store)).collect();
        nodes.iter_mut().for_each(Node::begin_upkeep);
        assert!(nodes[0].until_tidy(seconds(90)).await.files < 5);
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_table_costs_each_node_a_few_reads_a_minute() {
    let idle_hour = async |with_upkeep: bool| {
        let (store, nodes): (SimStore, _) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
        trickle(&nodes[0], 0..20, 1).await;
        drop(nodes);
        let mut nodes: Vec<_> = (0..20).map(|_| Node::with_heartbeat(&store, None)).collect();
        nodes.iter_mut().filter(|_| with_upkeep).for_each(Node::begin_upkeep);
        sleep(seconds(1_200)).await;
        let before = store.usage();
        sleep(seconds(3_600)).await;
        [store.usage().gets - before.gets, store.usage().puts - before.puts].map(|it| it as f64)
    };
    let ([gets, puts], [base_gets, base_puts]) = (idle_hour(true).await, idle_hour(false).await);
    let gets_per_node_minute = (gets - base_gets) / 20.0 / 60.0;
    assert!(
        gets_per_node_minute < 5.0 && puts < base_puts * 1.05,
        "{gets_per_node_minute}, {puts}"
    );
}

/// An upkeep task whose first round panics. It counts its rounds.
struct Clumsy(AtomicUsize);

impl UpkeepTask for Clumsy {
    fn name(&self) -> &'static str {
        "clumsiness"
    }

    fn tend<'a>(&'a self, _: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            assert!(self.0.fetch_add(1, Ordering::Relaxed) > 0, "the first round goes wrong");
            Ok(Round { if_changed: seconds(1), at_latest: None, routine: None })
        })
    }
}

#[tokio::test(start_paused = true)]
async fn an_upkeep_task_that_panics_is_run_again() {
    let (_store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let upkeep_task = Arc::new(Clumsy(AtomicUsize::new(0)));
    let _upkeep =
        Upkeep::start(nodes[0].member.clone(), nodes[0].tables.clone(), vec![upkeep_task.clone()]);
    sleep(seconds(30)).await;
    assert_eq!(upkeep_task.0.load(Ordering::Relaxed), 2);
}

/// An upkeep task that wants a round only twice a day, as that of expiring partials does. It counts its rounds.
struct Seldom(AtomicUsize);

impl UpkeepTask for Seldom {
    fn name(&self) -> &'static str {
        "waiting"
    }

    fn tend<'a>(&'a self, _: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            self.0.fetch_add(1, Ordering::Relaxed);
            let half_a_day = seconds(12 * 3_600);
            Ok(Round { if_changed: half_a_day, at_latest: Some(half_a_day), routine: None })
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_shorter_history_brings_the_next_round_forward_and_a_write_does_not() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1, SENSOR_DATA).await;
    let (node, upkeep_task) = (&nodes[0], Arc::new(Seldom(AtomicUsize::new(0))));
    let _upkeep =
        Upkeep::start(node.member.clone(), node.tables.clone(), vec![upkeep_task.clone()]);
    sleep(seconds(30)).await;
    node.write(&rows(0..1)).await;
    sleep(seconds(60)).await;
    assert_eq!(upkeep_task.0.load(Ordering::Relaxed), 1);
    let shorter = Alteration::default().set_option("history", Some("10 seconds"));
    node.tables.alter(&node.snapshot().await, shorter, None).await?;
    sleep(seconds(60)).await;
    assert_eq!(upkeep_task.0.load(Ordering::Relaxed), 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_file_that_the_store_withholds_holds_up_no_other_and_is_merged_later() {
    // Without a retention, a small file that is alone is left as it is.
    let (store, mut nodes) = farm(0, Profile::near(), 1, &[("retention", "400 days")]).await;
    for batch in 0..40 {
        nodes[0].write(&rows(batch..batch + 1)).await;
    }
    let written = Vec::from_iter(nodes[0].snapshot().await.files().map(|file| file.key.clone()));
    let withheld = written[3].clone();
    nodes[0].link.refuse(move |_, key| key == withheld);
    nodes[0].begin_upkeep();
    let unmerged = async || {
        sleep(seconds(150)).await;
        let snapshot = nodes[0].snapshot().await;
        Vec::from_iter(written.iter().filter(|key| snapshot.file(key).is_some()))
    };
    assert_eq!(unmerged().await, [&written[3]]);
    nodes[0].link.heal();
    assert!(unmerged().await.is_empty());
    Audit::of(&store).assert_holds(0..40);
}

#[tokio::test(start_paused = true)]
async fn a_table_that_was_dropped_long_ago_is_no_longer_polled() {
    let (store, mut nodes) = farm(0, Profile::near(), 1, &[("history", "5s")]).await;
    nodes[0].begin_all_upkeep();
    nodes[0].tables.drop_table(&readings(), None).await.expect("it is dropped");
    sleep(seconds(600)).await;
    let polls = Arc::new(AtomicUsize::new(0));
    let count = polls.clone();
    store.set_witness(move |event| {
        let is_poll = matches!(event, Event::Looked(key) if key.starts_with("tables/readings/"));
        count.fetch_add(is_poll.into(), Ordering::Relaxed);
    });
    sleep(seconds(600)).await;
    assert_eq!(polls.load(Ordering::Relaxed), 0, "B78: a dropped table is polled for ever");
}

/// The node that makes it again does no upkeep, so no upkeep owner learns of it by winning a version.
#[tokio::test(start_paused = true)]
async fn a_table_that_is_made_again_long_after_its_drop_is_tended_again() {
    let (store, mut nodes) = farm(0, Profile::near(), 4, &[("history", "5s")]).await;
    nodes[1..].iter_mut().for_each(Node::begin_all_upkeep);
    nodes[0].tables.drop_table(&readings(), None).await.expect("it is dropped");
    sleep(seconds(1_800)).await;
    let polls = Arc::new(AtomicUsize::new(0));
    let count = polls.clone();
    store.set_witness(move |event| {
        let is_poll = matches!(event, Event::Looked(key) if key.contains("/readings/"));
        count.fetch_add(is_poll.into(), Ordering::Relaxed);
    });
    sleep(seconds(3_600)).await;
    assert_eq!(polls.load(Ordering::Relaxed), 0);

    let options = SENSOR_DATA.iter().map(|(name, value)| (name.to_string(), value.to_string()));
    let (name, schema) = (readings(), rows(0..0).schema());
    nodes[0].tables.create(&name, &schema, &options.collect(), None).await.expect("it is made");
    trickle(&nodes[0], 0..100, 1).await;
    assert!(nodes[0].until_tidy(seconds(90)).await.files < 5);
}
