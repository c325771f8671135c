//! The proxy's faults, as a real S3 client meets them in front of the real store.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::{Duration, Instant};

use apiary_lab::proxy::{Bandwidth, Connections, Router};
use apiary_lab::rig::{PREFIX, s3_client};
use apiary_lab::{Cut, Match, Outage, Profile, Rig, RigConfig, Scope, Stage, Verb};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, Result, RetryConfig};
use serde_json::json;
use tokio::time::{sleep, timeout};

/// Long enough for a request that nothing stops to have been answered.
const MOMENT: Duration = Duration::from_secs(1);

type Store = Arc<dyn ObjectStore>;

async fn rig(profile: Profile) -> Rig {
    Rig::start(RigConfig::new("no nodes are started").profile(profile)).await.unwrap()
}

/// A client that never retries, so that it shows each fault as it is.
fn node(rig: &Rig, index: usize, site: &str) -> Store {
    let endpoint = rig.proxy().open_port(Some(index), site).unwrap();
    let store =
        s3_client(&endpoint).with_retry(RetryConfig { max_retries: 0, ..Default::default() });
    Arc::new(PrefixStore::new(store.build().unwrap(), PREFIX))
}

async fn claim(store: &Store, key: &str) -> Result<()> {
    store.put_opts(&key.into(), "mine".into(), PutMode::Create.into()).await.map(drop)
}

async fn exists(rig: &Rig, key: &str) -> bool {
    rig.bucket().head(&key.into()).await.is_ok()
}

async fn list(store: &Store, prefix: &str) -> Vec<(String, u64)> {
    let objects = store.list(Some(&prefix.into()));
    objects.map_ok(|object| (object.location.to_string(), object.size)).try_collect().await.unwrap()
}

#[tokio::test]
async fn every_kind_of_request_passes_with_its_signature_and_is_counted() {
    let rig = rig(Profile::DIRECT).await;
    let (store, other) = (node(&rig, 0, "a"), node(&rig, 1, "a"));
    let mut record = rig.proxy().watch(Match::any());
    let data = Path::parse("tables/t/day=1/a b&c.parquet").unwrap();

    claim(&other, "tables/t/_delta_log/0.json").await.unwrap();
    let lost = claim(&store, "tables/t/_delta_log/0.json").await;
    assert!(matches!(lost, Err(Error::AlreadyExists { .. })));
    store.put(&data, vec![7; 1_000_000].into()).await.unwrap();
    assert_eq!(store.get_range(&data, 100..600_100).await.unwrap(), vec![7; 600_000]);
    assert_eq!(store.head(&data).await.unwrap().size, 1_000_000);
    assert_eq!(list(&store, "tables").await.len(), 2);
    let both = stream::iter([Ok(data.clone()), Ok("nodes/n/0".into())]).boxed();
    store.delete_stream(both).try_collect::<Vec<_>>().await.unwrap();

    let counts = rig.proxy().counts();
    let requests = counts.by(|label| format!("{:?} {} {}", label.node, label.verb, label.class));
    assert!(requests.values().all(|count| count.requests == 1));
    assert_eq!(
        requests.keys().collect::<Vec<_>>(),
        [
            "Some(0) DELETE data",
            "Some(0) GET data",
            "Some(0) HEAD data",
            "Some(0) LIST tables",
            "Some(0) PUT data",
            "Some(0) PUT ledger",
            "Some(1) PUT ledger",
        ]
    );
    assert_eq!(counts.of(Verb::Put).bytes_up, 1_000_008);
    assert_eq!(counts.of(Verb::Get).bytes_down, 600_000);
    assert_eq!(counts.of(Verb::Head).bytes_down, 0);

    let record = record.drain();
    let statuses: Vec<_> = record.iter().map(|exchange| exchange.replied.unwrap()).collect();
    assert_eq!(statuses, [200, 412, 200, 206, 200, 200, 200]);
    assert!(record[0].if_absent && !record[2].if_absent);
    assert_eq!((&*record[6].key, &*record[6].more_keys[0]), (data.as_ref(), "nodes/n/0"));
}

