//! The state of an alert, in its ledger.

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{AlertState, AlertStatus, Alteration, Result, TableName, View};
use serde_json::json;

use crate::farm::{Node, seconds};

#[tokio::test(start_paused = true)]
async fn a_replacement_keeps_a_notice_that_came_just_before_its_commit() -> Result<()> {
    let store = SimStore::new(0, Profile::default());
    let (tables, name) = (Node::start(&store).tables, TableName::parse("apiary_alert_frost")?);
    let alert =
        json!({"every": seconds(1), "webhook": "", "key": [], "state": AlertState::default()});
    let view =
        json!({"query": "SELECT 1", "aliases": [], "reads": [], "columns": [], "alert": alert});
    let view: View = serde_json::from_value(view).expect("a view");
    let [creation, replacement] = [(); 2].map(|()| tables.transaction());
    creation.create_view(&name, &view, false).await?;
    creation.commit().await?;

    replacement.create_view(&name, &view, true).await?;
    let (status, undelivered) = (AlertStatus::Firing, ["{}".to_owned()].into());
    let firing = AlertState { revision: 1, status, undelivered, ..AlertState::default() };
    tables
        .alter(&tables.snapshot(&name).await?, Alteration::of_alert(firing.clone()), None)
        .await?;
    replacement.commit().await?;
    let replaced = tables.snapshot(&name).await?;
    let alert = replaced.definition().view().and_then(|view| view.alert.clone());
    assert_eq!(alert.map(|it| it.state), Some(firing));
    Ok(())
}
