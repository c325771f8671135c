//! What a token of the `write` scope can do to values that are stored.

use apiary_lab::Batch;
use apiary_lab::rig::s3_env;

use crate::lines::post;
use crate::*;

async fn holder(rig: &Rig, name: &str, flags: &[&str]) -> Client {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_apiary"));
    command.args(["token", "create", name, "--bucket", "s3://lab/farm", "--scope"]).args(flags);
    let output = command.envs(s3_env(&rig.store_endpoint())).output().await.unwrap();
    rig.client().token(str::from_utf8(&output.stdout).unwrap().trim())
}

#[tokio::test]
async fn a_write_token_replaces_a_value_only_if_it_was_made_to() {
    let rig = start(1, Profile::DIRECT).await;
    let admin = holder(&rig, "ops", &["admin"]).await;
    let adder = holder(&rig, "shed", &["write"]).await;
    let replacer = holder(&rig, "office", &["write", "--may-replace"]).await;
    let ask = async |sql: &str| admin.sql_patiently(sql).await.unwrap().lines();
    ask("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)").await;

    let rows = |text: &str| Batch::csv(format!("id,a,b\n{text}\n"));
    let upsert =
        |set| format!("INSERT INTO t VALUES (2, 0, 0) ON CONFLICT (id) DO UPDATE SET {set}");
    for text in ["1,5,\n2,5,", "1,5,\n2,5,\n3,5,5", "1,5,6"] {
        adder.write("t", &rows(text)).await.unwrap();
    }
    adder.sql(&upsert("b = 7")).await.unwrap();
    for text in ["4,0,0\n1,0,6", "1,5,"] {
        assert_eq!(adder.write("t", &rows(text)).await.unwrap_err().status(), Some(403));
    }
    assert_eq!(adder.sql(&upsert("a = 0")).await.unwrap_err().status(), Some(403));
    replacer.write("t", &rows("3,8,8")).await.unwrap();
    assert_eq!(ask("SELECT * FROM t ORDER BY id").await, ["1,5,6", "2,5,7", "3,8,8"]);

    for (client, lines, status) in [
        (&adder, "p a=5 1000", 204),
        (&adder, "p a=5,b=6 1000", 204),
        (&adder, "p a=0 1000", 400),
        (&adder, "p b=0 1000\np a=1,b=1 2000", 204),
        (&replacer, "p a=2 2000", 204),
    ] {
        assert_eq!(post(client, "/api/v2/write", lines).await.0, status, "{lines}");
    }
    assert_eq!(ask("SELECT a, b FROM p ORDER BY time").await, ["5.0,6.0", "2.0,1.0"]);
    let kept = ask("SELECT line FROM apiary_rejected_lines ORDER BY 1").await;
    assert_eq!(kept, ["p a=0 1000", "p b=0 1000"]);
}

#[tokio::test]
async fn a_line_that_its_token_may_not_apply_adds_no_column() {
    let rig = start(1, Profile::DIRECT).await;
    let adder = holder(&rig, "shed", &["write"]).await;
    let reader = holder(&rig, "office", &["read"]).await;
    assert_eq!(post(&adder, "/api/v2/write", "soil v=1 100").await.0, 204);
    assert_eq!(post(&adder, "/api/v2/write", "soil v=2,extra=3 100").await.0, 400);
    let columns = "SELECT count(*) FROM information_schema.columns WHERE column_name = 'extra'";
    let found = reader.sql_patiently(columns).await.unwrap().lines();
    assert_eq!(found, ["0"], "a rejected line added a column");

    // Nor does it settle the type of a column that a good line adds.
    let lines = "soil v=2,extra=3,depth=1.5 100\nsoil,probe=a v=2,depth=2i 100";
    assert_eq!(post(&adder, "/api/v2/write", lines).await.0, 204);
    assert_eq!(reader.sql_patiently(columns).await.unwrap().lines(), ["0"]);
    let rows = reader.sql_patiently("SELECT v, depth FROM soil WHERE probe = 'a'").await.unwrap();
    assert_eq!(rows.lines(), ["2.0,2"]);
}
