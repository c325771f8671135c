//! Generated rankings, joins across series and `WITH`s that are read twice, against the same rows in a plain table.

use std::sync::Arc;

use apiary_planner::optimizer::fusion::in_turn;
use arrow::array::{RecordBatch, new_null_array};
use datafusion::physical_plan::collect;
use datafusion::physical_plan::joins::HashJoinExec;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::copies::{rig_of, sizes};
use super::halos::files;
use super::layouts::check_with;
use super::rig::{TWO_PASSES, approach, forced, speeds};
use super::series::plans_that_agree;
use crate::distributed::choice::Approach;
use crate::distributed::sizes::Sizes;

/// A reading with both zeros, NaN and NULL among its values.
const FLOAT: &str = "CASE x % 50 WHEN 0 THEN round(-4e-2) WHEN 1 THEN 0e0 WHEN 2 THEN 'NaN'::double ELSE (x % 50 - 20) / 4e0 END";

fn pick(rng: &mut ChaCha8Rng, choices: &[&str]) -> String {
    (*choices.choose(rng).unwrap()).to_owned()
}

/// Sensor 103 has most of the rows.
fn some_rows(rng: &mut ChaCha8Rng) -> String {
    let field = format!("field = {} AND id % 3 = 0", rng.random_range(0..9));
    let series = pick(
        rng,
        &[
            "sensor % 3 = 0 OR sensor IS NULL",
            "sensor < 100 AND id % 2 = 0",
            "id % 7 = 0",
            "id % 5 = 0 AND ts BETWEEN '1970-01-01 23:58:00' AND '1970-01-03 00:20:00'",
            &field,
        ],
    );
    format!("(SELECT * FROM TABLE WHERE {series})")
}

