//! No count limits a table's ancestors, so each must lapse with its keys.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Error, Provenance, Result, TableName};
use tokio::time::sleep;

use crate::farm::{Node, readings, rows, schema, seconds};

async fn provenance(node: &Node) -> Result<Vec<Provenance>> {
    let read = node.tables.snapshot(&readings()).await?;
    let (table, version) = (read.definition().clone(), read.version());
    Ok(vec![Provenance { name: readings(), table, version, is_copied: true }])
}

/// Makes the table `name` from the readings, but with one batch for their rows.
async fn replace(node: &Node, name: &TableName) -> Result<()> {
    let (transaction, sources) = (node.tables.transaction(), provenance(node).await?);
    transaction.replace(name, &schema(), &Default::default(), None).await?;
    let view = transaction.view_of_columns(name).await?;
    let mut append = transaction.append(&view).await?;
    append.push(rows(0)).await?;
    transaction.insert(&view, append).await?;
    transaction.end_creation(name, sources).await?;
    transaction.commit().await
}

/// How many entries the newest definition of `table` has in the list at `place` of this `property`.
fn recorded(store: &SimStore, table: &TableName, (property, place): (&str, &str)) -> usize {
    let versions = store.contents(&format!("tables/{table}/_delta_log/"));
    let texts = versions.iter().filter(|it| it.0.ends_with(".json")).map(|it| it.1);
    let actions = texts.flat_map(|it| serde_json::Deserializer::from_slice(it).into_iter());
    let mut actions = Vec::<serde_json::Value>::from_iter(actions.map(|it| it.unwrap()));
    actions.retain(|it| it.get("metaData").is_some());
    let json = actions.last().unwrap()["metaData"]["configuration"][property].as_str().unwrap();
    let value: serde_json::Value = serde_json::from_str(json).unwrap();
    value.pointer(place).unwrap().as_array().unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn an_earlier_table_is_recorded_for_as_long_as_its_keys_are_remembered() -> Result<()> {
    let store = SimStore::new(0, Profile::default());
    let node = Node::with_heartbeat(&store, None);
    let ancestors = || recorded(&store, &readings(), ("apiary-lineage", "/restored_from"));
    node.create(&[]).await?;
    for batch in 0..40 {
        node.write(batch * 10).await?;
        replace(&node, &readings()).await?;
        replace(&node, &readings()).await?;
    }
    assert_eq!(ancestors(), 40, "only those count that had a key");
    // Each key of a gathered write is named once for each of them, and one request holds 65,536.
    node.tables.check_gathering(&readings(), 1_638).await?;
    let refusal = node.tables.check_gathering(&readings(), 1_639).await;
    assert!(matches!(refusal, Err(Error::NotTogether)), "{refusal:?}");

    for batch in 40..440 {
        node.write(batch * 10).await?;
        sleep(seconds(600)).await;
    }
    replace(&node, &readings()).await?;
    assert_eq!(ancestors(), 1);
    let before = node.read().await?;
    node.write(439 * 10).await?;
    assert_eq!(node.read().await?, before);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_fed_from_ever_new_ones_lets_go_of_the_old() -> Result<()> {
    let store = SimStore::new(0, Profile::default());
    let (node, all) = (Node::with_heartbeat(&store, None), TableName::parse("archive")?);
    node.tables.create(&all, &schema(), &Default::default(), None).await?;
    let mut counts = Vec::new();
    for (batch, pause_s) in [(0, 0), (10, 0), (20, 0), (30, 25 * 3_600)] {
        sleep(seconds(pause_s)).await;
        node.create(&[]).await?;
        node.write(batch).await?;
        let (transaction, view) = (node.tables.transaction(), node.tables.snapshot(&all).await?);
        let table = (&all, &**view.definition());
        let inheritance = transaction.inheritance(table, provenance(&node).await?).await?.unwrap();
        let mut append = node.tables.append(&view).await?;
        append.push(rows(batch)).await?;
        append.commit_copies(Some(inheritance), None).await?;
        counts.push(recorded(&store, &all, ("apiary-copied-from", "")));

        let view = node.tables.snapshot(&all).await?;
        let again = transaction.inheritance((&all, view.definition()), provenance(&node).await?);
        assert!(again.await?.is_none(), "a source without new keys costs nothing");
        let dropping = node.tables.transaction();
        dropping.drop_table(&readings()).await?;
        dropping.commit().await?;
    }
    assert_eq!(counts, [1, 2, 3, 1]);
    Ok(())
}
