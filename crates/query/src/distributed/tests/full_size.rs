//! The plans of scans of six months on 700 nodes. Only the table's entries are there, and no rows.

use chrono::DateTime;
use serde_json::Value;

use super::copies::rig;
use crate::distributed::sizes::{MAX_DIRECT_TASKS, Sizes};
use crate::distributed::{Home, Homes, Spread};

const FILES: i64 = 13_105;
const FILE_SECONDS: i64 = 1_200;
const NODES: usize = 700;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scans_of_the_farm_run_on_the_cards_and_no_task_reads_hundreds_of_others() {
    let mut rig = rig().await;
    rig.edit_files("t", |files| {
        let model =
            files.iter().find(|it| it["tags"].to_string().contains("xxh64\\")).unwrap().clone();
        let file = |number: i64| {
            let (mut file, first) = (model.clone(), number * FILE_SECONDS);
            let time = |seconds| DateTime::from_timestamp(seconds, 0).unwrap().to_rfc3339().into();
            let mut stats: Value = serde_json::from_str(file["stats"].as_str().unwrap()).unwrap();
            stats["numRecords"] = (FILE_SECONDS * 2_500).into();
            stats["minValues"]["ts"] = time(first);
            stats["maxValues"]["ts"] = time(first + FILE_SECONDS - 1);
            file["stats"] = stats.to_string().into();
            file["path"] = format!("data/{number}.parquet").into();
            file
        };
        *files = (0..FILES).map(file).collect();
    });
    let home = |number| Home { site: number as u32 % 40, ..Home::numbered(number) };
    let homes = Homes { present: (0..NODES as u64).map(home).collect(), away: Vec::new() };
    let sizes = Sizes::of(&Spread { nodes: NODES, threads: 4, force: false }).among(homes);

    let w = "OVER (PARTITION BY sensor ORDER BY ts)";
    let drops = |rows: &str, w: &str| {
        format!(
            "SELECT count(*) FROM (SELECT x, lag(x) {w} AS before FROM {rows}) WHERE x < before"
        )
    };
    let islands = |rows: &str| {
        format!(
            "SELECT sensor, max(n) FROM (SELECT sensor, count(*) AS n FROM
               (SELECT sensor, sum(changed) {w} AS run FROM
                 (SELECT *, CASE WHEN x = lag(x) {w} THEN 0 ELSE 1 END AS changed FROM {rows}))
             GROUP BY sensor, run) GROUP BY 1"
        )
    };
    let daily = "SELECT max(it) FROM
        (SELECT sum(x) OVER (PARTITION BY sensor, ts::date ORDER BY ts) AS it FROM t WHERE field = 3)";
    let running = format!("SELECT count(*) FROM (SELECT x, sum(x) {w} AS it FROM t) WHERE x > it");
    let above_mean = "SELECT count(*) FROM t
        JOIN (SELECT sensor, avg(x * id) AS mean FROM t GROUP BY 1) m USING (sensor) WHERE x > mean";
    let (everywhere, one_a_day) = (690..=NODES, 150..=183);
    for (sql, tasks) in [
        ("SELECT field, corr(x, id) FROM t GROUP BY 1".to_owned(), &everywhere),
        (drops("t", w), &everywhere),
        (drops("t WHERE field = 3", w), &everywhere),
        (daily.to_owned(), &everywhere),
        (running, &everywhere),
        (above_mean.to_owned(), &everywhere),
        (islands("t"), &everywhere),
        (islands("t WHERE field = 3"), &everywhere),
        ("SELECT corr(x, id) FROM t WHERE sensor = 3".to_owned(), &one_a_day),
        (drops("t WHERE sensor = 3", "OVER (ORDER BY ts)"), &one_a_day),
    ] {
        let plan = rig.plan(&sql, sizes.clone()).await.unwrap();
        let stages = plan.stages();
        println!(
            "{} bytes, {:?}",
            plan.encode().len(),
            Vec::from_iter(stages.iter().map(|it| it.tasks))
        );
        assert!(
            stages[0].has_parts && tasks.contains(&stages[0].tasks),
            "{sql}: {}",
            stages[0].tasks
        );
        for stage in stages.iter().filter(|stage| stage.relay.is_none()) {
            assert!(stage.scan_tasks == 0 || stage.has_parts, "{sql}");
            assert!(stage.inputs.iter().all(|&it| stages[it].tasks <= MAX_DIRECT_TASKS), "{sql}");
        }
    }
}
