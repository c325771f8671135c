//! Summaries and packs that are older than a column serve the questions that name it.

use apiary_bucket::Env;

use super::old_tables::{count_fetches, old_farm};
use super::packs::{add_files, pack};
use super::questions::Questions;
use super::{check, compact_into, empty_farm, explain, readings};
use crate::Node;

const ADD: &str = "ALTER TABLE readings ADD COLUMN site VARCHAR, ADD COLUMN ph DOUBLE, \
                   SET (series = 'field,sensor,site')";
const BY_SERIES: [&str; 4] = [
    "SELECT field, sensor, site, count(*), avg(depth), count(ph), max(ph) FROM readings GROUP BY ALL",
    "SELECT date_trunc('day', ts), avg(depth) FROM readings WHERE site IS NULL GROUP BY 1",
    "SELECT date_trunc('day', ts), field, avg(depth) FROM readings GROUP BY ALL",
    "SELECT DISTINCT ON (sensor, site) * FROM readings ORDER BY sensor, site, ts DESC",
];

/// Like [`add_files`], with the new columns. They have what `mode` and `depth` do, but for the NULLs of one sensor.
async fn add_tagged_files(node: &Node, cells: std::ops::Range<i64>) {
    for cell in cells {
        let start = chrono::DateTime::from_timestamp(1_791_590_400 + cell * 8 * 3_600, 0).unwrap();
        let insert = readings(&start.format("%FT%T").to_string(), 1.43, 20_100);
        let rows = &insert[insert.find("SELECT").unwrap()..];
        let insert = format!(
            "INSERT INTO readings SELECT *, CASE WHEN s <> 's2' THEN m END, CASE WHEN s <> 's2' THEN d END
             FROM ({rows}) AS old(t, f, s, m, a, b, c, d)"
        );
        node.ask(&insert).await.unwrap();
        let hour = start.timestamp() / 3_600;
        compact_into(node, Some(hour..hour + 8)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_and_packs_from_before_a_tag_and_after_it_are_packed_and_asked_together() {
    let writer = empty_farm().await;
    add_files(&writer, 0..44).await;
    pack(&writer).await;
    let stored =
        || ["tables/readings/data/", "summaries/", "packs/"].map(|it| writer.store.contents(it));
    let before = stored();
    writer.ask(ADD).await.unwrap();
    let reader = pack(&writer).await;
    assert!(stored() == before);
    for sql in BY_SERIES {
        let plan = explain(&reader, sql).await;
        assert!(
            check(&reader, sql).await && plan.contains("packed") && !plan.contains("raw"),
            "{plan}"
        );
    }

    add_tagged_files(&writer, 44..67).await;
    let reader = pack(&writer).await;
    for sql in BY_SERIES {
        let plan = explain(&reader, sql).await;
        assert!(check(&reader, sql).await && !plan.contains("raw"), "{sql}\n{plan}");
        // The cumulative pack has the three newest too.
        assert!(plan.contains("64 files") || plan.contains("67 files"), "{sql}\n{plan}");
    }
    let counts = "SELECT count(*), count(site), count(ph) FROM readings";
    assert_eq!(reader.ask(counts).await.unwrap(), ["1346700 423775 423775"]);
    let only_new = "SELECT array_agg(ts) FROM readings WHERE site = 'live' OR ph > 3";
    assert!(explain(&reader, only_new).await.starts_with("readings, 23 files: raw"));

    let (mut questions, mut packed) = (Questions(Env::simulated(4)), 0);
    for asked in 0..240 {
        let sql = match asked % 4 {
            0 => questions.about_values(),
            1 => questions.about_extremes(),
            _ => questions.next(),
        };
        let sql = sql.replace("mode", "site").replace("site()", "mode()").replace("depth", "ph");
        packed += usize::from(
            check(&reader, &sql).await && explain(&reader, &sql).await.contains("packed"),
        );
    }
    assert!(packed > 60, "only {packed} used packs");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_by_a_new_tag_opens_no_closed_pack() {
    let writer = old_farm(44).await;
    writer.ask(ADD).await.unwrap();
    let reader = Node::start(&writer.store);
    let fetches = count_fetches(&reader);
    for sql in BY_SERIES {
        reader.ask(sql).await.unwrap();
        assert_eq!(fetches(), [0, 0], "{sql}");
    }
    for sql in BY_SERIES {
        assert!(check(&reader, sql).await, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_summaries_come_back_after_an_empty_column_has_left_the_series() {
    let node = empty_farm().await;
    node.ask(&ADD.replace("site'", "site,ph'")).await.unwrap();
    add_files(&node, 0..1).await;
    node.ask("ALTER TABLE readings SET (series = 'field,sensor')").await.unwrap();
    let summaries = node.store.contents("summaries/");
    summaries.keys().for_each(|key| node.store.damage(key, None));
    assert!(node.tables.restore_summaries(summaries.keys().next().unwrap()).await.unwrap());
    assert!(node.store.contents("summaries/") == summaries);
}
