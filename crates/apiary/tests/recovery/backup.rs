//! Backing up a busy swarm, and restoring it on another store.

use apiary_lab::{Match, Stage, Verb};
use object_store::ObjectStoreExt;

use crate::*;

const ARCHIVE: &str = "s3://lab/archive";

/// Makes `command` keep its backups on the store at `endpoint`.
fn with_archive_at(mut command: Command, endpoint: &str) -> Command {
    command.envs(s3_env(endpoint).map(|(name, value)| (format!("APIARY_BACKUP_{name}"), value)));
    command
}

#[tokio::test]
async fn a_swarm_backed_up_under_ingest_is_restored_elsewhere_with_its_rows_keys_and_tokens() {
    let (farm, spare) = tokio::join!(start(2, node_config()), start(0, node_config()));
    create_table(&farm.client(), "5 seconds").await;
    let secret = run(&mut command(&farm, "token create anna --scope admin")).await.unwrap();
    let drop_u = async |client: &Client| client.sql_with_id("DROP TABLE u", "once").await.unwrap();
    farm.client().sql("CREATE TABLE u (n INT)").await.unwrap();
    drop_u(&farm.client()).await;
    farm.client().sql("CREATE TABLE u (n INT)").await.unwrap();

    let writer = Writer::default();
    let backup = || {
        let arguments = format!("backup --to {ARCHIVE} --keep 1");
        with_archive_at(command(&farm, &arguments), &spare.store_endpoint())
    };
    let back_up_twice = async {
        run(&mut backup()).await.unwrap();
        // By then keys have been sealed, and files compacted and collected.
        let first_file = keys(&farm, "tables/t/data/").await.into_iter().next();
        eventually(async || {
            let files = keys(&farm, "tables/t/data/").await;
            !keys(&farm, "keys/t/").await.is_empty()
                && !keys(&farm, "floors/t/").await.is_empty()
                && first_file.as_ref().is_none_or(|first| !files.contains(first))
        })
        .await;
        let acknowledged = writer.acks.lock().clone();
        run(&mut backup()).await.unwrap();
        acknowledged
    };
    let acknowledged = writer.write_during(&farm, back_up_twice).await;
    drop(farm);

    let restore = |flags: &str| command(&spare, format!("restore --from {ARCHIVE} {flags}").trim());
    assert!(run(&mut restore("--backup 0")).await.unwrap_err().contains("backup 0 is gone"));
    assert!(run(&mut restore("--dry-run")).await.unwrap().contains("Backup 1 is intact"));
    assert_eq!(keys(&spare, "").await, [""; 0]);
    run(&mut restore("--keep-tokens")).await.unwrap();
    run(&mut command(&spare, "check")).await.unwrap();

    let node = spare.add_node(NodeConfig::default().args(["--threads", "1"])).await.unwrap();
    assert_eq!(node.client().sql("SELECT 1").await.unwrap_err().status(), Some(401));
    let client = node.client().token(secret.trim());
    let restored = batches_in(&client).await;
    assert!(acknowledged.keys().all(|number| restored.contains(number)));
    let again = writer.resend_all(&client).await;
    assert!(acknowledged.iter().all(|(&number, ack)| again[number as usize] == *ack));
    drop_u(&client).await;
    client.sql("SELECT * FROM u").await.unwrap();
    assert!(run(&mut restore("")).await.unwrap().contains("nothing was done"));
}

