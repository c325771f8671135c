//! Backups of several tables: they are of one instant, and damage to one costs neither its copy nor the others.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::backup::{Archive, Backup, BackupNumber, Options};
use apiary_table::{Append, Error, Result, TableName};
use futures::FutureExt;
use tokio::time::sleep;

use crate::backup::{restore, take};
use crate::collection::batches;
use crate::farm::{Node, rows, schema, seconds};
use crate::joint_commits::{DECIDED, STEPS, adding, commit_and_pause};
use crate::repair::flip;

const ONLY_ONE: Options = Options { keep: NonZeroU64::new(1), verify: false };

pub(crate) async fn create(node: &Node, name: &str) -> Result<()> {
    node.tables.create(&TableName::parse(name)?, &schema(), &BTreeMap::new(), None).await.map(drop)
}

pub(crate) async fn write(node: &Node, name: &str, batch: i64) -> Result<()> {
    let fill = |mut append: Append| async move {
        append.push(rows(batch)).await?;
        Ok::<_, Error>(append)
    };
    node.tables.ingest(&TableName::parse(name)?, None, fill).await.map(drop)
}

/// The tables `a` and `z`, each with batch 0, and an empty archive.
pub(crate) async fn two_tables(seed: u64) -> Result<(SimStore, Node, Archive)> {
    let store = SimStore::new(seed, Profile::near());
    let node = Node::start(&store);
    for name in ["a", "z"] {
        create(&node, name).await?;
        write(&node, name, 0).await?;
    }
    Ok((store, node, Archive::new(SimStore::new(seed, Profile::rural()).connect().0)))
}

/// The batches of each table, in order of name.
async fn restored(archive: &Archive, backup: &Backup) -> Result<Vec<BTreeMap<i64, u64>>> {
    let store = SimStore::new(99, Profile::default());
    assert!(restore(archive, backup, &store.connect().0).await?.is_empty());
    let (node, mut tables) = (Node::start(&store), Vec::new());
    for name in node.tables.names().await?.iter() {
        tables.push(node.read_snapshot(&node.tables.snapshot(name).await?).await?);
    }
    Ok(tables)
}

async fn nightly(archive: &Archive, store: &SimStore) -> Result<Backup> {
    let backup = take(archive, &store.connect().0, ONLY_ONE).await?.backup;
    archive.prune(&backup).await?;
    Ok(backup)
}

