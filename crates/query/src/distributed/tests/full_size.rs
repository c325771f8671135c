//! The plans of scans of six months on 700 nodes. Only the table's entries are there, and no rows.

use apiary_exec::scan::SLOWNESS_WITHOUT_A_DISK;
use chrono::DateTime;
use serde_json::Value;

use super::copies::{files, rig};
use super::rig::Rig;
use crate::distributed::sizes::{MAX_DIRECT_TASKS, Sizes};
use crate::distributed::{Home, Homes, Spread};

pub(super) const FILES: i64 = 13_105;
pub(super) const FILE_SECONDS: i64 = 1_200;
const NODES: usize = 700;
pub(super) const COPY_TAG: &str = "apiary.seriesCopy";

/// A table of so many `files` with copies, each of so many `seconds` and `rows`, of which one sensor has a tenth.
/// After them come some `fresh` ones of two million rows that have no copy, and overlap.
pub(super) async fn history(files: i64, seconds: i64, rows: i64, fresh: i64) -> Rig {
    let mut rig = rig().await;
    repeat_entries(&mut rig, "t", (files, seconds, rows), fresh, |_, _| {});
    rig
}

/// Gives `table` such entries in place of its own. Each, and the tag of its copy, is then put through `edit`.
pub(super) fn repeat_entries(
    rig: &mut Rig,
    table: &str,
    (files, seconds, rows): (i64, i64, i64),
    fresh: i64,
    edit: impl Fn(&mut Value, &mut Value),
) {
    rig.edit_files(table, |all| {
        let model =
            all.iter().find(|it| it["tags"].to_string().contains("xxh64\\")).unwrap().clone();
        let file = |number: i64| {
            let (mut file, first) = (model.clone(), number.min(files) * seconds);
            let time = |seconds| DateTime::from_timestamp(seconds, 0).unwrap().to_rfc3339().into();
            let parsed = |text: &Value| text.as_str().unwrap().parse::<Value>().unwrap();
            let (mut stats, mut copy) = (parsed(&file["stats"]), parsed(&file["tags"][COPY_TAG]));
            (stats["numRecords"], copy["most"]) = (rows.into(), (rows / 10).into());
            stats["minValues"]["ts"] = time(first);
            stats["maxValues"]["ts"] = time(first + seconds - 1);
            if number >= files {
                (stats["numRecords"], copy) = (2_000_000.into(), Value::Null);
            }
            edit(&mut file, &mut copy);
            file["stats"] = stats.to_string().into();
            file["tags"][COPY_TAG] = copy.to_string().into();
            file["tags"]["apiary.sliceMinutes"] = "5".into();
            if number > files {
                file["tags"]["apiary.sliceMinutes"] = "46080".into();
            }
            file["path"] = format!("data/{number}.parquet").into();
            file
        };
        *all = (0..files + fresh).map(file).collect();
    });
}

/// Has each file of `table` begin at the midnight before its first row, in row groups of an hour, as the pieces do
/// that a load leaves when it comes from many sides at once.
pub(super) fn overlap_within_days(rig: &mut Rig, table: &str) {
    rig.edit_files(table, |all| {
        for file in all.iter_mut().filter(|it| it["tags"][COPY_TAG] != "null") {
            let mut stats: Value = file["stats"].as_str().unwrap().parse().unwrap();
            let day = &stats["minValues"]["ts"].as_str().unwrap()[..10];
            stats["minValues"]["ts"] = format!("{day}T00:00:00Z").into();
            file["stats"] = stats.to_string().into();
            file["tags"]["apiary.sliceMinutes"] = "60".into();
        }
    });
}

