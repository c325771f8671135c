//! A table so old that its packs are closed answers as any other does, from a few of its entries.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::{Env, Verb};

use super::packs::{add_files, pack};
use super::questions::Questions;
use super::{check, create_farm, explain};
use crate::{Node, store};

const UNBOUNDED: [&str; 5] = [
    "SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings ORDER BY sensor, ts DESC",
    "SELECT sensor, max(ts) FROM readings GROUP BY 1",
    "SELECT count(*), min(ts), max(ts) FROM readings",
    "SELECT date_trunc('day', ts), field, avg(moisture) FROM readings GROUP BY 1, 2",
    "SELECT sensor, avg(depth) FROM readings WHERE depth IS NOT NULL GROUP BY 1",
];

/// The node that has written and packed so many `files`, of which it takes 16 to be recent.
pub(super) async fn old_farm(files: i64) -> Node {
    let node = Node::start(&store());
    node.tables.list_at_most(16);
    create_farm(&node).await;
    let strays = "INSERT INTO readings (ts, field, sensor, moisture) \
                  VALUES ('1970-01-01', 1, 's1', 5), ('2036-01-01', 2, 's2', NULL)";
    node.ask(strays).await.unwrap();
    super::compact_into(&node, None).await;
    add_listed_files(&node, files).await;
    pack(&node).await;
    node
}

/// Waits for each manifest list, since a busy writer skips some, and then merges manifests at other points. In so small
/// a table the oldest may then take in recent files. A real table's manifests are too short for that.
async fn add_listed_files(node: &Node, files: i64) {
    // A file takes two versions, and there is a list at every fourth from the 64th on.
    let is_listed = |file| file >= 30 && file % 2 == 0;
    let list = || node.store.contents("hints/readings/manifest-list");
    for file in 0..files {
        let before = list();
        add_files(node, file..file + 1).await;
        let (env, began) = (node.bucket.env(), node.bucket.env().now());
        while is_listed(file) && list() == before {
            assert!(env.since(began) < Duration::from_secs(60), "no list after file {file}");
            env.sleep(Duration::from_millis(10)).await;
        }
    }
}

fn closed_packs(node: &Node) -> Vec<String> {
    node.store.contents("packs/").into_keys().filter(|key| key.ends_with(".members")).collect()
}

/// How often `reader` has fetched the manifest of the oldest files, and the members of a closed pack.
pub(super) fn count_fetches(reader: &Node) -> impl Fn() -> [usize; 2] + use<> {
    let manifests = reader.store.contents("manifests/readings/").into_iter();
    let oldest = manifests.max_by_key(|it| it.1.len()).unwrap().0;
    let counts = Arc::new([AtomicUsize::new(0), AtomicUsize::new(0)]);
    let counted = Arc::clone(&counts);
    reader.link.refuse(move |verb, key| {
        counted[0].fetch_add(usize::from(verb == Verb::Get && key == oldest), Relaxed);
        counted[1].fetch_add(usize::from(verb == Verb::Get && key.ends_with(".members")), Relaxed);
        false
    });
    move || counts.each_ref().map(|count| count.swap(0, Relaxed))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_with_no_bound_on_time_fetches_no_old_manifest_and_none_is_kept() {
    let writer = old_farm(76).await;
    assert_eq!(closed_packs(&writer).len(), 8);
    let reader = Node::start(&writer.store);
    let fetches = count_fetches(&reader);
    for sql in UNBOUNDED {
        reader.ask(sql).await.unwrap();
        assert_eq!(fetches(), [0, 0], "{sql}");
    }
    let ragged =
        "SELECT field, avg(moisture) FROM readings WHERE ts > '2026-10-11T03:04:05' GROUP BY 1";
    let few_rows =
        "SELECT * FROM readings WHERE ts BETWEEN '2026-10-11T03:04:05' AND '2026-10-11T03:05:00'";
    for sql in [ragged, few_rows, ragged] {
        reader.ask(sql).await.unwrap();
        assert_eq!(fetches(), [1, 1], "{sql}");
    }
    for sql in UNBOUNDED.into_iter().chain([ragged]) {
        assert!(check(&reader, sql).await, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_questions_have_the_same_answers_from_closed_packs() {
    let writer = old_farm(76).await;
    let (reader, mut questions) = (Node::start(&writer.store), Questions(Env::simulated(3)));
    let mut packed = 0;
    for _ in 0..200 {
        let sql = questions.next();
        packed += usize::from(
            check(&reader, &sql).await && explain(&reader, &sql).await.contains("packed"),
        );
    }
    assert!(packed > 60, "only {packed} used packs");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_to_old_files_or_harm_to_the_fold_costs_only_time_and_is_mended() {
    let writer = old_farm(44).await;
    let (reader, store) = (Node::start(&writer.store), &writer.store);
    let all_are_right = async |reader: &Node| {
        for sql in UNBOUNDED {
            assert!(check(reader, sql).await, "{sql}");
        }
    };
    let is_mended = async || {
        let reader = pack(&writer).await;
        let fetches = count_fetches(&reader);
        assert_eq!(explain(&reader, UNBOUNDED[0]).await.matches("latest rows, packed").count(), 1);
        assert_eq!(fetches()[1], 0);
        let index = store.contents("packs/readings/index.1").into_values().next().unwrap();
        let index =
            apiary_upkeep::packs::Index::<apiary_planner::summary::Manifest>::decode(&index);
        assert!(index.unwrap().closed().count() >= 2);
        all_are_right(&reader).await;
    };
    all_are_right(&reader).await;
    for rows in ["ts BETWEEN '2026-10-13T01:00:00' AND '2026-10-13T01:01:00'", "ts < '1971-01-01'"]
    {
        writer.ask(&format!("DELETE FROM readings WHERE {rows}")).await.unwrap();
        all_are_right(&reader).await;
        is_mended().await;
    }
    for key in closed_packs(&writer).into_iter().take(2).chain(["packs/readings/fold".into()]) {
        store.damage(&key, Some("rubbish".into()));
    }
    all_are_right(&Node::start(store)).await;
    is_mended().await;
}
