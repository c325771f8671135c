//! Large answers whose keys each have few values, which are grouped and sorted by their ranks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::{Node, store};

const ROWS: i64 = 200_000;

/// An hour, a name and a value.
type Row = (Option<i64>, Option<String>, Option<i64>);

fn row(n: i64) -> Row {
    let hour = (n % 101 != 0).then_some(n * 7 % 599 - 300);
    let name = (n % 103 != 0).then(|| format!("a name too long to be inlined {}", n % 151));
    (hour, name, (n % 3 != 0).then_some(n))
}

async fn node() -> Node {
    let node = Node::start(&store());
    let insert = format!(
        "INSERT INTO t SELECT CASE WHEN n % 101 != 0 THEN n * 7 % 599 - 300 END,
           CASE WHEN n % 103 != 0 THEN 'a name too long to be inlined ' || (n % 151) END,
           CASE WHEN n % 3 != 0 THEN n END
         FROM range({ROWS}) AS numbers(n)"
    );
    node.run(&["CREATE TABLE t (hour INT, name VARCHAR, x BIGINT)", &insert]).await;
    node
}

fn text(value: Option<impl ToString>) -> String {
    value.map_or("NULL".to_owned(), |it| it.to_string())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_groups_of_few_values_have_their_own_totals_in_the_order_asked_for() {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (hour, name, x) in (0..ROWS).map(row) {
        groups.entry((hour, Reverse(name))).or_default().push(x);
    }
    let expected = Vec::from_iter(groups.into_iter().map(|((hour, Reverse(name)), all)| {
        let known = || all.iter().flatten().copied();
        let [sum, max] = [known().reduce(|a, b| a + b), known().max()].map(text);
        format!("{} {} {} {} {sum} {max}", text(hour), text(name), all.len(), known().count())
    }));
    assert!(expected.len() > 80_000);
    let sql = "SELECT hour, name, count(*), count(x), sum(x), max(x) FROM t GROUP BY 1, 2
               ORDER BY 1 NULLS FIRST, 2 DESC NULLS LAST";
    assert!(node().await.ask(sql).await.unwrap() == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_are_sorted_alike_whether_or_not_a_key_has_too_many_values_to_rank() {
    let (node, mut rows) = (node().await, Vec::from_iter((0..ROWS).map(row)));
    rows.sort_by_key(|(hour, name, x)| (name.is_none(), name.clone(), Reverse(*hour), *x));
    let sql = "SELECT name, hour FROM t ORDER BY name, hour DESC NULLS LAST";
    let expected =
        rows.iter().map(|(hour, name, _)| format!("{} {}", text(name.as_ref()), text(*hour)));
    assert!(node.ask(sql).await.unwrap().into_iter().eq(expected));
    let sql = "SELECT x FROM t ORDER BY name, hour DESC NULLS LAST, x NULLS FIRST";
    assert!(node.ask(sql).await.unwrap().into_iter().eq(rows.iter().map(|it| text(it.2))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_distinct_buckets_of_each_series_are_each_found_once_however_many_they_are() {
    let node = node().await;
    // The second has too many times for a bit each, though not in its first rows.
    for (column, seconds) in [("hour", (|it| it.0) as fn(&Row) -> _), ("x", |it| it.2)] {
        let pairs = BTreeSet::from_iter((0..ROWS).map(row).map(|it| (seconds(&it), it.1)));
        let mut totals = BTreeMap::<_, (u64, i64)>::new();
        for (seconds, name) in pairs {
            let (count, sum) = totals.entry(name).or_default();
            (*count, *sum) = (*count + 1, *sum + seconds.unwrap_or(7));
        }
        let expected =
            totals.into_iter().map(|(name, (n, sum))| format!("{} {n} {sum}", text(name)));
        let sql = format!(
            "SELECT name, count(*), sum(coalesce(to_unixtime(at), 7))
             FROM (SELECT DISTINCT to_timestamp({column}) AS at, name, to_timestamp({column})::date FROM t)
             GROUP BY 1 ORDER BY 1 NULLS FIRST"
        );
        assert_eq!(node.ask(&sql).await.unwrap(), Vec::from_iter(expected));
        let plan = node.ask(&format!("EXPLAIN ANALYZE {sql}")).await.unwrap().concat();
        assert!(plan.contains("DistinctExec"), "{plan}");
    }
}
