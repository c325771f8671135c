//! A view keeps the columns and the time zone that it was made with.

use apiary_query::{Request, TimeZone};
use apiary_table::{TableName, View};

use crate::{Node, cells, store};

/// Each query, and the columns of `south` that it names or gives.
const VIEWS: [(&str, &[&str]); 8] = [
    ("SELECT *, celsius - 5 AS low FROM south", &["id", "celsius", "percent"]),
    (
        "SELECT id FROM limits l WHERE EXISTS (SELECT 1 FROM south WHERE celsius < low)",
        &["id", "celsius"],
    ),
    ("SELECT id, celsius FROM south NATURAL JOIN limits", &["id", "celsius", "percent"]),
    (
        "SELECT celsius, low FROM public.south JOIN limits l ON public.south.id = l.id",
        &["id", "celsius"],
    ),
    ("SELECT celsius - celsius AS low, count(*) FROM south GROUP BY low", &["celsius"]),
    ("SELECT * FROM north UNION ALL SELECT * FROM south", &["id", "celsius", "percent"]),
    ("SELECT b FROM south AS s (a, b)", &[]),
    ("SELECT count(*) FROM (SELECT * FROM south EXCEPT SELECT * FROM north) AS s", &[]),
];

async fn farm() -> Node {
    let node = Node::start(&store());
    for (table, rows) in [("north", "(1, 20, 80)"), ("south", "(2, 21, 81), (2, 21, 81)")] {
        node.must(&format!("CREATE TABLE {table} (id INT, celsius INT, percent INT)")).await;
        node.must(&format!("INSERT INTO {table} VALUES {rows}")).await;
    }
    node.must("CREATE TABLE limits AS SELECT 2 AS id, 30 AS low").await;
    node
}

/// Changes the columns of `south`, though not their values, and reads the views each time.
async fn check_answers_stay(node: &Node) {
    let mut answers = Vec::new();
    for (query, _) in &VIEWS {
        answers.push(node.must(query).await);
    }
    for changes in [
        "SELECT 1",
        "ALTER TABLE south ADD low INT; UPDATE south SET low = 0",
        "ALTER TABLE south ADD better BIGINT; UPDATE south SET better = celsius; \
         ALTER TABLE south DROP celsius; ALTER TABLE south RENAME better TO celsius",
        "ALTER TABLE south RENAME percent TO humidity, RENAME low TO percent",
    ] {
        for change in changes.split(';') {
            node.must(change).await;
        }
        for (number, answer) in answers.iter().enumerate() {
            assert_eq!(
                node.must(&format!("FROM v{number}")).await,
                *answer,
                "v{number}: {changes}"
            );
        }
    }
}

#[tokio::test]
async fn a_view_sees_its_tables_with_the_columns_that_they_had() {
    for is_mapped in [false, true] {
        let node = farm().await;
        node.must(&format!("ALTER TABLE south SET (column_mapping = '{is_mapped}')")).await;
        for (number, (query, _)) in VIEWS.iter().enumerate() {
            node.must(&format!("CREATE VIEW v{number} AS {query}")).await;
        }
        check_answers_stay(&node).await;
        node.must("CREATE OR REPLACE TABLE south AS SELECT 82 AS percent, 22 AS celsius, 3 AS id")
            .await;
        assert_eq!(node.must("FROM v5").await, ["1 20 80", "3 22 82"]);
    }
}

/// The views have no zone, and list only the columns of `south` that they name or give.
async fn farm_with_older_views() -> Node {
    let node = farm().await;
    for (number, (query, named)) in VIEWS.iter().enumerate() {
        node.must(&format!("CREATE VIEW v{number} AS {query}")).await;
        let name = TableName::parse(&format!("v{number}")).unwrap();
        let view = node.tables.snapshot(&name).await.unwrap();
        let mut stored = serde_json::to_value(view.definition().view()).unwrap();
        stored.as_object_mut().unwrap().remove("time_zone");
        let columns = stored["column_names"]["south"]["by_number"].as_object_mut().unwrap();
        columns.retain(|_, name| named.contains(&name.as_str().unwrap()));
        let (view, transaction) =
            (serde_json::from_value::<View>(stored), node.tables.transaction());
        transaction.create_view(&name, &view.unwrap(), true).await.unwrap();
        transaction.commit_with_key(&name, None).await.unwrap();
        assert_eq!(node.must(&format!("FROM {name}")).await, node.must(query).await);
    }
    node
}