pub(super) fn farm(slowness: u8) -> Sizes {
    let home = |number| Home { site: number as u32 % 40, slowness, ..Home::numbered(number) };
    let homes = Homes { present: (0..NODES as u64).map(home).collect(), away: Vec::new() };
    Sizes::of(&Spread { nodes: NODES, threads: 4, force: false }).among(homes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_files_of_uneven_series_and_slivers_of_many_files_are_read_from_the_cards() {
    let rig = history(12, 21_600, 16_000_000, 1).await;
    let is_on_cards =
        async |sql: &str, sizes| rig.plan(sql, sizes).await.unwrap().stages()[0].has_parts;
    let window = "SELECT sum(id * field) FROM
        (SELECT *, lag(x) OVER (PARTITION BY sensor ORDER BY ts) AS before FROM t WHERE ts > '1970-01-03 12:00')
        WHERE x < before";
    assert!(is_on_cards(window, farm(1)).await);

    let slivers = |files: i64| {
        let sliver =
            |first| format!("ts BETWEEN to_timestamp({first}) AND to_timestamp({first} + 60)");
        let slivers = Vec::from_iter((0..files).map(|file| sliver(file * 21_600)));
        format!("SELECT corr(x, id) FROM t WHERE {}", slivers.join(" OR "))
    };
    assert!(is_on_cards(&slivers(12), farm(1)).await);
    assert!(!is_on_cards(&slivers(3), farm(1)).await, "so few rows are fetched sooner");
    assert!(!is_on_cards(&slivers(12), farm(SLOWNESS_WITHOUT_A_DISK)).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scans_of_the_farm_run_on_the_cards_and_no_task_reads_hundreds_of_others() {
    let (rig, sizes) = (history(FILES, FILE_SECONDS, FILE_SECONDS * 2_500, 1).await, farm(1));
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
    let pulses = "SELECT sensor, count(*) FROM (SELECT *, avg(x) OVER
        (PARTITION BY sensor ORDER BY ts ROWS BETWEEN 300 PRECEDING AND 1 PRECEDING) AS usual FROM t)
        WHERE x > 1.1 * usual GROUP BY 1";
    let wettest_hour = format!(
        "SELECT sensor, max(hour) FROM (SELECT sensor, sum(step) OVER
           (PARTITION BY sensor ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING) AS hour FROM
           (SELECT sensor, ts, greatest(x - lag(x) {w}, 0) AS step FROM t)) GROUP BY 1"
    );
    let spells = format!(
        "SELECT sensor, count(*) FROM (SELECT sensor FROM
           (SELECT *, count(*) FILTER (WHERE x < 85) {w} AS spell FROM t) WHERE x >= 85
         GROUP BY sensor, spell HAVING max(ts) - min(ts) > INTERVAL '6 hours') GROUP BY 1"
    );
    let (everywhere, one_a_day) = (690..=NODES, 150..=183);
    for (sql, tasks) in [
        ("SELECT field, corr(x, id) FROM t GROUP BY 1".to_owned(), &everywhere),
        (drops("t", w), &everywhere),
        (drops("t WHERE field = 3", w), &everywhere),
        (daily.to_owned(), &everywhere),
        (pulses.to_owned(), &everywhere),
        (wettest_hour, &everywhere),
        (spells, &everywhere),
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

/// The manifests of the older files of such a table are fetched only when they are needed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn totals_are_sent_to_the_tiles_in_the_second_year_too() {
    let mut rig = history(2 * FILES, FILE_SECONDS, FILE_SECONDS * 2_500, 1).await;
    let small = files()[1][0].slice(0, 4).project(&[0]).unwrap();
    rig.options.clear();
    rig.add("small", small.schema(), [small]).await;
    let season = "t WHERE ts BETWEEN '1970-02-01' AND '1970-04-01'";
    let chosen = format!("{season} AND field IN (SELECT field FROM small)");
    let (whole, running) = ("OVER (PARTITION BY sensor)", "OVER (PARTITION BY sensor ORDER BY ts)");
    for rows in [
        format!("x - avg(x) {whole} AS it FROM {chosen}"),
        format!("sum(x) {running} AS it FROM {chosen}"),
        format!("lag(x) {running} - avg(x) {whole} AS it FROM {season}"),
        format!("sum(x) {running} / sum(x) {whole} AS it FROM {season}"),
        format!("avg(x) {whole} - avg(x) OVER (PARTITION BY field) AS it FROM {season}"),
    ] {
        let sql = format!("SELECT max(it) FROM (SELECT {rows})");
        let plan = rig.plan(&sql, farm(1)).await.unwrap();
        let text = plan.explain(&rig.context()).await.unwrap();
        assert!(plan.stages().iter().all(|it| it.scan_tasks == 0 || it.has_parts), "{sql}\n{text}");
        for moves_rows in ["Some series to each task", "mode=Partitioned", "PartitionWindowAggExec"]
        {
            assert!(!text.contains(moves_rows), "{sql}\n{text}");
        }
    }
}

/// Three days of the farm, and the overlapping files of the last 40 minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_live_table_is_not_shuffled_for_its_fresh_files_or_for_a_short_period() {
    let rig = history(216, FILE_SECONDS, FILE_SECONDS * 2_500, 3).await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts)";
    let changes =
        format!("(SELECT * FROM (SELECT *, lag(x) {w} AS before FROM t) WHERE x <> before)");
    let minutes =
        "(SELECT sensor, date_trunc('minute', ts) AS ts, avg(x * id) AS x FROM t GROUP BY 1, 2)";
    let pairs = "(SELECT sensor, ts, a.x * b.id AS x FROM t a JOIN t b USING (sensor, ts))";
    let steps = |rows: &str| format!("(SELECT x - lead(x) {w} AS x FROM {rows})");
    for (rows, is_in_series_order) in [
        (changes.clone(), true),
        (steps("t WHERE field = 3"), true),
        (steps(&changes), true),
        (steps(&format!("{changes} WHERE field = 3")), true),
        (pairs.to_owned(), false),
        (steps(pairs), false),
        (minutes.to_owned(), false),
        (steps(minutes), false),
        ("(SELECT median(x * 0.5) AS x FROM t GROUP BY sensor, ts::date)".into(), false),
        (
            "(SELECT ntile(9) OVER (PARTITION BY sensor, ts::date ORDER BY x) AS x FROM t)".into(),
            false,
        ),
    ] {
        let sql = format!("SELECT max(x) FROM {rows}");
        let plan = rig.plan(&sql, farm(1)).await.unwrap();
        let text = plan.explain(&rig.context()).await.unwrap();
        assert!(plan.stages()[0].has_parts && !text.contains("Shuffle of"), "{sql}\n{text}");
        assert_eq!(text.contains("series_order="), is_in_series_order, "{sql}\n{text}");
    }
    let islands = format!(
        "SELECT max(n) FROM (SELECT count(*) AS n FROM
           (SELECT sensor, count(nullif(x, 0)) {w} AS run FROM t) GROUP BY sensor, run)"
    );
    let plan = rig.plan(&islands, farm(1)).await.unwrap();
    assert_eq!(plan.stages().iter().filter(|it| it.scan_tasks > 0).count(), 1, "one pass");
}

