//! Generated views against their own queries over a twin table that never expires, in values and in types.

use apiary_bucket::Env;
use apiary_lab::queries::random;
use apiary_query::{Request, TimeZone};
use apiary_table::backup::Archive;

use crate::{Node, cells, store};

const VIEWS: usize = 12;

/// Each key, another spelling of it, and something that a reader may make of its column `$`.
const KEYS: &[[&str; 3]] = &[
    ["field", "x.field", "$ / 2"],
    ["x.sensor", "sensor", "$ || '!'"],
    ["upper(sensor)", "x.sensor", "length($)"],
    ["n % 3", "(x.n % 3)", "sum($) OVER () / 7"],
    ["v > 10", "x.v > 10", "NOT $"],
    ["round(d)", "ROUND(x.d)", "$ / 3"],
    ["CASE WHEN field = 1 THEN 1 ELSE 0.5 END", "field", "$ / 3"],
    ["extract(hour FROM ts)", "EXTRACT(HOUR FROM x.ts)", "$ / 5"],
    ["CAST(ts AS DATE)", "x.ts::date", "$ + 1"],
    ["date_trunc('day', ts)", "date_trunc('day', x.ts)", "CAST($ AS VARCHAR)"],
    [
        "date_trunc('day', at, 'Asia/Tokyo')",
        "date_trunc('day', x.at, 'Asia/Tokyo')",
        "CAST($ AS DATE)",
    ],
    ["time_bucket('6 hours', at)", "time_bucket('6 hours', x.at)", "extract(hour FROM $)"],
    [
        "date_trunc('day', at AT TIME ZONE 'Europe/Madrid')",
        "date_trunc('day', x.at AT TIME ZONE 'Europe/Madrid')",
        "$ AT TIME ZONE 'Europe/Madrid'",
    ],
];

/// Each formula of aggregates, and something that a reader may make of it.
const TOTALS: &[[&str; 2]] = &[
    ["count(*)", "$ / 7"],
    ["count(v) FILTER (WHERE field = 1)", "$ / 7"],
    ["sum(field)", "$ / 7"],
    ["sum(n)", "$ / 7"],
    ["sum(x.n) / count(*)", "$"],
    ["sum(field) / count(*)", "$"],
    ["sum(d)", "$ / 7"],
    ["sum(v)", "$"],
    ["sum(CASE WHEN v > 5 THEN 1 ELSE 0 END)", "$ / 7"],
    ["sum(length(sensor))", "$ / 7"],
    ["max(n) - min(field)", "$ / 7"],
    ["max(extract(minute FROM ts))", "$ / 7"],
    ["avg(field)", "$"],
    ["avg(n + 9000000000000000000)", "$"],
    ["avg(d)", "$"],
    ["mean(r)", "$"],
    ["avg(v) FILTER (WHERE field = 99)", "$"],
    ["min(r)", "CAST($ AS VARCHAR)"],
    ["max(d)", "CAST($ AS VARCHAR)"],
    ["min(sensor)", "$"],
    ["max(ts)", "CAST($ AS VARCHAR)"],
    ["min(at)", "CAST($ AS VARCHAR)"],
    ["max(at AT TIME ZONE 'Europe/Madrid')", "$ AT TIME ZONE 'Europe/Madrid'"],
    ["max(ts) - min(ts)", "extract(epoch FROM $)"],
    ["date_trunc('day', max(at))", "$"],
    ["bool_or(v > 20) AND NOT bool_and(v > 20)", "$"],
    ["stddev(v)", "$"],
    ["stddev(v * 0 + 0.1)", "$ = 0"],
    ["var_pop(n)", "$"],
    ["variance(d)", "$"],
    ["sum(sum(n)) OVER () / count(*)", "$"],
];

const CONDITIONS: &[&str] = &["", "", "WHERE v > 3", "WHERE ts >= '1970-01-01 07:00'"];
const HAVINGS: &[&str] = &["", "", "HAVING sum(n) / count(*) > 149", "HAVING count(x.v) > 20"];

/// The query of a view, and the columns of a query that reads it.
fn view(dice: &Env) -> (String, String) {
    let below = |end: usize| dice.random_u64() as usize % end;
    let (mut columns, mut groups) = (Vec::new(), Vec::new());
    for place in 1..=below(3) {
        let [key, respelled, reading] = KEYS[below(KEYS.len())];
        groups
            .push([key, respelled, &place.to_string(), &format!("c{place}")][below(4)].to_owned());
        columns.push([key, reading]);
    }
    groups.extend((below(4) == 0).then(|| KEYS[below(KEYS.len())][0].to_owned()));
    columns.extend((0..=below(4)).map(|_| TOTALS[below(TOTALS.len())]));
    let named = (1..).zip(&columns).map(|(place, [value, _])| format!("{value} AS c{place}"));
    let read = (1..).zip(&columns).map(|(place, [_, reading])| {
        format!("c{place}, {} AS of_c{place}", reading.replace('$', &format!("c{place}")))
    });
    let query = format!(
        "SELECT {} FROM {{}} x {} {} {} {}",
        Vec::from_iter(named).join(", "),
        CONDITIONS[below(CONDITIONS.len())],
        if groups.is_empty() { "" } else { "GROUP BY" },
        groups.join(", "),
        HAVINGS[below(HAVINGS.len())],
    );
    (query, Vec::from_iter(read).join(", "))
}