#[tokio::test]
async fn a_view_that_was_stored_with_only_the_columns_that_it_names_keeps_those() {
    check_answers_stay(&farm_with_older_views().await).await;
}

#[tokio::test]
async fn an_older_view_keeps_its_columns_when_its_table_is_replaced() {
    let node = farm_with_older_views().await;
    node.must("ALTER TABLE south ADD later INT").await;
    for columns in ["percent, id, celsius", "7 AS extra, celsius, percent, id"] {
        node.must(&format!("CREATE OR REPLACE TABLE south AS SELECT {columns} FROM south")).await;
        assert_eq!(node.must("FROM v5").await, ["1 20 80", "2 21 81", "2 21 81"]);
        assert_eq!(node.must("FROM v6").await, ["21", "21"]);
        assert_eq!(node.must("FROM v7").await, ["1"]);
    }
    node.must("CREATE OR REPLACE TABLE south AS SELECT id, percent FROM south").await;
    node.refuses("FROM v6", "\"celsius\" of south, which no longer exists").await;
}

#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn an_older_view_keeps_its_columns_when_its_table_is_dropped_and_made_again() {
    let node = farm_with_older_views().await;
    node.must("DROP TABLE south").await;
    node.must("CREATE TABLE south AS SELECT 22 AS celsius, 82 AS percent, 3 AS id").await;
    assert_eq!(node.must("FROM v6").await, ["22"], "a known issue");
}

#[tokio::test]
async fn an_older_view_keeps_a_column_that_it_knows_only_by_position() {
    let node = farm_with_older_views().await;
    node.must("ALTER TABLE south DROP celsius").await;
    node.refuses("FROM v6", "\"celsius\" of south, which no longer exists").await;
}

#[tokio::test]
async fn a_view_sees_another_with_the_columns_that_it_had() {
    let node = farm().await;
    node.must("CREATE VIEW below AS SELECT celsius, percent FROM north").await;
    node.must("CREATE VIEW above (a, b) AS SELECT *, 7 AS id FROM below").await;
    node.must("CREATE OR REPLACE VIEW below AS SELECT id, percent, celsius FROM north").await;
    assert_eq!(node.must("FROM above").await, ["20 80 7"]);
    node.must("CREATE OR REPLACE VIEW below AS SELECT percent, id FROM north").await;
    node.refuses("SELECT a FROM above", "\"celsius\" of below, which no longer exists").await;
}

#[tokio::test]
async fn a_view_fails_just_while_a_column_that_it_depends_on_is_missing() {
    let node = farm().await;
    let needy = [
        "SELECT b FROM south AS s (a, b)",
        "SELECT id FROM north WHERE EXISTS (SELECT 1 FROM south WHERE celsius = 21)",
        "SELECT count(*) FROM (SELECT DISTINCT * FROM south) AS s",
        "SELECT count(*) FROM north NATURAL JOIN south",
        "SELECT round(avg(celsius)) FROM south",
    ];
    let others = [
        "WITH s AS (SELECT * FROM south) SELECT max(percent) - 61 FROM s",
        "SELECT n.celsius FROM north n WHERE id < (SELECT max(id) FROM south)",
        "SELECT celsius FROM north n WHERE EXISTS (SELECT * FROM south s WHERE s.id > n.id)",
    ];
    for (number, query) in needy.iter().chain(&others).enumerate() {
        node.must(&format!("CREATE VIEW v{number} AS {query}")).await;
    }
    node.must("ALTER TABLE south DROP celsius").await;
    for number in 0..needy.len() {
        node.refuses(&format!("FROM v{number}"), "reads the column \"celsius\" of south").await;
    }
    for number in needy.len()..needy.len() + others.len() {
        assert_eq!(node.must(&format!("FROM v{number}")).await, ["20"]);
    }
    node.must("ALTER TABLE south ADD celsius INT").await;
    assert_eq!(node.must("FROM v0").await, ["NULL", "NULL"]);
}