#[tokio::test]
async fn a_stale_listing_lacks_new_keys_and_keeps_deleted_ones_while_reads_are_fresh() {
    let lag = Duration::from_secs(5);
    let rig = rig(Profile::DIRECT).await;
    for key in ["d/deleted", "d/rewritten"] {
        rig.bucket().put(&key.into(), "old".into()).await.unwrap();
    }
    rig.proxy().set_profile(Profile { listing_lag: lag, ..Profile::DIRECT }).await.unwrap();
    let store = node(&rig, 0, "a");

    store.delete(&"d/deleted".into()).await.unwrap();
    store.put(&"d/rewritten".into(), "newer".into()).await.unwrap();
    let mut upload = store.put_multipart(&"d/created".into()).await.unwrap();
    upload.put_part("in parts".into()).await.unwrap();
    upload.complete().await.unwrap();

    assert_eq!(list(&store, "d").await, [("d/deleted".into(), 3), ("d/rewritten".into(), 3)]);
    assert!(store.head(&"d/created".into()).await.is_ok());
    assert!(store.head(&"d/deleted".into()).await.is_err());
    sleep(lag).await;
    assert_eq!(list(&store, "d").await, [("d/created".into(), 8), ("d/rewritten".into(), 5)]);
}

#[tokio::test]
async fn a_listing_that_has_caught_up_is_the_stores_own_across_pages_and_directories() {
    let rig = rig(Profile { listing_lag: Duration::from_millis(1), ..Profile::DIRECT }).await;
    let store = node(&rig, 0, "a");
    let keys = (0..600).flat_map(|n| [format!("d/{n}/x"), format!("d/{n}/y"), format!("d/f&{n}")]);
    stream::iter(keys)
        .for_each_concurrent(32, async |key| claim(&store, &key).await.unwrap())
        .await;
    sleep(Duration::from_millis(10)).await;

    assert_eq!(list(&store, "d").await, list(rig.bucket(), "d").await);
    let (prefix, offset) = (Path::from("d"), Path::from("d/5/x"));
    let page = async |store: &Store| {
        let listing = store.list_with_delimiter(Some(&prefix)).await.unwrap();
        let later = store.list_with_offset(Some(&prefix), &offset).count().await;
        (listing.common_prefixes, listing.objects.len(), later)
    };
    assert_eq!(page(&store).await, page(rig.bucket()).await);
}

#[tokio::test]
async fn a_write_whose_reply_is_lost_has_been_applied() {
    let rig = rig(Profile { lost_reply_share: 1.0, ..Profile::DIRECT }).await;
    let store = node(&rig, 0, "a");
    let mut record = rig.proxy().watch(Match::any());
    let (mut errors, mut silences) = (0, 0);
    for key in (0..8).map(|n| format!("k{n}")) {
        match timeout(MOMENT, claim(&store, &key)).await {
            Ok(outcome) => errors += usize::from(outcome.is_err()),
            Err(_) => silences += 1,
        }
        assert!(record.next().await.succeeded() && exists(&rig, &key).await);
    }
    assert!(errors > 0 && silences > 0 && errors + silences == 8);
}

#[tokio::test]
async fn a_late_write_lands_after_its_sender_has_given_up() {
    let late_write_delay = Duration::from_secs(5);
    let rig = rig(Profile { late_write_share: 1.0, late_write_delay, ..Profile::DIRECT }).await;
    let mut record = rig.proxy().watch(Match::any());

    assert!(timeout(MOMENT, claim(&node(&rig, 0, "a"), "k")).await.is_err());
    assert!(!exists(&rig, "k").await);
    let write = record.next().await;
    assert!(write.store.unwrap().sent - write.received > late_write_delay.mul_f64(0.99));
    assert!(exists(&rig, "k").await);
}

