//! What is kept for a length of time stays for that long, whatever dates the store gives and
//! whichever table takes the name next.

use std::ops::Range;
use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Ack, AsOf, IdempotencyKey, Result, Version};
use tokio::time::sleep;

use crate::collection::farm;
use crate::farm::{Node, readings, seconds};

const DECADES: Duration = days(50 * 365);

const fn days(count: u64) -> Duration {
    seconds(count * 24 * 3_600)
}

fn key_of(version: Version) -> String {
    format!("tables/readings/_delta_log/{:020}.json", version.0)
}

impl Node {
    async fn write_all(&self, batches: Range<i64>) -> Result<Ack> {
        let first = self.write(batches.start).await?;
        for batch in batches.skip(1) {
            self.write(batch).await?;
        }
        Ok(first)
    }

    /// Whether `version` can still be read after some rounds of collection.
    async fn keeps(&self, store: &SimStore, version: Version) -> Result<bool> {
        for _ in 0..3 {
            store.damage("hints/readings/collected", None);
            self.tables.collect(&readings()).await?;
            sleep(seconds(10)).await;
        }
        Ok(self.tables.snapshot_as_of(&readings(), AsOf::Version(version)).await.is_ok())
    }
}

#[tokio::test(start_paused = true)]
async fn one_version_that_is_dated_too_early_cuts_no_history_short() -> Result<()> {
    for (wrong, by_days) in (1..=8).flat_map(|version| [(version, -40), (version, -20_000)]) {
        let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
        nodes[0].write_all(0..8).await?;
        store.misdate(&key_of(Version(wrong)), by_days);
        assert!(nodes[0].keeps(&store, Version(0)).await?, "version {wrong}, {by_days} days");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn two_versions_that_are_decades_out_cut_no_history_short() -> Result<()> {
    for (first, by_days) in (0..8).flat_map(|version| [(version, -20_000), (version, 20_000)]) {
        let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
        nodes[0].write_all(0..8).await?;
        for wrong in [first, first + 1] {
            store.misdate(&key_of(Version(wrong)), by_days);
        }
        assert!(nodes[0].keeps(&store, Version(0)).await?, "from {first}, {by_days} days");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn history_outlasts_a_clock_that_is_decades_behind_or_ahead_for_an_hour() -> Result<()> {
    for order in [[SimStore::leap, SimStore::turn_back], [SimStore::turn_back, SimStore::leap]] {
        let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
        nodes[0].write_all(0..4).await?;
        for (batch, set_clock) in (1..).zip(order) {
            set_clock(&store, DECADES);
            nodes[0].write_all(batch * 4..batch * 4 + 4).await?;
            sleep(seconds(3_600)).await;
            assert!(nodes[0].keeps(&store, Version(0)).await?);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn history_outlasts_a_leap_of_decades_and_then_runs_out_as_usual() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await?;
    store.leap(DECADES);
    nodes[0].write_all(4..8).await?;
    assert!(nodes[0].keeps(&store, first.version).await?);
    store.pass(days(31));
    assert!(!nodes[0].keeps(&store, first.version).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn keys_outlast_a_clock_that_is_decades_behind_or_ahead_for_a_while() -> Result<()> {
    for order in [[SimStore::leap, SimStore::turn_back], [SimStore::turn_back, SimStore::leap]] {
        let (store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
        let before = nodes[0].write_all(0..250).await?;
        order[0](&store, DECADES);
        let during = nodes[0].write_all(250..500).await?;
        order[1](&store, DECADES);
        nodes[0].write_all(500..750).await?;
        assert_eq!((nodes[0].write(0).await?, nodes[0].write(250).await?), (before, during));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_wrong_date_just_after_a_long_lull_keeps_the_version_before_it() {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let before = nodes[0].write(0).await.expect("it is committed").version;
    store.pass(days(100));
    let after = nodes[0].write(1).await.expect("it is committed").version;
    store.misdate(&key_of(after), -40);
    let is_kept = nodes[0].keeps(&store, before).await.expect("it is collected");
    assert!(is_kept, "one date has ended the history of a version");
}

#[tokio::test(start_paused = true)]
async fn history_outlasts_a_clock_that_is_set_forward_by_months() {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await.expect("they are committed");
    store.leap(days(100));
    let is_kept = nodes[0].keeps(&store, first.version).await.expect("it is collected");
    assert!(is_kept, "B7: a lasting leap of under a year is taken for time that has passed");
}

#[tokio::test(start_paused = true)]
async fn keys_outlast_a_clock_that_is_set_forward_by_days() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
    let first = nodes[0].write_all(0..250).await?;
    store.leap(days(3));
    nodes[0].write_all(250..500).await?;
    assert_eq!(nodes[0].write(0).await?, first);
    Ok(())
}

/// The last node to run has measured one day of the three, and the clock leaps while none runs.
#[tokio::test(start_paused = true)]
async fn history_runs_out_over_several_lives_and_no_sooner_for_a_leap_between_them() -> Result<()> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, "60 hours").await;
    let first = nodes[0].write_all(0..4).await?;
    for day in 1..=3 {
        let member = nodes[0].member.clone();
        let sweeping = async move { apiary_swarm::keep_sweeping(&member, seconds(1_200)).await };
        let sweeping = store.env().spawn(sweeping);
        sleep(seconds(1)).await;
        store.pass(days(1));
        sleep(seconds(600)).await;
        assert_eq!(nodes[0].keeps(&store, first.version).await?, day < 3, "day {day}");
        drop(sweeping);
        nodes[0].link.pause();
        store.leap(days(100));
        nodes[0] = Node::start(&store);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_leap_under_a_running_node_is_listed_as_a_gap_within_five_minutes() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let member = nodes[0].member.clone();
    let sweeping = async move { apiary_swarm::keep_sweeping(&member, days(1)).await };
    let _sweeping = store.env().spawn(sweeping);
    sleep(seconds(1_000)).await;
    for leaps in 1..=4 {
        store.leap_everywhere(days(31));
        sleep(seconds(300)).await;
        assert_eq!(store.connect().0.gaps().await?.len(), leaps);
    }
    Ok(())
}

/// The dates that it gives meanwhile are those of days which really passed, and were measured.
#[tokio::test(start_paused = true)]
async fn history_outlasts_a_clock_that_is_months_behind_and_is_put_right() -> Result<()> {
    for is_seen in [true, false] {
        let store = SimStore::new(0, Profile::near());
        let mut node = Node::start(&store);
        node.member.joined().await;
        store.pass(days(200));
        store.turn_back(days(100));
        node.create(&[("history", "30 days")]).await?;
        let first = node.write_all(0..4).await?;
        if !is_seen {
            node.bucket().record_measured_time().await?;
            node.link.pause();
            node = Node::start(&store);
        }
        store.leap(days(100));
        assert!(node.keeps(&store, first.version).await?, "seen: {is_seen}");
        store.pass(days(31));
        assert!(!node.keeps(&store, first.version).await?, "seen: {is_seen}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn losing_the_record_of_measured_time_cuts_no_history_short() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await?;
    nodes[0].bucket().record_measured_time().await?;
    nodes[0].link.pause();
    store.leap(days(100));
    store.damage("hints/_swarm/measured", None);
    let later = Node::start(&store);
    assert!(later.keeps(&store, first.version).await?);
    store.pass(days(31));
    assert!(!later.keeps(&store, first.version).await?);
    Ok(())
}

/// Whether a history of 30 days is there after all nodes were off so many `times`, while the clocks did
/// `meanwhile` by `length`.
async fn is_kept_over_silences(
    meanwhile: fn(&SimStore, Duration),
    length: Duration,
    times: u32,
) -> Result<bool> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await?;
    for _ in 0..times {
        nodes[0].bucket().record_measured_time().await?;
        nodes[0].link.pause();
        meanwhile(&store, length);
        nodes[0] = Node::start(&store);
    }
    nodes[0].keeps(&store, first.version).await
}

#[tokio::test(start_paused = true)]
async fn a_day_in_which_no_node_ran_counts_if_the_nodes_wall_clocks_bear_it_out() -> Result<()> {
    assert!(is_kept_over_silences(SimStore::pass, days(1), 29).await?);
    assert!(!is_kept_over_silences(SimStore::pass, days(1), 31).await?);
    assert!(is_kept_over_silences(SimStore::leap, days(1), 31).await?);
    assert!(is_kept_over_silences(SimStore::leap, days(31), 1).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn history_outlasts_all_clocks_being_set_forward_while_a_node_runs() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await?;
    nodes[0].bucket().record_measured_time().await?;
    store.leap_everywhere(days(100));
    assert!(nodes[0].keeps(&store, first.version).await?);
    nodes[0].bucket().record_measured_time().await?;
    assert!(Node::start(&store).keeps(&store, first.version).await?);
    Ok(())
}

/// Every clock then says just what it would if the time had passed.
#[tokio::test(start_paused = true)]
async fn history_outlasts_all_clocks_being_set_forward_while_no_node_runs() -> Result<()> {
    assert!(is_kept_over_silences(SimStore::leap_everywhere, days(31), 1).await?);
    assert!(is_kept_over_silences(SimStore::leap_everywhere, days(3), 29).await?);
    Ok(())
}

/// To a node that wakes, a suspension looks like a leap of every clock.
#[tokio::test(start_paused = true)]
async fn time_in_which_all_nodes_were_off_or_suspended_counts_once_it_is_confirmed() -> Result<()> {
    for (is_off, gap_days) in [(true, 30), (false, 31)] {
        let (store, mut nodes) = farm(0, Profile::near(), 1, "30 days").await;
        let first = nodes[0].write_all(0..4).await?;
        nodes[0].bucket().record_measured_time().await?;
        store.leap_everywhere(days(31));
        if is_off {
            nodes[0].link.pause();
            nodes[0] = Node::start(&store);
        }
        assert!(nodes[0].keeps(&store, first.version).await?);
        nodes[0].bucket().record_measured_time().await?;

        let administrator = store.connect().0;
        let [gap] = &administrator.gaps().await?[..] else { panic!("there is one gap") };
        assert_eq!(
            ((gap.end - gap.start).as_seconds_f64() / 86_400.0).round(),
            f64::from(gap_days)
        );
        administrator.confirm_gap(gap.clone()).await?;
        assert_eq!(store.connect().0.gaps().await?, []);
        sleep(seconds(60)).await;
        assert!(!nodes[0].keeps(&store, first.version).await?, "off: {is_off}");
    }
    Ok(())
}

/// An earlier build measured nothing, and the clock is set forward between its last sweep and the upgrade.
#[tokio::test(start_paused = true)]
async fn an_upgrade_leaves_versions_the_age_that_they_had_at_the_last_sweep() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await?;
    store.pass(days(20));
    nodes[0].bucket().witness_time("hints/_swarm/swept").await?;
    nodes[0].link.pause();
    assert!(store.contents("measured/").is_empty());
    store.leap(days(100));
    let upgraded = Node::start(&store);
    assert!(upgraded.keeps(&store, first.version).await?);
    store.pass(days(11));
    assert!(!upgraded.keeps(&store, first.version).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_leap_between_a_backup_and_the_first_node_after_its_restore_adds_no_age() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await?;
    store.pass(days(20));
    let backed_up_at = nodes[0].bucket().witness_time("hints/now").await?;
    nodes[0].link.pause();
    store.leap(days(100));
    let restorer = store.connect().0;
    restorer.witness_time("hints/now").await?;
    restorer.begin_measuring_at(backed_up_at, None).await?;
    let restored = Node::start(&store);
    assert!(restored.keeps(&store, first.version).await?);
    store.pass(days(11));
    assert!(!restored.keeps(&store, first.version).await?);
    Ok(())
}

/// The store's `Date` is right throughout, and each version has the time that it stated.
#[tokio::test(start_paused = true)]
async fn history_outlasts_several_dates_from_before_the_measuring_began() {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let first = nodes[0].write_all(0..4).await.expect("they are committed");
    store.contents("tables/").keys().for_each(|key| store.misdate(key, -100));
    let is_kept = nodes[0].keeps(&store, first.version).await.expect("it is collected");
    assert!(is_kept, "B7: dates from before the measuring began have no second witness");
}

/// The same for dates that fall in time which was measured.
#[tokio::test(start_paused = true)]
async fn history_outlasts_several_dates_that_are_moved_back_into_measured_time() {
    let store = SimStore::new(0, Profile::near());
    let node = Node::start(&store);
    node.member.joined().await;
    store.pass(days(200));
    node.create(&[("history", "30 days")]).await.expect("it is created");
    let first = node.write_all(0..4).await.expect("they are committed");
    store.contents("tables/").keys().for_each(|key| store.misdate(key, -100));
    let is_kept = node.keeps(&store, first.version).await.expect("it is collected");
    assert!(is_kept, "B7: dates that disagree with the store's own clock are believed");
    store.pass(days(31));
    assert!(!node.keeps(&store, first.version).await.expect("it is collected"));
}

/// As behind a gateway, whose own clock goes into `Date`.
#[tokio::test(start_paused = true)]
async fn history_runs_out_on_time_if_all_dates_lag_behind_the_stated_time() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    store.misdate_writes(-100);
    let node = Node::start(&store);
    node.create(&[("history", "30 days")]).await?;
    let first = node.write_all(0..4).await?;
    for (wait, is_kept) in [(days(29), true), (days(2), false)] {
        store.pass(wait);
        assert_eq!(node.keeps(&store, first.version).await?, is_kept);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn keys_outlast_dates_that_lag_behind_the_stated_time_for_a_while() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 day").await;
    store.misdate_writes(-3);
    let first = nodes[0].write_all(0..250).await?;
    store.misdate_writes(0);
    nodes[0].write_all(250..500).await?;
    assert_eq!(nodes[0].write(0).await?, first);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_has_its_own_history_whatever_tables_follow_it() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "30 days").await;
    let (node, first) = (&nodes[0], nodes[0].write_all(0..3).await?);
    for _ in 0..2 {
        node.tables.drop_table(&readings(), None).await?;
        store.pass(days(1));
        assert!(node.keeps(&store, first.version).await?);
        node.create(&[("history", "5 seconds")]).await?;
        node.write_all(3..6).await?;
        store.pass(days(1));
        assert!(node.keeps(&store, first.version).await?);
    }
    store.pass(days(31));
    assert!(!node.keeps(&store, first.version).await?);
    let recent = node.write_all(6..9).await?;
    assert!(!node.keeps(&store, recent.version).await?, "the new table's history applies again");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_id_of_a_drop_is_kept_as_long_as_the_dropped_table_asked() -> Result<()> {
    for (key_retention, wait) in [("1 day", seconds(3_600)), ("30 days", days(20))] {
        let store = SimStore::new(0, Profile::near());
        let (node, key) = (Node::start(&store), Some(IdempotencyKey::for_statement("1", "DROP")));
        node.create(&[("key_retention", key_retention)]).await?;
        let dropped = node.tables.drop_table(&readings(), key).await?;
        node.create(&[("key_retention", "1s")]).await?;
        node.write_all(0..150).await?;
        store.pass(wait);
        node.write_all(150..400).await?;
        assert_eq!(node.tables.drop_table(&readings(), key).await?, dropped);
    }
    Ok(())
}