#[tokio::test]
async fn a_view_follows_a_rename_before_and_after_its_table_is_replaced() {
    let copy = "CREATE OR REPLACE TABLE north AS SELECT * FROM north";
    let turned = "CREATE OR REPLACE TABLE north AS SELECT * EXCLUDE (id), id FROM north";
    let (rename, add) =
        ("ALTER TABLE north RENAME celsius TO c", "ALTER TABLE north ADD celsius INT");
    let anew = "CREATE OR REPLACE TABLE north AS SELECT 80 AS percent, 20 AS celsius, 1 AS id";
    for steps in [
        &[rename, add, copy][..],
        &[rename, copy, add, turned],
        &[turned, rename, add, copy],
        &[copy, copy, rename],
        &[rename, anew],
    ] {
        let node = farm().await;
        node.must("CREATE VIEW v AS SELECT * FROM north").await;
        for step in steps {
            node.must(step).await;
            assert_eq!(node.must("FROM v").await, ["1 20 80"], "{step} of {steps:?}");
        }
    }
}

#[tokio::test]
async fn columns_that_return_to_a_restored_table_are_not_taken_for_renamed_ones() {
    let node = farm().await;
    node.must("ALTER TABLE north ADD a INT, ADD b INT").await;
    for (first, second) in [("b", "a"), ("a", "b")] {
        node.must("CREATE OR REPLACE VIEW v AS SELECT a, b FROM north").await;
        node.must("DROP TABLE north").await;
        node.must("RESTORE TABLE north TO VERSION 1").await;
        node.must(&format!("ALTER TABLE north ADD {first} INT, ADD {second} INT")).await;
        node.must("UPDATE north SET a = 1, b = 2").await;
        assert_eq!(node.must("FROM v").await, ["1 2"]);
    }
}

#[tokio::test]
async fn a_view_or_an_alert_is_worked_out_in_the_zone_that_it_was_made_in() {
    let node = Node::start(&store());
    let ask = async |zone: &str, sql: &str| {
        let (sql, time_zone) = (sql.to_owned(), TimeZone::parse(zone).unwrap());
        let answer = node.engine.execute(Request { sql, time_zone, ..Request::default() });
        cells(answer.await.unwrap()).await.unwrap()
    };
    node.must("CREATE TABLE t (at TIMESTAMPTZ)").await;
    node.must("INSERT INTO t VALUES ('2026-06-30 23:00Z')").await;
    let zones = ["UTC", "Europe/Madrid", "-7.5"];
    for query in [
        "SELECT count(*) FROM t WHERE at >= '2026-07-01'",
        "SELECT date_trunc('day', at), extract(hour FROM at), CAST(at AS VARCHAR) FROM t",
        "SELECT max(value) FROM generate_series(TIMESTAMPTZ '2026-10-25', '2026-10-26', INTERVAL '1 hour')",
        "SELECT max(value) FROM generate_series(TIMESTAMPTZ '2026-10-24', '2026-10-27', INTERVAL '1 day')",
    ] {
        for made_in in zones {
            ask(made_in, &format!("CREATE OR REPLACE VIEW v AS {query}")).await;
            ask("Asia/Tokyo", "CREATE OR REPLACE VIEW above AS FROM v").await;
            let options = "every = '1 hour', webhook = 'http://127.0.0.1:0'";
            ask(made_in, &format!("CREATE OR REPLACE ALERT a WITH ({options}) AS {query}")).await;
            let answer = ask(made_in, query).await;
            for (read_in, view) in
                zones.iter().flat_map(|it| ["v", "above", "apiary_alert_a"].map(|view| (it, view)))
            {
                let rows = ask(read_in, &format!("FROM {view}")).await;
                assert_eq!(rows, answer, "{view} of {made_in} in {read_in}: {query}");
            }
        }
    }
}

#[tokio::test]
async fn formulas_have_the_names_by_which_stored_views_know_them() {
    let sql = "SELECT j -> 0, j ->> 'a' FROM (SELECT '{}' AS j) AS t";
    let answer = Node::start(&store()).execute(sql).await.unwrap();
    let names = Vec::from_iter(answer.schema.fields().iter().map(|it| it.name()));
    assert_eq!(
        names,
        ["json_extract_path(t.j,Int64(0))", "json_extract_path_text(t.j,Utf8(\"a\"))"]
    );
}
