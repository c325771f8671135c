//! Creating and dropping tables.

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Alteration, Error, IdempotencyKey, Result, Snapshot};
use arrow::datatypes::{DataType, Field};
use futures::future::join_all;

use crate::farm::{Node, farm, readings, schema};

#[tokio::test(start_paused = true)]
async fn racing_creates_have_one_winner() -> Result<()> {
    let store = SimStore::new(0, Profile::hostile());
    let nodes: Vec<_> = (0..50).map(|_| Node::start(&store)).collect();
    let outcomes = join_all(nodes.iter().map(|node| node.create(&[]))).await;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1);
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(_) | Err(Error::AlreadyExists(_)))));
    assert_eq!(Node::start(&store).tables.all().await?.len(), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_made_again_never_receives_a_write_that_was_under_way() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2).await;
    let snapshot = nodes[1].tables.snapshot(&readings()).await?;
    let append = nodes[1].tables.append(&snapshot).await?;
    nodes[1].write(1).await?;

    nodes[0].tables.drop_table(&readings(), None).await?;
    assert!(nodes[0].tables.all().await?.is_empty());
    nodes[0].create(&[]).await?;
    assert!(matches!(append.commit(None).await, Err(Error::Dropped(_))));
    assert_eq!(nodes[1].read().await?, [].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_commit_request_that_lands_after_the_table_was_made_again_is_refused() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2).await;
    nodes[1].write(1).await?;
    nodes[1].link.hold_back(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let replace = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        nodes[0].tables.drop_table(&readings(), None).await?;
        nodes[0].create(&[]).await?;
        nodes[1].link.heal();
        Result::Ok(())
    };
    let (written, replaced) = tokio::join!(nodes[1].write(2), replace);
    replaced?;
    assert!(matches!(written, Err(Error::Dropped(_))), "{written:?}");
    assert_eq!(nodes[0].read().await?, [].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_node_that_remembers_the_old_table_writes_to_the_new_one_with_the_old_keys() -> Result<()>
{
    let (_store, nodes) = farm(0, Profile::near(), 3).await;
    nodes[1].write(1).await?;
    nodes[2].write(2).await?;
    nodes[0].tables.drop_table(&readings(), None).await?;
    assert!(matches!(nodes[2].write(3).await, Err(Error::NotFound(_))));

    let created = nodes[0].create(&[]).await?;
    assert!(nodes[1].write(1).await?.version > created);
    assert!(nodes[2].write(3).await?.version > created);
    assert_eq!(nodes[0].read().await?, [(1, 100), (3, 100)].into());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repeated_drop_does_not_hit_the_next_table() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2).await;
    let drop = Some(IdempotencyKey::for_statement("1", "DROP"));
    let create = Some(IdempotencyKey::for_statement("2", "CREATE"));
    let (name, schema, options) = (readings(), schema(), Default::default());
    let dropped = nodes[0].tables.drop_table(&name, drop).await?;
    let created = nodes[0].tables.create(&name, &schema, &options, create).await?;

    assert_eq!(nodes[1].tables.drop_table(&name, drop).await?, dropped);
    assert_eq!(nodes[1].tables.create(&name, &schema, &options, create).await?, created);
    assert_eq!(nodes[1].tables.all().await?.len(), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_option_that_makes_no_sense_is_refused_and_the_table_goes_on() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 2).await;
    let snapshot = nodes[0].tables.snapshot(&readings()).await?;
    let overflowing = Some("18446744073709551615s 1000000000ns");
    for (name, value) in [
        ("history", overflowing),
        ("retention", overflowing),
        ("key_retention", overflowing),
        ("retension", None),
    ] {
        // With a key it goes into a commit request, for the committer to refuse.
        let key = Some(IdempotencyKey::for_statement(name, "ALTER"));
        let alteration = Alteration::default().set_option(name, value);
        let outcome = nodes[0].tables.alter(&snapshot, alteration, key).await;
        assert!(matches!(outcome, Err(Error::InvalidDefinition(_))), "{name}: {outcome:?}");
    }
    nodes[1].write(1).await?;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_series_grows_by_itself_only_until_a_person_has_chosen_it() -> Result<()> {
    let (_store, nodes) = farm(0, Profile::near(), 1).await;
    let (tables, name) = (&nodes[0].tables, readings());
    let add_tag = async |seen: &Snapshot, tag: &str| {
        let tag =
            Alteration::default().add_series_column(&Field::new(tag, DataType::Utf8, true))?;
        tables.alter(seen, tag, None).await?;
        Result::Ok(tables.snapshot(&name).await?.definition().options.series.join(","))
    };
    assert_eq!(add_tag(&tables.snapshot(&name).await?, "declared").await?, "");

    tables.drop_table(&name, None).await?;
    tables.create_inferred(&name, &schema(), &Default::default(), Default::default()).await?;
    let inferred = tables.snapshot(&name).await?;
    assert_eq!(add_tag(&inferred, "sensor").await?, "sensor");
    let chosen = Alteration::default().set_option("series", Some("sensor"));
    tables.alter(&tables.snapshot(&name).await?, chosen, None).await?;
    assert_eq!(add_tag(&inferred, "senser").await?, "sensor");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn names_whose_tables_are_gone_do_not_keep_a_new_table_from_being_declared() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    let names = Vec::from_iter((0..10_000).map(|number| format!("gone{number:05}")));
    let catalog = apiary_bucket::Chain::new(node.bucket().clone(), "catalog");
    let _won = catalog.claim(apiary_bucket::Slot::FIRST, &names).await?;

    let (schema, options) = (crate::farm::schema(), Default::default());
    let by_lines = apiary_table::TableName::parse("by_lines")?;
    node.tables.create_inferred(&by_lines, &schema, &options, Default::default()).await?;
    node.create(&[]).await.map(drop)
}
