//! Generated scans of tiles, some of whose copies are missing, damaged or another file's, against the same rows
//! in a table that has no copies, no series and no time column.

use std::sync::Arc;

use apiary_lab::queries::random;
use apiary_table::series_copy::SeriesCopy;
use arrow::array::RecordBatch;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::copies::{files, rig_of, sizes};
use super::full_size::COPY_TAG;
use super::rig::speeds;
use super::series::plans_that_agree;
use crate::distributed::Joins;
use crate::distributed::choice::Approach;
use crate::distributed::sizes::Sizes;

fn query(rng: &mut ChaCha8Rng) -> String {
    let (sensor, other) = (rng.random_range(0..260), rng.random_range(0..260));
    let (hour, field, x) =
        (rng.random_range(0..24), rng.random_range(0..9), rng.random_range(0..997));
    let mut pick = |choices: &[&str]| (*choices.choose(rng).unwrap()).to_owned();
    let series = pick(&[
        "sensor % 8 = 0 OR sensor IS NULL",
        &format!("sensor = {sensor}"),
        &format!("sensor IN ({sensor}, {other}, 7)"),
        &format!("field = {field}"),
    ]);
    let more = pick(&[
        "true",
        &format!("x > {x}"),
        &format!("ts >= '1970-01-01 {hour:02}:17:00'"),
        &format!("ts < '1970-01-02 {hour:02}:41:00'"),
    ]);
    let rows = format!("(SELECT * FROM TABLE WHERE ({series}) AND {more})");
    let keys = pick(&["sensor", "sensor", "field, sensor", "field"]);
    let order = format!("PARTITION BY {keys} ORDER BY ts");
    let call = pick(&[
        &format!("lag(x) OVER ({order}, id)"),
        &format!("lead(x, 3) OVER ({order} DESC, id)"),
        &format!("sum(x) OVER ({order}, id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)"),
        &format!("max(x) OVER ({order} RANGE INTERVAL '7 minutes' PRECEDING)"),
        &format!("sum(x) OVER ({order})"),
        &format!("sum(x) OVER (PARTITION BY {keys}, ts::date ORDER BY ts)"),
        &format!("rank() OVER (PARTITION BY {keys} ORDER BY x)"),
    ]);
    let label = pick(&[
        &format!("count(*) FILTER (WHERE x >= {x}) OVER ({order})"),
        &format!("sum(CASE WHEN x = {x} AND before > 900 THEN 1 END) OVER ({order})"),
        &format!("sum((x / 300 <> before / 300)::int) OVER ({order}, id)"),
    ]);
    pick(&[
        &format!("SELECT {keys}, count(*), sum(x * id), min(ts) FROM {rows} GROUP BY {keys}"),
        &format!("SELECT id, ts FROM {rows} ORDER BY x, id LIMIT 20"),
        &format!("SELECT sensor, ts FROM {rows} GROUP BY 1, 2 HAVING count(*) > 1"),
        &format!("SELECT count(*), sum(a.x * b.x) FROM {rows} a JOIN {rows} b USING (sensor, ts)"),
        &format!("SELECT count(*), sum(id % 101 * it) FROM (SELECT id, {call} AS it FROM {rows})"),
        &format!("SELECT it % 5, sum(id) FROM (SELECT id, {call} AS it FROM {rows}) GROUP BY 1"),
        &format!(
            "SELECT n, count(*), sum(least) FROM (SELECT count(*) AS n, min(id) AS least FROM
               (SELECT *, {label} AS run FROM (SELECT *, lag(x) OVER ({order}, id) AS before FROM {rows}))
             GROUP BY {keys}, run) GROUP BY 1"
        ),
    ])
}