#[tokio::test]
async fn the_seed_decides_which_requests_are_refused_and_those_are_not_applied() {
    let refusals = async |seed| {
        let profile = Profile { refused_share: 0.5, ..Profile::DIRECT };
        let config = RigConfig { seed, profile, ..RigConfig::new("no nodes are started") };
        let rig = Rig::start(config).await.unwrap();
        let store = node(&rig, 0, "a");
        let mut refusals = Vec::new();
        for key in (0..40).map(|n| format!("k{n}")) {
            let refused = claim(&store, &key).await.is_err();
            assert_ne!(refused, exists(&rig, &key).await);
            refusals.push(refused);
        }
        refusals
    };
    let (first, again, other) = tokio::join!(refusals(1), refusals(1), refusals(2));
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[tokio::test]
async fn a_trap_before_the_store_lets_a_rival_win_and_then_delivers_the_held_write() {
    let rig = rig(Profile::DIRECT).await;
    let (zombie, rival) = (node(&rig, 0, "a"), node(&rig, 1, "a"));
    let mut trap =
        rig.proxy().trap(Match::any().node(0).verb(Verb::Put).key("slots/*"), Stage::BeforeStore);

    for key in ["slots/0", "slots/1"] {
        tokio::select! {
            _ = claim(&zombie, key) => panic!("the write was not held"),
            caught = trap.caught() => assert_eq!(caught.key, key),
        }
    }
    claim(&zombie, "elsewhere").await.unwrap();
    claim(&rival, "slots/0").await.unwrap();

    let mut outcomes: Vec<_> = trap
        .release()
        .await
        .into_iter()
        .map(|held| (held.store.unwrap().status, held.key))
        .collect();
    outcomes.sort();
    assert_eq!(outcomes, [(200, "slots/1".into()), (412, "slots/0".into())]);
    claim(&zombie, "slots/2").await.unwrap();
}

#[tokio::test]
async fn a_trap_after_the_store_holds_only_the_reply() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    let mut trap = rig.proxy().trap(Match::any(), Stage::AfterStore);
    let write = tokio::spawn(async move { claim(&store, "k").await });

    assert!(trap.caught().await.succeeded() && exists(&rig, "k").await);
    sleep(MOMENT).await;
    assert!(!write.is_finished());
    drop(trap);
    write.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_cut_stops_only_its_scope_and_only_its_way() {
    let rig = rig(Profile::DIRECT).await;
    let nodes = [(0, "a"), (1, "a"), (2, "b"), (3, "b")].map(|(n, site)| node(&rig, n, site));
    let mut deaf = rig.proxy().watch(Match::any().node(2));
    rig.proxy().cut(Scope::Site("a".into()), Cut::Both);
    rig.proxy().cut(Scope::Node(2), Cut::Replies);

    claim(&nodes[3], "k3").await.unwrap();
    assert!(timeout(MOMENT, claim(&nodes[2], "k2")).await.is_err());
    assert!(deaf.next().await.succeeded());
    assert!(timeout(MOMENT, claim(&nodes[1], "given up")).await.is_err());
    let mut waiting = Box::pin(claim(&nodes[0], "k0"));
    assert!(timeout(MOMENT, &mut waiting).await.is_err());
    assert!(!exists(&rig, "k0").await);

    rig.proxy().heal(Scope::Site("a".into()));
    waiting.await.unwrap();
    assert!(timeout(MOMENT, claim(&nodes[2], "still deaf")).await.is_err());
    assert!(!exists(&rig, "given up").await);
}

#[tokio::test]
async fn nothing_is_applied_during_an_outage_of_any_kind() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    for outage in [Outage::Unavailable, Outage::Reset, Outage::Silent] {
        rig.proxy().set_outage(Some(outage));
        match outage {
            Outage::Silent => assert!(timeout(MOMENT, claim(&store, "k")).await.is_err()),
            _ => assert!(claim(&store, "k").await.is_err()),
        }
        assert!(!exists(&rig, "k").await);
    }
    rig.proxy().set_outage(None);
    claim(&store, "after").await.unwrap();
}

#[tokio::test]
async fn throttling_refuses_what_is_beyond_the_rate() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    let started = Instant::now();
    rig.proxy().set_throttle(Some(5));
    let outcomes = join_all((0..200).map(async |n| claim(&store, &format!("k{n}")).await)).await;
    let admitted = outcomes.iter().filter(|outcome| outcome.is_ok()).count() as f64;
    assert!((5.0..=5.0 + 5.0 * started.elapsed().as_secs_f64()).contains(&admitted));
}

#[tokio::test]
async fn the_nodes_of_a_site_share_its_link_each_way() {
    let bandwidth = Some(Bandwidth { down_mbit_per_s: 16.0, up_mbit_per_s: 8.0 });
    let rig = rig(Profile { bandwidth, ..Profile::DIRECT }).await;
    let nodes = [node(&rig, 0, "a"), node(&rig, 1, "a")];
    let key = Path::from("k");

    let started = Instant::now();
    let upload = async |store: &Store| store.put(&key, vec![1; 500_000].into()).await.unwrap();
    join_all(nodes.iter().map(upload)).await;
    assert!(started.elapsed() > Duration::from_millis(990));

    let started = Instant::now();
    let download = async |store: &Store| store.get(&key).await.unwrap().bytes().await.unwrap();
    assert_eq!(join_all(nodes.iter().map(download)).await, [vec![1; 500_000], vec![1; 500_000]]);
    assert!(started.elapsed() > Duration::from_millis(490));
}

