//! Summaries and packs follow a column through a rename, and never give a dropped one's values to its namesake.

use apiary_bucket::Env;

use super::packs::{add_files, pack};
use super::questions::Questions;
use super::{check, empty_farm, explain};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_summaries_and_packs_from_before_a_rename_or_a_drop_serve_after_it() {
    let writer = empty_farm().await;
    add_files(&writer, 0..20).await;
    let reader = pack(&writer).await;
    let mut questions = Questions(Env::simulated(6));
    let mut asked = Vec::new();
    while asked.len() < 90 {
        let sql = match asked.len() % 3 {
            0 => questions.about_values(),
            1 => questions.about_extremes(),
            _ => questions.next(),
        };
        if !sql.contains("price") {
            asked.push((check(&reader, &sql).await, sql));
        }
    }
    let totals = "SELECT sensor, count(moisture), max(moisture), min(depth), max(ts) FROM readings GROUP BY 1 ORDER BY 1";
    let right = reader.ask(totals).await.unwrap();
    let stored =
        || ["tables/readings/data/", "summaries/", "packs/"].map(|it| writer.store.contents(it));
    let before = stored();

    writer
        .run(&["ALTER TABLE readings SET (column_mapping = 'true'), RENAME moisture TO z, RENAME depth TO moisture, \
                RENAME z TO depth, RENAME sensor TO probe, DROP price, ADD price DOUBLE"])
        .await;
    let renamed = |sql: &str| {
        let sql = sql.replace("moisture", "\0").replace("depth", "moisture");
        sql.replace('\0', "depth").replace("sensor", "probe")
    };
    let reader = pack(&writer).await;
    assert!(stored() == before);
    assert_eq!(reader.ask(&renamed(totals)).await.unwrap(), right);
    assert!(explain(&reader, &renamed(totals)).await.contains("packed"));
    for (used_summaries, sql) in &asked {
        assert!(check(&reader, &renamed(sql)).await >= *used_summaries, "{sql}");
    }
    let prices = "SELECT count(price), max(price), median(price) FROM readings";
    assert_eq!(reader.ask(prices).await.unwrap(), ["0 NULL NULL"]);
}