/// The readers of every tile would each look through the whole backlog.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_whose_upkeep_is_hours_behind_is_not_cut_into_tiles() {
    let rig = history(36, FILE_SECONDS, FILE_SECONDS * 2_500, 6).await;
    for sql in [
        "SELECT max(it) FROM (SELECT lag(x) OVER (PARTITION BY sensor ORDER BY ts) AS it FROM t)",
        "SELECT max(a.x * b.id) FROM t a JOIN t b USING (sensor, ts)",
    ] {
        let plan = rig.plan(sql, farm(1)).await.unwrap();
        let text = plan.explain(&rig.context()).await.unwrap();
        assert!(!text.contains("Some days of some series"), "{sql}\n{text}");
    }
}

/// The farm's machines fill a file in four hours, and the busiest of them has a tenth of it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_files_that_overlap_are_merged_from_the_cards_without_a_sort() {
    let mut rig = history(6 * 182, 14_400, 14_400 * 600, 1).await;
    overlap_within_days(&mut rig, "t");
    for (keys, rows) in [
        ("sensor", "t WHERE field = 3"),
        ("sensor, field", "t WHERE field = 3 AND ts BETWEEN '1970-01-15 03:12' AND '1970-06-14'"),
        ("sensor, field", "t"),
        ("sensor", "t WHERE ts BETWEEN '1970-02-01' AND '1970-02-01 23:00'"),
    ] {
        let sql = format!(
            "SELECT sensor, date_trunc('week', ts), sum(step * id) FROM
               (SELECT *, x - lag(x) OVER (PARTITION BY {keys} ORDER BY ts) AS step FROM {rows}) GROUP BY 1, 2"
        );
        let plan = rig.plan(&sql, farm(1)).await.unwrap();
        let text = plan.explain(&rig.context()).await.unwrap();
        let scanning = text.split_once("Stage 1").unwrap().0;
        for wanted in ["Some days of some series", "series_copies=", "series_order="] {
            assert!(plan.stages()[0].has_parts && scanning.contains(wanted), "{sql}\n{text}");
        }
        assert!(!scanning.contains("SortExec"), "{sql}\n{text}");
    }
}