/// Only the order in which doubles are added may differ.
fn agree((ours, theirs): (&String, &String)) -> bool {
    match (ours.parse::<f64>(), theirs.parse::<f64>()) {
        (Ok(x), Ok(y)) if ours != theirs && ours.contains(['.', 'e']) => {
            (x - y).abs() <= 1e-12 * y.abs()
        }
        _ => ours == theirs,
    }
}

async fn compare(node: &Node, views: &[(String, String)], when: &str) {
    for (number, (query, read)) in views.iter().enumerate() {
        let context = format!("{when}: {read} of {query}");
        let ask = async |view: &str| {
            let sql = format!("SELECT {read} FROM {view}{number}");
            let time_zone = TimeZone::parse(["UTC", "Asia/Kolkata"][number % 2]).unwrap();
            let answer = node.engine.execute(Request { sql, time_zone, ..Request::default() });
            let answer = answer.await.expect(&context);
            let types = answer.schema.fields().iter();
            let types = Vec::from_iter(types.map(|it| it.as_ref().clone().with_nullable(true)));
            (types, cells(answer).await.expect(&context))
        };
        let ((our_types, mut ours), (types, rows)) = tokio::join!(ask("v"), ask("w"));
        assert_eq!((our_types, ours.len()), (types, rows.len()), "{context}");
        for row in rows {
            let at = ours.iter().position(|it| it.iter().zip(&row).all(agree));
            ours.swap_remove(at.unwrap_or_else(|| panic!("{context}: no {row:?} in {ours:?}")));
        }
    }
}

async fn follow(node: Node, views: &[(String, String)], is_mapped: bool) {
    node.make_views(&Vec::from_iter(views.iter().map(|(query, _)| &**query))).await;
    compare(&node, views, "with no rows").await;
    node.add_batch(1).await;
    compare(&node, views, "before any expiry").await;
    node.expire_all().await;
    node.add_batch(5).await;
    compare(&node, views, "with late rows").await;

    if is_mapped {
        node.must("ALTER TABLE r SET (column_mapping = 'true')").await;
    }
    let before = node.version_of("r").await;
    node.must("ALTER TABLE r RENAME v TO moisture, RENAME n TO v").await;
    node.must("ALTER TABLE r ADD c1 INT, ADD n INT").await;
    node.expire_all().await;
    compare(&node, views, "with other columns").await;
    node.must(&format!("RESTORE TABLE r TO VERSION {before}")).await;
    compare(&node, views, "after RESTORE").await;

    let (archive, elsewhere) = (Archive::new(store().connect().0), store());
    let taken = archive.take(&node.bucket, Default::default(), Default::default(), &|_| {}).await;
    let (manifest, (bucket, _)) = (taken.unwrap().manifest, elsewhere.connect());
    archive.restore(&manifest, &bucket, Default::default(), true, &|_| {}).await.unwrap();
    let copy = Node::start(&elsewhere);
    copy.add_batch(11).await;
    compare(&copy, views, "in a backup").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_views_have_the_values_and_types_of_their_queries() {
    for seed in random::seeds(0..3) {
        let dice = Env::simulated(seed);
        let node = if seed % 2 == 0 { Node::start(&store()) } else { Node::sharing(&store()) };
        follow(node, &Vec::from_iter((0..VIEWS).map(|_| view(&dice))), seed % 3 == 2).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fractions_local_times_and_names_mean_what_they_do_in_the_query() {
    let views = [
        ("SELECT sum(n) / count(*) AS a, sum(n) AS b, count(*) AS c FROM {}", "a, b / c AS d"),
        (
            "SELECT date_trunc('day', at AT TIME ZONE 'Europe/Madrid') AS a, count(*) FROM {} GROUP BY 1",
            "a, a AT TIME ZONE 'Europe/Madrid' AS b",
        ),
        ("SELECT p.field * 10 AS field, count(*) FROM {} p GROUP BY p.field HAVING field > 1", "*"),
        ("SELECT stddev(v * 0 + 0.1), avg(n + 9000000000000000000) FROM {}", "*"),
        (
            "SELECT 'all' AS a, NULL AS b, field, field::text AS c, count(*) FROM {} GROUP BY ALL",
            "*",
        ),
    ];
    follow(
        Node::start(&store()),
        &views.map(|(query, read)| (query.to_owned(), read.to_owned())),
        false,
    )
    .await;
}