#[tokio::test]
async fn a_killed_backup_or_restore_does_no_harm_and_is_finished_by_running_it_again() {
    let quiet = || node_config().args(["--no-upkeep"]);
    let (farm, spare) = tokio::join!(start(1, quiet()), start(0, quiet()));
    let (client, writer) = (farm.client(), Writer::default());
    create_table(&client, "1 hour").await;
    let proxy = spare.proxy().open_port(None, "office").unwrap();
    let kill_before = async |key: &str, mut command: Command| {
        let mut trap =
            spare.proxy().trap(Match::any().verb(Verb::Put).key(key), Stage::BeforeStore);
        let mut process = command.stderr(Stdio::null()).spawn().unwrap();
        let caught = timeout(PATIENCE, trap.caught()).await.unwrap();
        process.kill().await.unwrap();
        (trap, caught)
    };
    let backup = || with_archive_at(command(&farm, &format!("backup --to {ARCHIVE}")), &proxy);
    writer.write(&client).await;
    run(&mut backup()).await.unwrap();
    writer.write(&client).await;
    let held = kill_before("*manifests/*", backup()).await;
    let restore = |flags: &str| command(&spare, format!("restore --from {ARCHIVE} {flags}").trim());
    let intact = run(&mut restore("--dry-run")).await.unwrap();
    assert!(intact.contains("3 rows") && intact.contains("Backup 0 is intact"), "{intact}");
    drop(held);
    run(&mut backup()).await.unwrap();
    assert_eq!(run(&mut restore("--list")).await.unwrap().lines().count(), 4);

    let mut through_proxy = restore("");
    through_proxy.envs(s3_env(&proxy));
    let held = kill_before("*catalog/*", through_proxy).await;
    let refusal = run(&mut command(&spare, "node --listen 127.0.0.1:0")).await.unwrap_err();
    assert!(refusal.contains("being restored"), "{refusal}");
    assert!(run(&mut restore("--backup 0")).await.unwrap_err().contains("not empty"));
    drop(held);
    run(&mut restore("")).await.unwrap();
    let node = spare.add_node(quiet()).await.unwrap();
    assert_eq!(batches_in(&node.client()).await, [0, 1]);
    assert_delta_rs_counts(&spare, 2).await;

    let onto_a_swarm = command(&farm, &format!("restore --from {ARCHIVE}"));
    assert!(
        run(&mut with_archive_at(onto_a_swarm, &proxy)).await.unwrap_err().contains("not empty")
    );
    let into_itself = run(&mut command(&farm, "backup --to s3://lab/farm")).await;
    assert!(into_itself.unwrap_err().contains("a place of their own"));
}

#[tokio::test]
async fn a_backup_that_is_restored_twice_gives_no_version_two_meanings() {
    let farm = start(1, node_config()).await;
    create_table(&farm.client(), "1 hour").await;
    let folder = |name: &str| farm.dir().join(name).display().to_string();
    run(&mut command(&farm, &format!("backup --to {}", folder("archive")))).await.unwrap();
    let mut logs = Vec::new();
    for name in ["first", "second"] {
        sleep(Duration::from_secs(2)).await;
        let restore = format!("restore --from {} --bucket {}", folder("archive"), folder(name));
        run(&mut command(&farm, &restore)).await.unwrap();
        let log = std::fs::read_dir(farm.dir().join(name).join("tables/t/_delta_log")).unwrap();
        logs.push(
            log.filter_map(|it| it.unwrap().file_name().to_str()?.get(..20)?.parse::<u64>().ok())
                .max(),
        );
    }
    assert!(logs[0].unwrap() + 1_000_000 <= logs[1].unwrap(), "{logs:?}");
}

#[tokio::test]
async fn a_backup_that_may_have_half_of_a_commit_is_restored_only_if_that_is_accepted() {
    let farm = start(1, node_config()).await;
    create_table(&farm.client(), "1 hour").await;
    farm.client().sql_patiently("CREATE TABLE u (n INT)").await.unwrap();
    let folder = |name: &str| farm.dir().join(name).display().to_string();
    let backup = format!("backup --to {}", folder("archive"));
    run(&mut command(&farm, &backup)).await.unwrap();
    for key in keys(&farm, "tables/u/_delta_log/").await {
        farm.bucket().delete(&key.into()).await.unwrap();
    }
    let warning = "A COMMIT that changed u and another table may be only in the other";
    assert!(run(&mut command(&farm, &backup)).await.unwrap_err().contains(warning));

    let restore = async |name: &str, flags: &str| {
        let line =
            format!("restore --from {} --bucket {} {flags}", folder("archive"), folder(name));
        run(&mut command(&farm, line.trim_end())).await
    };
    for flags in ["", "--dry-run"] {
        let refusal = restore("refused", flags).await.unwrap_err();
        assert!(
            refusal.contains("older copy of u") && refusal.contains("--skip-damaged"),
            "{refusal}"
        );
    }
    assert!(!farm.dir().join("refused").exists());
    assert!(restore("accepted", "--skip-damaged").await.unwrap().contains(warning));
    assert!(!restore("whole", "--backup 0").await.unwrap().contains("COMMIT"));
}
