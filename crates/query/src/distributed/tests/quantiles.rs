//! What tasks upload for quantiles of values that never repeat.

use std::sync::Arc;

use apiary_planner::optimizer::low_memory::LARGE_GROUP_ROWS;
use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};

use super::full_size::{farm, history};
use super::rig::{Rig, forced, rows};
use crate::distributed::proof::hash;
use crate::distributed::sizes::Sizes;
use crate::distributed::{Output, StagedPlan};

const FILE_ROWS: i64 = 1_000_000;
const SENSORS: i64 = 80;

async fn add_sensors(rig: &mut Rig) {
    let models = StringArray::from_iter_values((0..2_500).map(|it| ["old", "new"][it % 2]));
    let sensors = Arc::new(Int64Array::from_iter_values(0..2_500)) as ArrayRef;
    let batch =
        RecordBatch::try_from_iter([("sensor", sensors), ("model", Arc::new(models))]).unwrap();
    rig.options.clear();
    rig.add("sensors", batch.schema(), [batch]).await;
}

fn passes_of(plan: &StagedPlan) -> usize {
    plan.stages().iter().filter(|it| it.scan_tasks > 0).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn quartiles_upload_little_in_two_passes_and_less_in_three() {
    let file = |number: i64| {
        let noise = |of: i64| hash(number as u64, &of.to_le_bytes()) as f64 / u64::MAX as f64;
        let sensor = |row| row * SENSORS / FILE_ROWS;
        let volts = (0..FILE_ROWS).map(|row| 3.1 + 1.1 * noise(sensor(row)) + 0.03 * noise(row));
        let sensors =
            Arc::new(Int64Array::from_iter_values((0..FILE_ROWS).map(sensor))) as ArrayRef;
        RecordBatch::try_from_iter([
            ("sensor", sensors),
            ("x", Arc::new(Float64Array::from_iter_values(volts))),
        ])
        .unwrap()
    };
    let mut rig = Rig::new();
    rig.add("t", file(0).schema(), (0..6).map(file)).await;
    add_sensors(&mut rig).await;
    let sql = "SELECT model, percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY x)
               FROM t JOIN sensors USING (sensor) GROUP BY 1 ORDER BY 1";
    let plain = rig.session().sql(sql).await.unwrap().collect().await.unwrap();
    let uploaded = || rig.store.contents("out").values().map(|it| it.len()).sum::<usize>();
    for (group_rows, passes, rows_per_byte) in [(LARGE_GROUP_ROWS, 2, 50), (100, 3, 120)] {
        let sizes = Sizes { low_memory_group_rows: Some(group_rows), ..forced() };
        let (plan, before) = (rig.plan(sql, sizes).await.unwrap(), uploaded());
        assert_eq!(passes_of(&plan), passes);
        let outputs = rig.run(&plan).await.unwrap();
        assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), rows(&plain));
        let bytes = uploaded() - before;
        assert!(rows_per_byte * bytes < 6 * FILE_ROWS as usize, "{bytes} bytes");
    }

    // Relays merge the histograms, and leave the values where they are.
    let low_memory_group_rows = Some(LARGE_GROUP_ROWS);
    let sizes = Sizes { low_memory_group_rows, direct_tasks: 2, buffer_bytes: 1 << 19, ..forced() };
    let plan = rig.plan(sql, sizes).await.unwrap();
    let outputs = rig.run(&plan).await.unwrap();
    assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), rows(&plain));
    let relays = outputs.iter().filter(|(stage, _)| plan.stages()[**stage].relay.is_some());
    let uploaded_and_left = relays.map(|(_, descriptors)| {
        let mut bytes = [0, 0];
        for Output { prefix, rows, .. } in descriptors.iter().map(|it| Output::decode(it).unwrap())
        {
            rows.iter().for_each(|it| bytes[usize::from(it.prefix != prefix)] += it.raw_bytes);
        }
        bytes
    });
    let bytes = Vec::from_iter(uploaded_and_left);
    assert!(
        matches!(bytes[..], [[(1..), 0], [uploaded, left]] if 4 * uploaded < left),
        "{bytes:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_row_of_the_farm_is_shuffled_to_meet_its_brackets() {
    for (files, passes) in [(144, 2), (4_320, 3)] {
        let mut rig = history(files, 1_200, 3_000_000, 3).await;
        add_sensors(&mut rig).await;
        rig.is_refined = true;
        let deciles = "0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 0.99";
        for fractions in ["0.5", "0.25, 0.5, 0.75", deciles] {
            for (keys, rows) in [
                ("model", "t JOIN sensors USING (sensor)"),
                ("model, ts::date", "t JOIN sensors USING (sensor)"),
                ("field", "t"),
                ("sensor", "t"),
            ] {
                let sql = format!(
                    "SELECT {keys}, percentile_cont(ARRAY[{fractions}]) WITHIN GROUP (ORDER BY x * 0.5)
                     FROM {rows} WHERE ts >= '1970-01-01 00:10' GROUP BY {keys}"
                );
                let sizes = Sizes { low_memory_group_rows: Some(LARGE_GROUP_ROWS), ..farm(1) };
                let plan = rig.plan(&sql, sizes).await.unwrap();
                assert_eq!(passes_of(&plan), passes, "{sql}");
                let text = plan.explain(&rig.context()).await.unwrap();
                let are_broadcast = text.contains("mode=CollectLeft, join_type=Right");
                assert!(are_broadcast && !text.contains("mode=Partitioned"), "{sql}\n{text}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_groups_take_no_third_pass_however_many_they_are() {
    let mut rig = history(4_320, 1_200, 3_000_000, 3).await;
    rig.is_refined = true;
    for (keys, passes) in [("sensor, date_trunc('week', ts)", 2), ("date_trunc('week', ts)", 3)] {
        let sql = format!("SELECT {keys}, percentile_cont(exp(x), 0.95) FROM t GROUP BY {keys}");
        let sizes = Sizes { low_memory_group_rows: Some(LARGE_GROUP_ROWS), ..farm(1) };
        assert_eq!(passes_of(&rig.plan(&sql, sizes).await.unwrap()), passes, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_few_readers_of_some_megabytes_take_their_links() {
    let rig = history(4_320, 1_200, 3_000_000, 3).await;
    let plan = rig.plan("SELECT field, median(x) FROM t GROUP BY 1", farm(1)).await.unwrap();
    let (scan, last) = (0, plan.stages().len() - 1);
    assert!(plan.takes_the_link(last, 18, 40 << 20));
    for (stage, tasks, bytes) in [(scan, 18, 0), (last, 256, 40 << 20), (last, 64, 2 << 30)] {
        assert!(!plan.takes_the_link(stage, tasks, bytes), "{tasks} tasks of stage {stage}");
    }
}