#[tokio::test]
async fn a_trip_lasts_until_its_reply_has_passed_the_link_and_counts_only_what_did() {
    let bandwidth = Some(Bandwidth { down_mbit_per_s: 8.0, up_mbit_per_s: 8.0 });
    let rig = rig(Profile { bandwidth, ..Profile::RURAL_QUEUED }).await;
    let store = node(&rig, 0, "a");
    rig.bucket().put(&"small".into(), vec![1; 500_000].into()).await.unwrap();
    rig.bucket().put(&"large".into(), vec![1; 50_000_000].into()).await.unwrap();
    rig.proxy().take_trips();

    store.get(&"small".into()).await.unwrap().bytes().await.unwrap();
    drop(store.get(&"large".into()).await.unwrap());
    let mut trips = Vec::new();
    while trips.len() < 2 {
        sleep(Duration::from_millis(50)).await;
        trips.extend(rig.proxy().take_trips());
    }
    let [small, large] = &trips[..] else { panic!("there were two requests: {trips:?}") };
    assert_eq!((&*small.key, small.is_answered, small.bytes_down), ("small", true, 500_000));
    assert!(small.ended - small.began > Duration::from_millis(490));
    assert!(!large.is_answered && large.bytes_down < 25_000_000, "{large:?}");
}

#[tokio::test]
async fn a_store_can_be_made_to_ignore_put_if_absent() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    rig.bucket().put(&"k".into(), "the first".into()).await.unwrap();
    rig.proxy().set_ignores_if_absent(true);
    claim(&store, "k").await.unwrap();
    assert_eq!(store.get(&"k".into()).await.unwrap().bytes().await.unwrap(), "mine");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sharded_bucket_decides_lists_and_deletes_as_one() {
    let shards = join_all((0..5).map(|_| rig(Profile::DIRECT))).await;
    let addresses =
        Vec::from_iter(shards.iter().map(|it| it.store_endpoint().replace("http://", "")));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let store = s3_client(&format!("http://{}", listener.local_addr().unwrap())).build().unwrap();
    let store: Store = Arc::new(PrefixStore::new(store, PREFIX));
    tokio::spawn(Arc::new(Router::new(&addresses).unwrap()).serve(listener));

    let mut keys = Vec::from_iter((0..1_100).map(|it| format!("d/{it:04}/a&b")));
    stream::iter(&keys)
        .for_each_concurrent(16, async |key| claim(&store, key).await.unwrap())
        .await;
    assert!(matches!(claim(&store, &keys[7]).await, Err(Error::AlreadyExists { .. })));
    assert_eq!(store.get_range(&keys[7].as_str().into(), 1..3).await.unwrap(), "in");
    for shard in &shards {
        assert!((150..300).contains(&list(shard.bucket(), "d").await.len()));
    }
    // One shard with far more than its share of a page must not make the others' keys skip its own.
    for key in (0..500).map(|it| format!("d/0000/crowd-{it:03}")) {
        claim(shards[0].bucket(), &key).await.unwrap();
        keys.push(key);
    }
    let listed = async || Vec::from_iter(list(&store, "d").await.into_iter().map(|(key, _)| key));
    let (spread, crowd) = (keys[..1_100].to_vec(), keys[1_100..].to_vec());
    keys.sort();
    assert_eq!(listed().await, keys);
    let folders = store.list_with_delimiter(Some(&"d".into())).await.unwrap().common_prefixes;
    assert_eq!(folders.len(), 1_100);

    let spread = stream::iter(spread).map(|key| Ok(key.into())).boxed();
    store.delete_stream(spread).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(listed().await, crowd);
}

fn inject(rig: &Rig, fault: serde_json::Value) {
    rig.proxy().inject("fault", serde_json::from_value(fault).unwrap());
}

async fn read(store: &Store, key: &str) -> Result<Vec<u8>> {
    Ok(store.get(&key.into()).await?.bytes().await?.into())
}

