//! Alerts, posted to a webhook that the test serves on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{sleep, timeout};

use crate::{apiary, ask, node, output, start, until_answer};

/// The alerts' period, and the minute that is promised on top.
const PROMISE: Duration = Duration::from_secs(1 + 60);

struct Webhook {
    url: String,
    /// Whether it sends its callers elsewhere instead of accepting.
    refuses: Arc<AtomicBool>,
    posts: UnboundedReceiver<Value>,
    seen: Vec<Value>,
}

impl Webhook {
    async fn start() -> Result<Webhook> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}/secret", listener.local_addr()?);
        let ((posted, posts), refuses) = (unbounded_channel(), Arc::<AtomicBool>::default());
        let is_refusing = refuses.clone();
        let receive = move |Json(notice): Json<Value>| async move {
            let status = if is_refusing.load(SeqCst) {
                StatusCode::TEMPORARY_REDIRECT
            } else {
                StatusCode::OK
            };
            posted.send(notice).ok();
            (status, [("location", "/elsewhere")])
        };
        let routes =
            Router::new().route("/secret", post(receive)).route("/elsewhere", post(async || ()));
        tokio::spawn(axum::serve(listener, routes).into_future());
        Ok(Webhook { url, refuses, posts, seen: Vec::new() })
    }

    fn create(&self, name: &str, key: &str, query: &str) -> String {
        let url = &self.url;
        format!(
            "CREATE OR REPLACE ALERT {name} WITH (every = '1 second', webhook = '{url}', key = '{key}') AS {query}"
        )
    }

    /// The next post, which may be a repeat.
    async fn post(&mut self) -> Result<Value> {
        timeout(PROMISE, self.posts.recv()).await?.context("the webhook has stopped")
    }

    /// The next notice with a new id. A repeat must be the same as its first.
    async fn news(&mut self) -> Result<Value> {
        let next = async {
            loop {
                let notice = self.post().await?;
                match self.seen.iter().find(|earlier| earlier["id"] == notice["id"]) {
                    Some(earlier) => assert_eq!(*earlier, notice),
                    None => return Ok(self.seen.push_mut(notice).clone()),
                }
            }
        };
        timeout(PROMISE, next).await?
    }

    async fn expect(&mut self, status: &str, rows: Value) -> Result<Value> {
        let notice = self.news().await.with_context(|| format!("waiting for {status}"))?;
        ensure!(notice["status"] == status && notice["rows"] == rows, "{notice}");
        Ok(notice)
    }
}

const FROST: &str = "SELECT field, min(degrees) FROM air WHERE degrees < 0 GROUP BY field";

