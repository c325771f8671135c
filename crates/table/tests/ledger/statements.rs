//! Statements that are sent more than once, while the table is dropped and made again.

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Ack, Alteration, Error, IdempotencyKey, IfAbsent, Result, Statement};
use tokio::time::{sleep, timeout};

use crate::farm::{Node, farm, readings, rows, seconds};

const HOUR: u64 = 3_600;

impl Node {
    /// `DROP TABLE readings`, with `IF EXISTS` or without.
    pub(crate) async fn drop_as(&self, id: &str, if_absent: IfAbsent) -> Result<Option<Ack>> {
        let key = IdempotencyKey::for_statement(id, &format!("DROP {if_absent:?}"));
        let attempt = |key| async move {
            match self.tables.drop_table(&readings(), Some(key)).await {
                Err(Error::NotFound(_)) if if_absent == IfAbsent::Skip => Ok(None),
                outcome => Ok(Some(Ack { version: outcome?, rows: 0 })),
            }
        };
        self.tables.once(&Statement { table: readings(), key, if_absent }, attempt).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_stalls_before_any_request_spares_the_table_made_after_its_retry() -> Result<()>
{
    for (if_absent, has_ledger) in
        [IfAbsent::Skip, IfAbsent::Refuse].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for step in 1.. {
            let store = SimStore::new(step, Profile::near());
            let (frozen, other) = (Node::start(&store), Node::start(&store));
            tokio::join!(frozen.member.joined(), other.member.joined());
            if has_ledger {
                other.create(&[]).await?;
                other.tables.drop_table(&readings(), None).await?;
            }
            let mut requests = 0;
            frozen.link.stall_before(move |_, _| {
                requests += 1;
                requests == step
            });
            let sender = frozen.clone();
            let first = store.env().spawn(async move { sender.drop_as("1", if_absent).await });
            timeout(seconds(10), frozen.link.stalled()).await.ok();
            if first.is_finished() {
                assert!(step > 3, "the statement was over in {step} requests");
                break;
            }

            let retry = other.drop_as("1", if_absent).await;
            assert_eq!(retry.is_ok(), if_absent == IfAbsent::Skip, "{retry:?}");
            other.create(&[]).await?;
            other.write(1).await?;
            frozen.link.heal();
            let first = first.await;
            sleep(seconds(30)).await;
            let case = format!("{if_absent:?}, ledger {has_ledger}, step {step}: {first:?}");
            assert_eq!(other.read().await.ok(), Some([(1, 100)].into()), "{case}");
            assert_eq!(first.ok(), retry.ok(), "{case}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_statement_on_a_name_that_was_never_used_leaves_no_table_behind() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    assert_eq!(node.drop_as("1", IfAbsent::Skip).await?, None);
    assert!(matches!(node.drop_as("2", IfAbsent::Refuse).await, Err(Error::NotFound(_))));
    assert!(node.tables.names().await?.is_empty() && store.contents("tables/").is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn ids_are_kept_for_a_day_and_then_swept() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    let member = node.member.clone();
    let sweeping = async move { apiary_swarm::keep_sweeping(&member, seconds(20)).await };
    let _sweeping = store.env().spawn(sweeping);
    for id in 0..100 {
        node.drop_as(&id.to_string(), IfAbsent::Skip).await?;
    }
    // Each has left a note as well.
    for (wait, left) in [(24 * HOUR, 200), (HOUR, 0)] {
        store.pass(seconds(wait));
        sleep(seconds(600)).await;
        assert_eq!(store.contents("statements/").len(), left);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_ledger_answers_for_an_id_whose_binding_is_gone() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2).await;
    let dropped = nodes[0].drop_as("1", IfAbsent::Refuse).await?;
    let skipped = nodes[0].drop_as("2", IfAbsent::Skip).await?;
    nodes[0].drop_as("3", IfAbsent::Refuse).await.unwrap_err();
    nodes[0].create(&[]).await?;
    nodes[0].bucket().delete(&Vec::from_iter(store.contents("statements/").into_keys())).await?;

    assert_eq!(nodes[1].drop_as("1", IfAbsent::Refuse).await?, dropped);
    assert_eq!(nodes[1].drop_as("2", IfAbsent::Skip).await?, skipped);
    nodes[1].drop_as("3", IfAbsent::Refuse).await.unwrap_err();
    assert_eq!(nodes[1].tables.all().await?.len(), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_id_outlasts_a_clock_that_leaps_by_decades() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    let member = node.member.clone();
    let sweeping = async move { apiary_swarm::keep_sweeping(&member, seconds(20)).await };
    let _sweeping = store.env().spawn(sweeping);
    node.drop_as("1", IfAbsent::Skip).await?;
    store.leap(seconds(50 * 365 * 24 * HOUR));
    sleep(seconds(600)).await;
    node.create(&[]).await?;
    assert_eq!(node.drop_as("1", IfAbsent::Skip).await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_id_outlasts_a_clock_that_is_set_forward_by_days() {
    let outcome = async {
        let store = SimStore::new(0, Profile::near());
        let node = Node::start(&store);
        let member = node.member.clone();
        let sweeping = async move { apiary_swarm::keep_sweeping(&member, seconds(20)).await };
        let _sweeping = store.env().spawn(sweeping);
        node.drop_as("1", IfAbsent::Skip).await?;
        store.leap(seconds(3 * 24 * HOUR));
        sleep(seconds(600)).await;
        node.create(&[]).await?;
        node.drop_as("1", IfAbsent::Skip).await
    };
    let outcome = outcome.await.expect("every step succeeds");
    assert_eq!(outcome, None, "B7: a statement was applied after its id had been swept early");
}

#[tokio::test(start_paused = true)]
async fn a_statement_is_remembered_for_a_day_though_batches_are_not() -> Result<()> {
    for is_shortened_afterwards in [false, true] {
        let (store, nodes) = farm(0, Profile::near(), 1).await;
        let (node, key) = (&nodes[0], IdempotencyKey::for_statement("1", "INSERT"));
        let snapshot = node.tables.snapshot(&readings()).await?;
        let insert = async || {
            let mut append = node.tables.append(&snapshot).await?;
            append.push(rows(0)).await?;
            append.commit(Some(key)).await
        };
        if is_shortened_afterwards {
            insert().await?;
        }
        let briefly = Alteration::default().set_option("key_retention", Some("1s"));
        node.tables.alter(&snapshot, briefly, None).await?;
        let mut batches = 1..;
        let mut hours_pass = async |hours| {
            for count in [210, 110] {
                for batch in batches.by_ref().take(count) {
                    node.write(batch * 10).await?;
                }
                store.pass(seconds(hours * HOUR / 2));
            }
            Result::Ok(())
        };
        if !is_shortened_afterwards {
            hours_pass(60).await?;
        }
        let first = insert().await?;
        hours_pass(23).await?;
        assert_eq!(insert().await?, first, "shortened afterwards: {is_shortened_afterwards}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_id_outlasts_a_date_that_is_days_too_early() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    let member = node.member.clone();
    let sweeping = async move { apiary_swarm::keep_sweeping(&member, seconds(20)).await };
    let _sweeping = store.env().spawn(sweeping);
    node.drop_as("1", IfAbsent::Skip).await?;
    store.contents("statements/").keys().for_each(|key| store.misdate(key, -3));
    sleep(seconds(600)).await;
    node.create(&[]).await?;
    assert_eq!(node.drop_as("1", IfAbsent::Skip).await?, None);
    Ok(())
}