#[tokio::test]
async fn an_injection_strikes_only_its_node_pattern_and_body_and_only_once_if_told_so() {
    let rig = rig(Profile::DIRECT).await;
    let (store, other) = (node(&rig, 0, "a"), node(&rig, 1, "a"));
    inject(
        &rig,
        json!({"action": "refuse", "status": 500, "match": "^PUT .*/hit/", "nodes": [0], "contains": "mine", "once": true}),
    );

    claim(&other, "hit/other-node").await.unwrap();
    claim(&store, "other-key").await.unwrap();
    store.put(&"hit/other-body".into(), "theirs".into()).await.unwrap();
    assert!(rig.proxy().struck_by("fault").is_none());
    claim(&store, "hit/1").await.unwrap_err();
    claim(&store, "hit/2").await.unwrap();

    assert!(!exists(&rig, "hit/1").await);
    let struck = rig.proxy().struck_by("fault").unwrap();
    assert_eq!((struck.node, struck.line.as_str()), (Some(0), "PUT /lab/farm/hit/1"));
    assert_eq!(rig.proxy().injected(), [("refuse".to_owned(), 1)].into());
}

#[tokio::test]
async fn an_injection_decides_whether_a_write_lands_and_whether_its_sender_is_told() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    for (action, is_acknowledged, landings) in
        [("drop", false, 0), ("late", false, 1), ("lose_reply", false, 1), ("replay", true, 2)]
    {
        let mut record = rig.proxy().watch(Match::any().key(action));
        inject(&rig, json!({"action": action, "match": "^PUT", "status": 500, "secs": 0.2}));
        let written = store.put(&action.into(), "x".into()).await;
        rig.proxy().withdraw("fault");

        assert_eq!(written.is_ok(), is_acknowledged, "{action}");
        for _ in 0..landings {
            assert!(record.next().await.succeeded(), "{action}");
        }
        assert!(timeout(MOMENT, record.next()).await.is_err(), "{action}");
    }
}

#[tokio::test]
async fn an_injection_flips_truncates_or_repeats_a_reply() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    rig.bucket().put(&"d/old".into(), vec![0; 100].into()).await.unwrap();

    inject(&rig, json!({"action": "flip", "match": "^GET", "once": true}));
    let flipped = read(&store, "d/old").await.unwrap();
    assert_eq!(flipped.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);

    inject(&rig, json!({"action": "truncate", "match": "^GET", "once": true}));
    read(&store, "d/old").await.unwrap_err();

    inject(&rig, json!({"action": "stale", "match": "list-type", "secs": 600}));
    let before = list(&store, "d").await;
    claim(&store, "d/new").await.unwrap();
    assert_eq!(list(&store, "d").await, before);
    rig.proxy().withdraw("fault");
    assert_eq!(list(&store, "d").await.len(), 2);
}

#[tokio::test]
async fn a_killed_store_comes_back_with_its_objects() {
    let rig = rig(Profile::DIRECT).await;
    let store = node(&rig, 0, "a");
    claim(&store, "kept").await.unwrap();

    rig.kill_store();
    read(&store, "kept").await.unwrap_err();
    rig.start_store().await.unwrap();

    assert_eq!(read(&node(&rig, 1, "a"), "kept").await.unwrap(), b"mine");
}

#[tokio::test]
async fn a_new_connection_costs_two_round_trips_and_an_idle_one_is_closed() {
    let (round_trip, idle_limit) = (Duration::from_millis(300), Duration::from_secs(2));
    let connections = Some(Connections { round_trip, idle_limit });
    let rig = rig(Profile { connections, ..Profile::DIRECT }).await;
    let at = ([127, 0, 0, 1], 0).into();
    let (endpoint, certificate) = rig.proxy().open_tls_port_at(at, Some(0), "a").unwrap();
    let trusted = object_store::Certificate::from_pem(certificate.as_bytes()).unwrap();
    let options = object_store::ClientOptions::new().with_root_certificate(trusted);
    let store = s3_client(&endpoint).with_client_options(options).build().unwrap();
    rig.proxy().take_record();

    for (pause, round_trips, opened) in [(0, 3, 1), (0, 1, 0), (5, 3, 1)] {
        sleep(Duration::from_secs(pause)).await;
        let started = Instant::now();
        store.put(&"key".into(), "1".into()).await.unwrap();
        assert!(started.elapsed() > round_trip * round_trips - Duration::from_millis(10));
        assert_eq!(rig.proxy().take_record().openings.len(), opened);
    }
}