#[tokio::test(flavor = "multi_thread")]
async fn each_change_has_one_notice_and_an_alert_without_news_writes_nothing() -> Result<()> {
    let (rig, mut hook) = tokio::try_join!(start(3, node()), Webhook::start())?;
    let client = rig.client();
    ask(&client, "CREATE TABLE air AS SELECT 1 AS field, 4 AS degrees").await?;
    ask(&client, &hook.create("frost", "field", FROST)).await?;
    ask(&client, "INSERT INTO air VALUES (1, -1)").await?;
    let first = hook.expect("firing", json!([{ "field": 1, "min": -1 }])).await?;
    assert_eq!(first["text"], "frost is firing, with 1 row\n{\"field\":1,\"min\":-1}");
    until_answer(&client, "SELECT name, status, undelivered FROM system.alerts", "frost,firing,0")
        .await?;

    // Neither a colder reading of the same field nor a new definition is news.
    ask(&client, &hook.create("frost", "field", FROST)).await?;
    let changes =
        r#"SELECT count(*) FROM "apiary_alert_frost$history" WHERE operation = 'ALTER TABLE'"#;
    ask(&client, "INSERT INTO air VALUES (1, -2)").await?;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(ask(&client, changes).await?, "2");

    ask(&client, "INSERT INTO air VALUES (2, -3)").await?;
    hook.expect("firing", json!([{ "field": 1, "min": -2 }, { "field": 2, "min": -3 }])).await?;
    ask(&client, "DELETE FROM air").await?;
    hook.expect("clear", json!([])).await?;
    ask(&client, "DROP TABLE air").await?;
    let failing = hook.expect("failing", json!([])).await?;
    ensure!(failing["error"].to_string().contains("air does not exist"), "{failing}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notice_arrives_in_time_though_the_node_that_had_it_is_killed() -> Result<()> {
    let (rig, mut hook) = tokio::try_join!(start(3, node()), Webhook::start())?;
    hook.refuses.store(true, SeqCst);
    ask(&rig.client(), "CREATE TABLE air AS SELECT 1 AS field, -1 AS degrees").await?;
    ask(&rig.client(), &hook.create("frost", "field", FROST)).await?;
    let refused = hook.expect("firing", json!([{ "field": 1, "min": -1 }])).await?;
    let has_tried = |node: &Arc<apiary_lab::rig::Node>| node.log_tail(99).contains("answered 307");
    let poster = loop {
        match rig.nodes().iter().position(has_tried) {
            Some(poster) => break poster,
            None => assert_eq!(hook.post().await?, refused),
        }
    };

    // With the usual heartbeats, the two stay in the roster for most of a minute.
    rig.kill_together(&[rig.node(poster), rig.node((poster + 1) % 3)]);
    let client = rig.node((poster + 2) % 3).client();
    hook.refuses.store(false, SeqCst);
    while hook.posts.try_recv().is_ok() {}
    let in_order = async {
        ask(&client, "DELETE FROM air").await?;
        assert_eq!(hook.post().await?, refused);
        hook.expect("clear", json!([])).await
    };
    timeout(PROMISE, in_order).await??;
    ensure!(!rig.logs().contains("secret"), "the webhook's path was logged");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_shed_is_reported() -> Result<()> {
    let board = |site| node().site(site).args(["--heartbeat", "1s", "--name", site]);
    let (rig, mut hook) = tokio::try_join!(start(1, board("barn")), Webhook::start())?;
    let well = rig.add_node(board("well")).await?;
    let dark = hook.create("dark", "site", "SELECT site FROM system.sites WHERE alive = 0");
    ask(&well.client(), &dark).await?;
    well.kill();
    hook.expect("firing", json!([{ "site": "well" }])).await?;
    well.restart().await?;
    hook.expect("clear", json!([])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_administrator_makes_an_alert_and_a_backup_keeps_it() -> Result<()> {
    let (rig, mut hook) = tokio::try_join!(start(0, node()), Webhook::start())?;
    let token = async |scope| {
        output(&mut apiary(&rig, &["token", "create", scope, "--scope", scope])).await
    };
    let (admin, writer) = (token("admin").await?, token("write").await?);
    let first = rig.add_node(node()).await?;
    let [admin, writer] = [admin, writer].map(|token| first.client().token(token.trim()));
    ask(&admin, "CREATE TABLE air AS SELECT 1 AS field, -1 AS degrees").await?;
    ask(&admin, &format!("CREATE VIEW cold AS {FROST}")).await?;
    let line = writer.request(reqwest::Method::POST, "/write").body("apiary_alert_frost n=1");
    line.send().await?;
    let create = hook.create("frost", "field", "SELECT field FROM cold");
    ask(&admin, &create).await?;
    for sql in [
        &create,
        "DROP ALERT frost",
        "CREATE OR REPLACE VIEW cold AS SELECT 1",
        "CREATE TABLE t AS SELECT 1",
    ] {
        assert_eq!(writer.sql(sql).await.err().and_then(|it| it.status()), Some(403), "{sql}");
    }
    for sql in ["SELECT * FROM system.alerts", "SHOW CREATE TABLE apiary_alert_frost"] {
        let shown = ask(&writer, sql).await?;
        ensure!(shown.contains("127.0.0.1") && !shown.contains("secret"), "{shown}");
    }
    hook.expect("firing", json!([{ "field": 1 }])).await?;

    output(&mut apiary(&rig, &["backup", "--to", "backups"])).await?;
    output(&mut apiary(&rig, &["check"])).await?;
    first.kill();
    let restored = rig.dir().join("restored").display().to_string();
    let restore = ["restore", "--from", "backups", "--bucket", &restored, "--post-alerts"];
    output(&mut apiary(&rig, &restore)).await?;
    let client = rig.add_node(node().args(["--bucket", &restored, "--no-auth"])).await?.client();
    assert_eq!(ask(&client, "SELECT * FROM cold").await?, "1,-1");
    ask(&client, "DELETE FROM air").await?;
    hook.expect("clear", json!([])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_alert_posts_nothing_until_it_is_replaced_and_then_uses_no_old_id() -> Result<()>
{
    let (rig, mut hook) = tokio::try_join!(start(1, node()), Webhook::start())?;
    let create = hook.create("frost", "field", "SELECT field FROM air");
    ask(&rig.client(), "CREATE TABLE air (field INT)").await?;
    ask(&rig.client(), &create).await?;
    output(&mut apiary(&rig, &["backup", "--to", "backups"])).await?;
    ask(&rig.client(), "INSERT INTO air VALUES (1)").await?;
    hook.expect("firing", json!([{ "field": 1 }])).await?;

    let restore_and_insert = async |field: u8, flags: &[&str]| {
        let bucket = rig.dir().join(format!("restored{field}")).display().to_string();
        output(apiary(&rig, &["restore", "--from", "backups", "--bucket", &bucket]).args(flags))
            .await?;
        let node = rig.add_node(node().args(["--bucket", &bucket])).await?;
        ask(&node.client(), &format!("INSERT INTO air VALUES ({field})")).await?;
        anyhow::Ok(node)
    };
    let trial = restore_and_insert(2, &[]).await?.client();
    until_answer(&trial, "SELECT status, undelivered FROM system.alerts", "firing,1").await?;
    restore_and_insert(3, &["--post-alerts"]).await?;
    hook.expect("firing", json!([{ "field": 3 }])).await?;
    ask(&trial, &create).await?;
    hook.expect("firing", json!([{ "field": 2 }])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_alert_falls_to_nodes_without_upkeep() -> Result<()> {
    let (rig, mut hook) =
        tokio::try_join!(start(5, node().args(["--no-upkeep"])), Webhook::start())?;
    let client = rig.add_node(node()).await?.client();
    for number in 0..10 {
        ask(&client, &hook.create(&format!("frost{number}"), "field", "SELECT 1 AS field")).await?;
        hook.expect("firing", json!([{ "field": 1 }])).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_is_news_behind_any_number_of_rows_or_keys() -> Result<()> {
    let (rig, mut hook) = tokio::try_join!(start(1, node()), Webhook::start())?;
    let client = rig.client();
    ask(&client, "CREATE TABLE air (field BIGINT)").await?;
    ask(&client, &hook.create("frost", "field", "SELECT field FROM air")).await?;
    for change in [
        "INSERT INTO air SELECT 1 FROM range(10000)",
        "INSERT INTO air VALUES (2)",
        "INSERT INTO air SELECT * FROM range(12000)",
        "INSERT INTO air VALUES (20000), (20000)",
        "DELETE FROM air WHERE field = 11999",
    ] {
        ask(&client, change).await?;
        let notice = hook.news().await.context(change)?;
        ensure!(notice["status"] == "firing" && notice["count"] == 10_000, "{notice}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alert_is_evaluated_while_its_webhook_does_not_answer() -> Result<()> {
    let (rig, deaf) = (start(1, node()).await?, TcpListener::bind("127.0.0.1:0").await?);
    let (client, address) = (rig.client(), deaf.local_addr()?);
    let options = format!("every = '1 second', webhook = 'http://{address}/', key = 'moment'");
    ask(&client, &format!("CREATE ALERT tick WITH ({options}) AS SELECT now() AS moment")).await?;
    // With one evaluation for each attempt at posting, this would take three minutes.
    let several = until_answer(&client, "SELECT undelivered >= 8 FROM system.alerts", "true");
    timeout(PROMISE, several).await?
}

#[tokio::test(flavor = "multi_thread")]
async fn the_path_of_a_webhook_is_in_no_log_however_detailed() -> Result<()> {
    let (rig, mut hook) =
        tokio::try_join!(start(1, node().env("RUST_LOG", "trace")), Webhook::start())?;
    ask(&rig.client(), &hook.create("frost", "field", "SELECT 1 AS field")).await?;
    hook.expect("firing", json!([{ "field": 1 }])).await?;
    let log = rig.node(0).log_tail(usize::MAX);
    assert_eq!(log.lines().find(|line| line.contains("/secret")), None);
    Ok(())
}