fn ranking(rng: &mut ChaCha8Rng) -> String {
    let rows = some_rows(rng);
    let keys = pick(
        rng,
        &["sensor", "sensor", "field, sensor", "field", "sensor, date_trunc('week', ts)", "0"],
    );
    let value = pick(rng, &["x", "x % 3", FLOAT, FLOAT]);
    let way = pick(rng, &["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]);
    let order = format!("PARTITION BY {keys} ORDER BY {value} {way}").replace("PARTITION BY 0", "");
    let order = format!("{order}{}", pick(rng, &["", "", ", x % 7 DESC"]));
    let ntile = format!("ntile({})", pick(rng, &["1", "4", "7", "100", "100000"]));
    let (place, by_time) = (pick(rng, &["row_number()", &ntile]), pick(rng, &["ts", "ts DESC"]));
    let peers = pick(rng, &["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]);
    let of = |call: String, weight: &str| {
        format!(
            "SELECT count(*), sum(({weight}) * (it * 4096)::bigint) FROM
               (SELECT id, x, sensor, {call} AS it FROM {rows})"
        )
    };
    // Rows that tie may be numbered in any order, so the last has weights that are the same in all of those.
    let tied = format!("coalesce(({value} > 1)::int, 3) + 1");
    pick(
        rng,
        &[
            &of(format!("{peers} OVER ({order})"), "id % 101"),
            &of(format!("{peers} OVER ({order}) + 2 * rank() OVER ({order})"), "id % 101"),
            &of(format!("{place} OVER ({order}, {by_time}, id)"), "id % 101"),
            &of(format!("{place} OVER ({order})"), &tied),
        ],
    )
}

fn join(rng: &mut ChaCha8Rng) -> String {
    let (rows, others) = (some_rows(rng), some_rows(rng));
    let bucket = pick(
        rng,
        &[
            "date_trunc('hour', ts)",
            "date_bin('20 minutes', ts)",
            "ts::date",
            "date_trunc('day', ts)",
        ],
    );
    let shift = pick(rng, &["", "", " - INTERVAL '1 day'", " + INTERVAL '3 hours'"]);
    let key = pick(rng, &["field", "sensor", "sensor"]);
    let totals = format!(
        "(SELECT {key} AS key, {bucket} AS t, sum(x) AS total FROM {others} GROUP BY 1, 2)"
    );
    let equals = pick(rng, &["=", "=", "IS NOT DISTINCT FROM"]);
    let on = format!("(key {equals} {key}) AND t = {bucket}{shift}");
    let w = "PARTITION BY sensor ORDER BY ts";
    let call = pick(
        rng,
        &[&format!("lag(x) OVER ({w}, id)"), &format!("sum(x) OVER ({w} RANGE '300 s' PRECEDING)")],
    );
    let rows = pick(
        rng,
        &[&rows, &rows, &format!("(SELECT field, sensor, ts, id, {call} AS x FROM {rows})")],
    );
    let joined = format!("{rows} {} JOIN {totals} ON {on}", pick(rng, &["", "LEFT"]));
    // No two of these have one time, so each row has one match.
    let sparse = format!(
        "(SELECT * FROM TABLE WHERE sensor >= 100 AND id % {} = 0)",
        pick(rng, &["13", "1009", "50021"])
    );
    let as_of = format!(
        "{rows} a ASOF {} JOIN {sparse} b ON {} a.ts {} b.ts",
        pick(rng, &["", "LEFT"]),
        pick(rng, &["a.field = b.field AND", "a.field + 99 = b.sensor AND", ""]),
        pick(rng, &[">=", ">", "<=", "<"]),
    );
    let as_of =
        format!("SELECT count(*), count(b.id), sum(a.id % 101 * b.id), sum(a.x) FROM {as_of}");
    let (kind, lapse) = (
        pick(rng, &["", "LEFT", "FULL"]),
        pick(rng, &["- INTERVAL '1 day'", "+ INTERVAL '40 s'", "- INTERVAL '2 hours'"]),
    );
    let pairs = |a: &str, b: &str| {
        format!(
            "SELECT count(*), sum(a.x * b.x), sum(a.x), sum(b.x) FROM {a} a {kind} JOIN {b} b
               ON a.sensor = b.sensor AND b.ts = a.ts {lapse}"
        )
    };
    let in_buckets = |rows: &str| {
        format!(
            "(SELECT sensor, date_trunc('hour', ts) AS ts, sum(x) AS x FROM {rows} GROUP BY 1, 2)"
        )
    };
    pick(
        rng,
        &[
            &format!("SELECT count(*), sum(id % 101 * total), sum(x) FROM {joined}"),
            &format!(
                "SELECT field, count(*), sum(id % 101 * total), sum(x) FROM {joined} GROUP BY 1"
            ),
            &format!(
                "SELECT sum(id % 101 * it) FROM (SELECT id, {} AS it FROM {joined})",
                call.replace("(x)", "(total)")
            ),
            &format!(
                "SELECT count(*), sum(id) FROM {rows} WHERE EXISTS (SELECT 1 FROM {totals} WHERE key = {key} AND t = {bucket})"
            ),
            &format!(
                "SELECT count(*), sum(id) FROM {rows} WHERE NOT EXISTS (SELECT 1 FROM {totals} WHERE key = {key} AND t = {bucket})"
            ),
            &as_of,
            &as_of,
            &pairs(&rows, &others),
            &pairs(&in_buckets(&rows), &in_buckets(&others)),
        ],
    )
}

/// Sums of whole floats are exact, but are not known to be.
fn read_twice(rng: &mut ChaCha8Rng) -> String {
    let (rows, key) = (some_rows(rng), pick(rng, &["sensor", "sensor", "field"]));
    let rows =
        pick(rng, &[&rows, &rows, &format!("{rows} WHERE x > (SELECT min(x) + 9 FROM TABLE)")]);
    let unit = pick(rng, &["minute", "hour"]);
    let m = pick(rng, &[
        &format!("SELECT {key} AS k, date_trunc('{unit}', ts) AS t, sum(x::double) AS x FROM {rows} GROUP BY 1, 2"),
        &format!(
            "SELECT sensor AS k, date_trunc('{unit}', ts) AS t, sum(step::double) AS x FROM
               (SELECT sensor, ts, x - lag(x) OVER (PARTITION BY sensor ORDER BY ts, id) AS step FROM {rows}) GROUP BY 1, 2"
        ),
    ]);
    let kind = pick(rng, &["", "LEFT", "FULL"]);
    let pairs = |on: &str| {
        format!(
            "SELECT count(*), sum(a.x), sum(b.x), sum(a.x * b.x) FROM m a {kind} JOIN m b ON {on}"
        )
    };
    let readers = pick(rng, &[
        &pairs("a.k = b.k AND b.t = a.t - INTERVAL '1 day'"),
        &pairs("a.k = b.k + 1 AND b.t = a.t"),
        &pairs("a.k = b.k AND b.t = a.t AND a.x = b.x"),
        &pairs("a.k = b.k + 1 AND b.t = a.t + INTERVAL '1 hour'"),
        "SELECT k, t FROM m WHERE x = (SELECT max(x) FROM m)",
        "SELECT (SELECT max(x) FROM m), (SELECT min(x) FROM m)",
        "SELECT k, t FROM m a WHERE x = (SELECT max(x) FROM m b WHERE b.t = a.t)",
        "SELECT k, NULL AS t, sum(x) FROM m GROUP BY 1 UNION ALL SELECT NULL, t, sum(x) FROM m GROUP BY 2",
        "SELECT count(*), sum(a.x), sum(b.x) FROM TABLE r JOIN m a ON a.k = r.sensor AND a.t = date_trunc('hour', r.ts)
           JOIN m b ON b.k = r.field AND b.t = a.t WHERE id % 9 = 0",
    ]);
    format!("WITH m AS ({m}) {readers}")
}

/// Most seeds take two passes and send parcels.
fn vary(seed: u64, sizes: Sizes) -> Sizes {
    let usual = Approach {
        reads_twice: true,
        sends_parcels: !seed.is_multiple_of(5),
        shifts_tiles: true,
        shuffles_widely: seed.is_multiple_of(3),
    };
    let approach = if seed.is_multiple_of(4) { approach(seed / 4) } else { Some(usual) };
    Sizes {
        approach,
        task_bytes: 1..if seed.is_multiple_of(3) { 1 << 10 } else { 1 << 30 },
        ..sizes
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_rankings_agree() {
    let plans = check_with(files(), ranking, vary).await;
    assert!(plans.iter().filter(|it| it.contains("__ranks_")).count() * 2 >= plans.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_joins_across_series_agree() {
    let plans = check_with(files(), join, vary).await;
    assert!(plans.iter().filter(|it| it.contains("Parcels of")).count() * 5 >= plans.len());
    assert!(plans.iter().any(|it| it.contains("shifted by")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_queries_that_read_rows_twice_agree() {
    let plans = check_with(files(), read_twice, vary).await;
    assert!(plans.iter().all(|it| it.contains("Read twice")));
}

/// The last digits of these sums differ from run to run.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn all_readers_see_the_same_rows_whichever_stages_the_answering_node_has_heard_of() {
    let rig = rig_of(files()).await;
    let sql = "WITH m AS (SELECT field, sum(1e9 / (id + 1) + x / 7e0) AS x FROM t GROUP BY 1)
        SELECT count(*), count(DISTINCT x) FROM (SELECT x FROM m UNION ALL SELECT x FROM m
          UNION ALL SELECT min(m.x) FROM m JOIN t ON m.field IS NOT DISTINCT FROM t.field GROUP BY t.field)";
    for finish_bytes in [0, 1 << 30] {
        let sizes =
            Sizes { speeds: speeds(finish_bytes, true), broadcast_bytes: 1 << 20, ..sizes(0) };
        let plan = rig.plan(sql, sizes).await.unwrap();
        let mut outputs = rig.run(&plan).await.unwrap();
        assert_eq!(rig.answer(&plan, &outputs).await.unwrap(), [["30", "10"]]);
        outputs.retain(|&stage, _| !plan.stages()[stage].is_held);
        // With every stage run, nothing is left to work them out a second time.
        assert_eq!(plan.can_answer(&outputs), finish_bytes == 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn runs_of_one_reading_are_found_on_the_tiles() {
    let mut rig = rig_of(files()).await;
    let sizes =
        Sizes { approach: TWO_PASSES, repeating: [("x".to_owned(), 997)].into(), ..sizes(0) };
    for (number, order) in [("dense_rank()", "ts"), ("row_number()", "ts, id")] {
        let sql = format!(
            "SELECT sensor, count(*), max(n), sum(least) FROM (SELECT sensor, count(*) AS n, min(id) AS least FROM
               (SELECT *, {number} OVER (PARTITION BY sensor ORDER BY {order})
                  - {number} OVER (PARTITION BY sensor, y ORDER BY {order}) AS run FROM
                 (SELECT sensor, ts, id, {} AS y FROM t WHERE sensor < 101 OR sensor IS NULL))
             GROUP BY sensor, y, run) GROUP BY 1",
            FLOAT.replace("x % 50", "x / 250")
        );
        let text = &plans_that_agree(&mut rig, &sql, std::slice::from_ref(&sizes)).await[0];
        assert!(text.contains("CarryExec"), "{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_that_share_a_key_need_no_shuffle_of_their_own() {
    let mut rig = rig_of(files()).await;
    let sql = "WITH m AS (SELECT sensor, date_trunc('hour', ts) AS t, sum(x::double) AS x FROM t GROUP BY 1, 2)
        SELECT sum(a.x * b.x % 7) FROM m a JOIN m b ON b.sensor = a.sensor AND b.t = a.t - INTERVAL '1 day'";
    let sizes = Sizes { speeds: speeds(0, false), direct_tasks: 8, ..sizes(0) };
    let text = &plans_that_agree(&mut rig, sql, &[sizes]).await[0];
    assert_eq!(
        [text.matches("Shuffle of stage 0").count(), text.matches("Shuffle of").count()],
        [2, 2],
        "{text}"
    );
}

/// The shuffle of such rows has a sort above it, to give them back their order.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rows_that_are_read_twice_in_order_are_not_taken_for_whole() {
    let mut rig = rig_of(files()).await;
    let sizes = Sizes { speeds: speeds(0, false), direct_tasks: 8, ..sizes(0) };
    let m = "SELECT id, sum(x::double) OVER (ORDER BY id) AS x FROM t WHERE id % 97 = 0";
    for readers in [
        "SELECT count(*), sum(a.x) FROM m a JOIN m b USING (id)",
        "SELECT count(*), sum(a.x) FROM m a FULL JOIN m b ON a.id = b.id AND a.x > 1e6",
    ] {
        let sql = format!("WITH m AS ({m}) {readers}");
        let text = &plans_that_agree(&mut rig, &sql, std::slice::from_ref(&sizes)).await[0];
        let below = text.split("Read twice").skip(1).filter_map(|it| it.lines().nth(1));
        assert_eq!(below.filter(|it| it.contains("SortExec")).count(), 2, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_join_lets_go_of_its_small_side_when_its_turn_is_over() {
    let rig = rig_of(files()).await;
    let sql = "SELECT id, k FROM t JOIN (VALUES (1), (2)) v(k) ON k = sensor";
    let plan = rig.uncut(sql, &forced()).await.unwrap();
    let mut operators = std::iter::successors(Some(&plan), |it| it.children().pop());
    let turns = in_turn(vec![Arc::clone(operators.find(|it| it.is::<HashJoinExec>()).unwrap())]);
    assert!(!collect(Arc::clone(&turns), rig.context()).await.unwrap().is_empty());
    assert_eq!(rig.runtime.memory_pool.reserved(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_merge_join_finds_whether_a_time_has_a_match() {
    let mut rig = rig_of(files()).await;
    for test in ["EXISTS", "NOT EXISTS"] {
        let sql = format!(
            "SELECT count(*), sum(id) FROM t a WHERE sensor < 100 AND {test}
               (SELECT 1 FROM t b WHERE b.sensor < 50 AND b.field = a.field AND b.ts = date_trunc('minute', a.ts))"
        );
        plans_that_agree(&mut rig, &sql, &[sizes(0)]).await;
    }
}

/// Rows of one time may come in any order, unless their `id` decides.
fn total_of_steps(rng: &mut ChaCha8Rng) -> String {
    let (rows, way) = (some_rows(rng), pick(rng, &["", "", "DESC"]));
    let keys = pick(rng, &["sensor", "sensor", "field, sensor", "sensor, date_trunc('week', ts)"]);
    let w = format!("OVER (PARTITION BY {keys} ORDER BY ts {way}");
    let step = pick(
        rng,
        &[
            &format!("greatest(x - lag(x) {w}, id), 0)"),
            &format!("coalesce(lag(y) {w}, id), -1)"),
            &format!("id - lag(id) {w}, id) + lag(y) {w}, id)"),
        ],
    );
    let total = pick(rng, &["sum", "sum", "count", "max"]);
    let frame = pick(rng, &["", ", id ROWS UNBOUNDED PRECEDING"]);
    format!(
        "SELECT count(so_far), sum(id % 101 * so_far), sum(step) FROM
           (SELECT id, step, {total}(step) {w} {frame}) AS so_far FROM
             (SELECT *, {step} AS step FROM (SELECT *, nullif(x % 3, 0) AS y FROM {rows})))"
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_running_totals_of_steps_agree() {
    let plans = check_with(files(), total_of_steps, vary).await;
    let are_on_tiles = |it: &&String| it.contains("__neighbour_") && !it.contains("Some series to");
    assert!(plans.iter().filter(are_on_tiles).count() * 2 >= plans.len());
}

/// The same of what lies on both sides of each row, where a filter may keep few rows or most.
fn total_of_some_neighbours(rng: &mut ChaCha8Rng) -> String {
    let (rows, way) = (some_rows(rng), pick(rng, &["", "", "DESC"]));
    let keys = pick(rng, &["sensor", "sensor", "field, sensor", "sensor, date_trunc('week', ts)"]);
    let w = format!("OVER (PARTITION BY {keys} ORDER BY ts {way}");
    let step = pick(
        rng,
        &[
            &format!("lead(x) {w}, id) - x"),
            &format!("lead(x % 7, 1, -5) {w}, id)"),
            &format!("lag(x + id, 1, 3) {w}, id) - id"),
            &format!("lag(x) {w}, id) + lead(id) {w}, id) - lead(x) {w}, id)"),
            &format!("extract(epoch FROM lead(ts) {w}, id) - ts)::bigint"),
        ],
    );
    let kept = pick(rng, &["true", "step % 5 <> 0", "step % 97 = 1", "step % 5 <> 0 AND x < 500"]);
    let of_rows = pick(rng, &["CURRENT ROW", "1 PRECEDING"]);
    let of_rows = format!("{w}, id ROWS BETWEEN UNBOUNDED PRECEDING AND {of_rows})");
    let guarded = if kept.contains("% 5") { "1000 / (step % 5)" } else { "step" };
    let total = pick(
        rng,
        &[
            &format!("sum({guarded}) {w})"),
            &format!("count(*) {w})"),
            &format!("row_number() {w}, id)"),
            &format!("min(step) {of_rows}"),
            &format!("sum(step) {of_rows} + count(x) {of_rows}"),
            &format!("last_value(nullif(x % 3, 0)) IGNORE NULLS {of_rows}"),
        ],
    );
    format!(
        "SELECT count(*), count(so_far), sum(id % 101 * so_far), sum(step) FROM
           (SELECT id, step, {total} AS so_far FROM (SELECT *, {step} AS step FROM {rows}) WHERE {kept})"
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_running_totals_above_leads_and_filters_agree() {
    let plans = check_with(files(), total_of_some_neighbours, vary).await;
    let are_on_tiles = |it: &&String| it.contains("__neighbour_") && !it.contains("Some series to");
    assert!(plans.iter().filter(are_on_tiles).count() * 2 >= plans.len());
}

/// A window whose frames reach the first row of a series, or its last. Days may pass between one value and the next.
fn reaching_an_end(rng: &mut ChaCha8Rng) -> String {
    let (rows, way) = (some_rows(rng), pick(rng, &["", "", "DESC"]));
    let keys = pick(rng, &["sensor", "sensor", "field, sensor", "sensor, date_trunc('week', ts)"]);
    let w = format!("OVER (PARTITION BY {keys} ORDER BY ts {way}");
    let x = pick(rng, &["x", "CASE WHEN x % 40 = 0 THEN id END"]);
    let between = |ends: String| format!("{w}, id ROWS BETWEEN {ends})");
    let earlier = between("UNBOUNDED PRECEDING AND 1 PRECEDING".into());
    let later = pick(rng, &["CURRENT ROW", "1 FOLLOWING"]);
    let later = between(format!("{later} AND UNBOUNDED FOLLOWING"));
    let all = between("UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING".into());
    let (total, nulls) =
        (pick(rng, &["sum", "count", "min", "max"]), pick(rng, &["", "IGNORE NULLS"]));
    let call = pick(
        rng,
        &[
            &format!("{total}({x}) {earlier}"),
            &format!("{total}({x}) {later}"),
            &format!("{total}({x}) {w} RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"),
            &format!("(64 * avg(({x})::double) {later})::bigint"),
            &format!("lag({x}) IGNORE NULLS {w}, id)"),
            &format!("lead({x}) IGNORE NULLS {w}, id)"),
            &format!("first_value({x}) IGNORE NULLS {later}"),
            &format!("first_value({x}) {nulls} {w}, id)"),
            &format!("first_value({x}) {nulls} {all} - 3 * last_value(id) {all}"),
            &format!("last_value({x}) {nulls} {later}"),
        ],
    );
    format!("SELECT count(it), sum(id % 101 * it) FROM (SELECT id, {call} AS it FROM {rows})")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_windows_that_reach_an_end_of_their_series_agree() {
    let plans = check_with(files(), reaching_an_end, vary).await;
    let are_on_tiles = |it: &&String| it.contains("__running_") || it.contains("__window_");
    assert!(plans.iter().filter(are_on_tiles).count() * 2 >= plans.len());
}

/// A total of a whole partition, or so far, whose rows come from a `lag` or a `lead` or are parted by a small table.
fn total_of_a_partition(rng: &mut ChaCha8Rng) -> String {
    let (rows, w) = (some_rows(rng), "OVER (PARTITION BY sensor ORDER BY ts, id)");
    let step =
        pick(rng, &[&format!("x - lag(x) {w}"), &format!("lead(x, 1, 4) {w} * lag(x % 9) {w}")]);
    let kept = pick(rng, &["true", "x % 5 <> 0", "x % 97 = 1"]);
    let steps = format!(
        "(SELECT * FROM (SELECT field, sensor, ts, id, {step} AS x FROM {rows}) WHERE {kept})"
    );
    // Two of these overlap, and all run past a midnight.
    let spells = "(VALUES (1, TIMESTAMP '1970-01-01 20:00'), (2, TIMESTAMP '1970-01-02 03:00'),
                          (NULL, TIMESTAMP '1970-01-04 11:00')) v(spell, began)";
    let spells =
        format!("{rows} JOIN {spells} ON ts BETWEEN began AND began + INTERVAL '30 hours'");
    let keys = pick(rng, &["sensor", "field", "sensor, date_trunc('week', ts)"]);
    let total = pick(rng, &["sum(x)", "max(x)", "count(x)", "first_value(x)"]);
    let order = if total.starts_with("first") { "ORDER BY ts, id" } else { "" };
    let (keys, order, rows) = match rng.random_range(0..3) {
        0 => ("sensor, spell", "ORDER BY ts, id", spells),
        _ => (&*keys, order, steps),
    };
    format!(
        "SELECT count(*), count(it), sum(id % 101 * it), sum(x) FROM
           (SELECT id, x, {total} OVER (PARTITION BY {keys} {order}) AS it FROM {rows})"
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn generated_totals_of_steps_and_of_spells_agree() {
    let plans = check_with(files(), total_of_a_partition, vary).await;
    let are_on_tiles = |it: &&String| it.contains("__running_") || it.contains("__window_");
    assert!(plans.iter().filter(are_on_tiles).count() * 2 >= plans.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_running_total_is_carried_though_its_rewrite_repeats_a_call() {
    let mut rig = rig_of(files()).await;
    let (w, rows) = ("OVER (PARTITION BY sensor ORDER BY ts, id)", "t WHERE id % 3 = 0");
    let seconds = format!("extract(epoch FROM ts - lag(ts) {w})::bigint");
    for rows in [
        format!(
            "SELECT id, sum(x) {w} AS it FROM (SELECT sensor, ts, id, {seconds} AS x FROM {rows})"
        ),
        format!(
            "SELECT id, (8 * avg(y) {w})::bigint + count(y) {w} AS it FROM (SELECT *, x::double AS y FROM {rows})"
        ),
    ] {
        let sql = format!("SELECT count(it), sum(id % 101 * it) FROM ({rows})");
        let sizes = [Sizes { approach: TWO_PASSES, ..sizes(0) }];
        assert!(plans_that_agree(&mut rig, &sql, &sizes).await[0].contains("__running_"), "{sql}");
    }
}

/// Some sensors have one value, or none for days. The factor keeps the answers from the edge between two integers.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn running_spreads_and_tiles_of_time_are_found_on_the_tiles() {
    let mut rig = rig_of(files()).await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts";
    let rows = "(SELECT *, CASE sensor % 4 WHEN 0 THEN 0.1e0 WHEN 1 THEN CASE WHEN x % 40 = 0 THEN x + 1e3 END
                                ELSE x / 7e0 END AS y FROM t WHERE id % 3 = 0)";
    for (call, mark) in [
        (format!("stddev(y) {w})"), "__running_"),
        (format!("var_pop(y) {w} DESC, id) + avg(y) {w} DESC, id)"), "__running_"),
        (format!("var(y) {w}, id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)"), "__running_"),
        (
            format!("stddev_pop(y) {w} RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"),
            "__running_",
        ),
        (format!("ntile(7) {w}, id)"), "__ranks_"),
        (format!("ntile(100000) {w} DESC, id) + row_number() {w} DESC, id)"), "__ranks_"),
    ] {
        let sql = format!(
            "SELECT count(it), count(nullif(it, 0)), sum(id % 101 * (it * pi())::bigint) FROM
               (SELECT id, {call} AS it FROM {rows})"
        );
        let sizes = [Sizes { approach: TWO_PASSES, ..sizes(0) }];
        let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
        assert!(text.contains(mark) && !text.contains("Some series to"), "{sql}\n{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_carried_value_is_not_worked_out_for_rows_that_a_filter_drops() {
    let mut rig = rig_of(files()).await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts, id";
    for call in [
        format!("lag(1000 / step) IGNORE NULLS {w})"),
        format!("last_value(x) IGNORE NULLS {w}, 1000 / step)"),
    ] {
        let sql = format!(
            "SELECT count(it), sum(id % 101 * it) FROM (SELECT id, {call} AS it FROM
               (SELECT *, (x - lag(x) {w})) % 5 AS step FROM t WHERE sensor < 100) WHERE step <> 0)"
        );
        let sizes = [Sizes { approach: TWO_PASSES, ..sizes(0) }];
        assert!(plans_that_agree(&mut rig, &sql, &sizes).await[0].contains("__running_"), "{sql}");
    }
}

/// In whatever order rows of one time are taken, each but a sensor's last comes before just one other.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_value_that_is_carried_over_midnight_is_that_of_the_last_row_among_ties() {
    let rig = rig_of(files()).await;
    for call in ["lag", "lead"] {
        let sql = format!(
            "SELECT count(it) - count(DISTINCT it) FROM (SELECT {call}(id * 7919 % 10000019) IGNORE NULLS
               OVER (PARTITION BY sensor ORDER BY ts) AS it FROM t WHERE sensor < 100)"
        );
        let plan = rig.plan(&sql, Sizes { approach: TWO_PASSES, ..sizes(0) }).await.unwrap();
        assert!(plan.explain(&rig.context()).await.unwrap().contains("__running_"));
        assert_eq!(rig.answer(&plan, &rig.run(&plan).await.unwrap()).await.unwrap(), [["0"]]);
    }
}

/// Whatever the order of rows that tie, a window's `lag` and `lead` see the one in which it has counted them.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn neighbours_and_a_count_of_rows_so_far_have_rows_that_tie_in_one_order() {
    let mut rig = rig_of(files()).await;
    for way in ["ASC", "DESC"] {
        let w = format!("OVER (PARTITION BY sensor ORDER BY ts {way}");
        let so_far = format!("{w} ROWS UNBOUNDED PRECEDING)");
        for number in [format!("row_number() {w})"), format!("count(*) {so_far}")] {
            // The numbers of all rows but the first, each times the `id` before it, and the other way round.
            let sql = format!(
                "SELECT count(before), sum((n - 1) * before) - sum(n * id) FILTER (WHERE after IS NOT NULL) FROM
                   (SELECT id, {number} AS n, lag(id) {w}) AS before, lead(id) {w}) AS after FROM t WHERE sensor < 100)"
            );
            let sizes = [Sizes { approach: TWO_PASSES, ..sizes(0) }];
            let text = &plans_that_agree(&mut rig, &sql, &sizes).await[0];
            assert!(text.contains("__running_") && !text.contains("Some series to"), "{text}");
        }
    }
}

/// Whatever the order of rows that tie, the steps so far add up to the difference from the first row.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn both_passes_have_rows_that_tie_in_one_order() {
    let rig = rig_of(files()).await;
    let w = "OVER (PARTITION BY sensor ORDER BY ts";
    let sql = format!(
        "SELECT max(firsts) FROM (SELECT count(DISTINCT x - so_far) AS firsts FROM
           (SELECT sensor, x, sum(step) {w}, x) AS so_far FROM
             (SELECT sensor, ts, x, x - lag(x) {w}) AS step FROM t WHERE x IS NOT NULL)) GROUP BY sensor)"
    );
    let plan = rig.plan(&sql, Sizes { approach: TWO_PASSES, ..sizes(0) }).await.unwrap();
    assert!(plan.explain(&rig.context()).await.unwrap().contains("__neighbour_"));
    assert_eq!(rig.answer(&plan, &rig.run(&plan).await.unwrap()).await.unwrap(), [["1"]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rows_without_a_time_have_their_steps_in_a_running_total() {
    let with_times = |rows: &RecordBatch, are_known: bool| {
        let columns =
            rows.schema_ref().fields().iter().zip(rows.columns()).map(|(field, values)| {
                let values = match field.name() == "ts" && !are_known {
                    true => new_null_array(field.data_type(), values.len()),
                    false => Arc::clone(values),
                };
                (field.name(), values, true)
            });
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    };
    let [sorted, fresh] = files();
    let sorted = Vec::from_iter(sorted.iter().map(|it| with_times(it, true)));
    let mut rig = rig_of([sorted, vec![with_times(&fresh[0], false)]]).await;
    for way in ["ASC", "DESC"] {
        let w = format!("OVER (PARTITION BY sensor ORDER BY ts {way}, id)");
        let sql = format!(
            "SELECT count(step), sum(id % 101 * so_far) FROM (SELECT id, step, sum(step) {w} AS so_far FROM
               (SELECT *, x - lag(x) {w} AS step FROM t WHERE id % 3 = 0))"
        );
        plans_that_agree(&mut rig, &sql, &[Sizes { approach: TWO_PASSES, ..sizes(0) }]).await;
    }
}