fn lose(store: &SimStore, prefixes: &[&str]) {
    let keys = prefixes.iter().flat_map(|prefix| store.contents(prefix).into_keys());
    keys.for_each(|key| store.damage(&key, None));
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_no_write_without_those_that_came_before_it_in_other_tables() -> Result<()> {
    for seed in 0..6 {
        let (store, node, archive) = two_tables(seed).await?;
        let write_in_turn = async {
            for batch in 1..10_000 {
                write(&node, "a", batch).await?;
                write(&node, "z", batch).await?;
            }
            Result::Ok(())
        };
        // The backup is held up at the first reading of one ledger, while it reads the other.
        let (bucket, link) = store.connect();
        let late = ["tables/a/", "tables/z/"][seed as usize % 2];
        let (env, began) = (store.env().clone(), store.env().now());
        link.refuse(move |_, key| key.starts_with(late) && env.since(began).as_secs() < 3);
        let backup = tokio::select! {
            biased;
            outcome = write_in_turn => panic!("the backup never ends: {outcome:?}"),
            taken = take(&archive, &bucket, ONLY_ONE) => taken?.backup,
        };
        let tables = restored(&archive, &backup).await?;
        let (a, z) = (tables[0].len(), tables[1].len());
        assert!(z > 1 && (z..=z + 1).contains(&a), "seed {seed}: {a} and {z} batches");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_a_commit_of_two_tables_in_both_or_neither() -> Result<()> {
    for steps in 0..STEPS {
        let (store, node, archive) = two_tables(0).await?;
        let transaction = adding(&node, None, &["a", "z"], 1).await?;
        let _commit = commit_and_pause(&node, &transaction, steps).await;
        let tables = restored(&archive, &nightly(&archive, &store).await?).await?;
        assert_eq!(tables[0], tables[1], "the backup has half of a commit");
        assert_eq!(tables[0], batches(0..=i64::from(steps >= DECIDED)));
    }
    Ok(())
}

/// As behind two gateways, one of which has a wrong clock.
#[tokio::test(start_paused = true)]
async fn a_backup_has_whole_commits_though_the_stores_dates_are_out_of_order() -> Result<()> {
    for seed in 0..40 {
        let (store, node, archive) = two_tables(seed).await?;
        let commit = async {
            for batch in 1..10_000 {
                adding(&node, None, &["a", "z"], batch).await?.commit().await?;
                node.tables.collect(&TableName::parse("a")?).await?;
            }
            Result::Ok(())
        };
        let misdate = async {
            loop {
                store.misdate_writes(-i64::from(store.env().random_u64().is_multiple_of(3)));
                sleep(Duration::from_millis(7)).await;
            }
        };
        let backup = tokio::select! {
            biased;
            outcome = commit => panic!("the backup never ends: {outcome:?}"),
            () = misdate => unreachable!("it has no end"),
            backup = sleep(seconds(3)).then(|()| nightly(&archive, &store)) => backup?,
        };
        let tables = restored(&archive, &backup).await?;
        assert_eq!(tables[0], tables[1], "seed {seed}: the backup has half of a commit");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_stands_in_keeps_a_commit_that_its_lead_has_since_forgotten() -> Result<()> {
    let (store, node, archive) = two_tables(0).await?;
    let transaction = adding(&node, None, &["a", "z"], 1).await?;
    let commit = commit_and_pause(&node, &transaction, DECIDED).await;
    nightly(&archive, &store).await?;
    node.link.resume();
    commit.await.unwrap().ok();
    sleep(seconds(60)).await;
    Node::start(&store).tables.collect(&TableName::parse("a")?).await?;
    lose(&store, &["tables/z/_delta_log", "hints/z/"]);
    for _night in 0..2 {
        let backup = nightly(&archive, &store).await?;
        assert_eq!(backup.damaged_tables, 1);
        assert_eq!(restored(&archive, &backup).await?, [batches(0..2), batches(0..2)]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_may_have_half_of_a_commit_names_the_table_that_is_behind() -> Result<()> {
    let (store, node, archive) = two_tables(0).await?;
    let whole = archive.manifest(&nightly(&archive, &store).await?).await?;
    assert_eq!(whole.tables_behind_others().count(), 0);
    adding(&node, None, &["a", "z"], 1).await?.commit().await?;
    node.link.cut();
    lose(&store, &["tables/z/"]);
    let split = archive.manifest(&nightly(&archive, &store).await?).await?;
    assert_eq!(Vec::from_iter(split.tables_behind_others()), [&TableName::parse("z")?]);
    // The copies that stand in for both are of different backups.
    lose(&store, &["tables/a/"]);
    let split = archive.manifest(&nightly(&archive, &store).await?).await?;
    assert!(split.tables_behind_others().any(|it| it.as_str() == "z"));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_damaged_table_keeps_its_last_copy_while_the_others_are_backed_up() -> Result<()> {
    let harms: [fn(&SimStore); 3] = [
        |store| lose(store, &["tables/a/_delta_log", "hints/a/"]),
        |store| lose(store, &["tables/a/data/"]),
        |store| {
            let (key, bytes) = store.contents("tables/a/_delta_log/0").pop_last().unwrap();
            store.damage(&key, flip(&bytes));
        },
    ];
    for harm in harms {
        let (store, node, archive) = two_tables(0).await?;
        let first = nightly(&archive, &store).await?;
        write(&node, "a", 1).await?;
        node.link.cut();
        harm(&store);
        let node = Node::start(&store);
        for night in 1..3 {
            write(&node, "z", night).await?;
            let backup = nightly(&archive, &store).await?;
            assert_eq!((backup.damaged_tables, backup.oldest_kept), (1, first.number));
            let damaged = archive.manifest(&backup).await?.damaged_tables;
            assert_eq!(damaged[&TableName::parse("a")?].copied_at, Some(first.began_at));
            assert_eq!(restored(&archive, &backup).await?, [batches(0..1), batches(0..=night)]);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_the_tables_that_the_catalog_has_lost() -> Result<()> {
    for has_earlier_backup in [true, false] {
        let (store, node, archive) = two_tables(0).await?;
        sleep(seconds(3)).await;
        node.link.cut();
        if has_earlier_backup {
            nightly(&archive, &store).await?;
            lose(&store, &["hints/"]);
        }
        lose(&store, &["catalog"]);
        let backup = nightly(&archive, &store).await?;
        assert_eq!(restored(&archive, &backup).await?, [batches(0..1), batches(0..1)]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_last_backup_of_a_ledger_that_was_lost_and_written_anew_is_kept() -> Result<()> {
    let (store, node, archive) = two_tables(0).await?;
    nightly(&archive, &store).await?;
    let last_good = nightly(&archive, &store).await?;
    node.link.cut();
    lose(&store, &["tables/a/", "hints/a/", "lanes/a/"]);
    let node = Node::start(&store);
    create(&node, "a").await?;
    for batch in 1..4 {
        write(&node, "a", batch).await?;
    }
    for _night in 0..2 {
        assert_eq!(nightly(&archive, &store).await?.oldest_kept, BackupNumber(1));
    }
    assert_eq!(restored(&archive, &last_good).await?[0], batches(0..1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_the_records_of_loaded_files() -> Result<()> {
    let (store, _node, archive) = two_tables(1).await?;
    let key = format!("loads/a/id/{}", "a".repeat(64));
    store.connect().0.put(&key, "{}".into()).await?;
    let spare = SimStore::new(99, Profile::default());
    restore(&archive, &nightly(&archive, &store).await?, &spare.connect().0).await?;
    assert!(spare.contents("loads/").contains_key(&key));
    Ok(())
}