/// A window over another window, a join or buckets of time.
fn stacked_query(rng: &mut ChaCha8Rng) -> String {
    let (sensor, field, x) =
        (rng.random_range(0..257), rng.random_range(0..9), rng.random_range(0..997));
    let mut pick = |choices: &[&str]| (*choices.choose(rng).unwrap()).to_owned();
    let series = pick(&[
        "sensor % 16 = 0 OR sensor IS NULL",
        &format!("sensor IN ({sensor}, 7)"),
        &format!("field = {field} AND sensor < 150"),
        &format!("field = {field} AND x = {x}"),
    ]);
    let rows = format!("(SELECT * FROM TABLE WHERE {series})");
    let keys = pick(&["sensor", "sensor", "sensor", "field, sensor"]);
    let direction = pick(&["", "", "", "DESC"]);
    let mut window_over = |rows: String| {
        let keys = pick(&[&keys, &keys, &keys, &keys, "field, sensor", "sensor, ts::date"]);
        let order = format!("PARTITION BY {keys} ORDER BY ts {direction}");
        let by_id = format!("{order}, {}", pick(&["id", "id", "id", "id", "id DESC"]));
        let call = pick(&[
            &format!("lag(x) OVER ({by_id})"),
            &format!("lag(x, 2) OVER ({by_id})"),
            &format!("lead(x) OVER ({by_id})"),
            &format!("lead(x, 3) OVER ({by_id})"),
            &format!("sum(x) OVER ({by_id} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)"),
            &format!(
                "sum(x) OVER ({order} RANGE BETWEEN '3 hours' PRECEDING AND '7 minutes' FOLLOWING)"
            ),
            &format!("sum(x) OVER ({order})"),
        ]);
        let kept = pick(&["true", "true", "x % 3 <> 0", "x % 200 = 1"]);
        format!(
            "(SELECT * FROM (SELECT field, sensor, ts, id, (x + coalesce({call}, 5)) % 997 AS x
                             FROM {rows}) WHERE {kept})"
        )
    };
    // Buckets from the last of these origins straddle midnight.
    let origin = ["", ", TIMESTAMP '2000-01-01'", ", TIMESTAMP '2000-01-01 00:07:00'"][x % 3];
    let thirds = format!("date_bin('20 minutes', ts{origin})");
    let buckets = ["date_trunc('hour', ts)", &thirds, "date_trunc('day', ts)"];
    let sources = buckets.map(|bucket| {
        format!(
            "(SELECT field, sensor, {bucket} AS ts, min(id) AS id, sum(x) AS x FROM {rows} GROUP BY 1, 2, 3)"
        )
    });
    let [hours, thirds, days] = &sources;
    let join = |a: &str, b: &str| {
        format!(
            "(SELECT a.field, a.sensor, a.ts, a.id * 1000000 + b.id AS id, a.x + b.x AS x
              FROM {a} a JOIN {b} b ON a.sensor = b.sensor AND a.ts = b.ts)"
        )
    };
    let sources =
        [&rows, &rows, &rows, hours, thirds, days, &join(&rows, &rows), &join(hours, thirds)];
    let stacks = sources.map(|source| {
        let once = window_over(source.clone());
        let twice = window_over(once.clone());
        [source.clone(), once, twice.clone(), window_over(twice)]
    });
    let rows = pick(&Vec::from_iter(stacks.iter().flatten().map(String::as_str)));
    pick(&[
        &format!("SELECT count(*), sum(id % 101 * x) FROM {rows}"),
        &format!("SELECT sensor, count(*), sum(id % 101 * x) FROM {rows} GROUP BY 1"),
        &format!("SELECT sensor, count(DISTINCT date_trunc('minute', ts)) FROM {rows} GROUP BY 1"),
        &format!(
            "SELECT sum(id % 101 * it) FROM (SELECT id, rank() OVER (PARTITION BY sensor, ts::date ORDER BY x) AS it FROM {rows})"
        ),
        &format!(
            "SELECT n, count(*) FROM (SELECT count(*) AS n FROM
               (SELECT *, count(*) FILTER (WHERE x > 900) OVER (PARTITION BY sensor ORDER BY ts, id) AS run FROM {rows})
             GROUP BY sensor, run) GROUP BY 1"
        ),
    ])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_scans_agree_whatever_has_become_of_the_copies() {
    check_on(files(), query).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_stacks_of_windows_agree_whatever_has_become_of_the_copies() {
    check_on(files(), stacked_query).await;
}

/// By its entry in the ledger, each copy has more rows of one sensor than a single node would hold.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn tasks_merge_overlapping_copies_however_busy_a_sensor_is() {
    let mut rig = rig_of(files()).await;
    rig.edit_files("t", |all| {
        for tag in all.iter_mut().filter_map(|file| file.get_mut("tags")?.get_mut(COPY_TAG)) {
            let mut copy: Value = tag.as_str().unwrap().parse().unwrap();
            copy.get_mut("most").into_iter().for_each(|rows| *rows = 3_000_000.into());
            *tag = copy.to_string().into();
        }
    });
    let sql = "SELECT count(it), sum(id % 101 * it) FROM
                 (SELECT id, lag(x) OVER (PARTITION BY sensor ORDER BY ts, id) AS it FROM t WHERE field < 4)";
    let text = &plans_that_agree(&mut rig, sql, &[sizes(0)]).await[0];
    assert!(text.contains("series_copies=3, series_order="), "{text}");
}

pub(super) async fn check_on(files: [Vec<RecordBatch>; 2], query: fn(&mut ChaCha8Rng) -> String) {
    check_with(files, query, |_, sizes| sizes).await;
}

/// The same with sizes that `vary` by the seed. Returns the plans.
pub(super) async fn check_with(
    files: [Vec<RecordBatch>; 2],
    query: fn(&mut ChaCha8Rng) -> String,
    vary: fn(u64, Sizes) -> Sizes,
) -> Vec<String> {
    let mut plans = Vec::new();
    let (mut rig, files) = (rig_of(files.clone()).await, files.concat());
    rig.options.clear();
    rig.add("plain", Arc::clone(files[0].schema_ref()), files).await;
    let mut copies = Vec::new();
    for file in rig.snapshot("t").files().filter(|file| SeriesCopy::of(file).is_some()) {
        let key = SeriesCopy::key(&file.key);
        copies.push((rig.bucket.get(&key).await.unwrap().unwrap().bytes, key));
    }
    for seed in random::seeds(0..60) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let sql = query(rng);
        let sizes = Sizes {
            direct_tasks: *[2, 64].choose(rng).unwrap(),
            speeds: speeds(*[0, 1 << 30].choose(rng).unwrap(), seed % 5 == 0),
            buffer_bytes: *[1 << 16, 1 << 22].choose(rng).unwrap(),
            approach: [true, false].choose(rng).map(|&reads_twice| Approach {
                reads_twice,
                sends_parcels: seed % 3 > 0,
                shifts_tiles: false,
                shuffles_widely: seed % 7 == 0,
            }),
            repeating: [("x".to_owned(), 997)].into(),
            broadcast_bytes: *[0, 1 << 16].choose(rng).unwrap(),
            ..sizes(rng.random_range(0..4))
        };
        rig.taken_over = *[None, Some(1), Some(3)].choose(rng).unwrap();
        rig.joins = *[Joins::Hashed, Joins::Hashed, Joins::Merged].choose(rng).unwrap();
        for (bytes, key) in &copies {
            let (mut garbled, place) = (bytes.to_vec(), rng.random_range(0..bytes.len()));
            garbled[place..].iter_mut().step_by(300_000).for_each(|byte| *byte ^= 1);
            let another = copies.choose(rng).unwrap().0.clone();
            let fates =
                [bytes.clone(), bytes.clone(), garbled.into(), bytes.slice(..place), another];
            match fates.get(rng.random_range(0..=fates.len())) {
                Some(bytes) => rig.bucket.put(key, Bytes::clone(bytes)).await.unwrap(),
                None => rig.bucket.delete(std::slice::from_ref(key)).await.unwrap(),
            }
        }
        let mut expected = rig.on_one_node(&sql.replace("TABLE", "plain")).await;
        // There is no answer unless the proof has found that each row was counted once.
        let spread = async {
            let plan = rig.plan(&sql.replace("TABLE", "t"), vary(seed, sizes)).await?;
            plans.push(plan.explain(&rig.context()).await?);
            rig.answer(&plan, &rig.run(&plan).await?).await
        };
        let mut rows = spread.await.unwrap_or_else(|error| panic!("seed {seed}: {sql}\n{error}"));
        expected.sort();
        rows.sort();
        assert!(rows == expected, "seed {seed}: {sql}\n{}", plans[plans.len() - 1]);
    }
    plans
}
