//! Every zone, around every change of its clocks since 1970.

use std::collections::BTreeMap;

use apiary_lab::peers::Cell;
use chrono::{DateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};
use futures::StreamExt;

use super::witness::Witness::{Apiary, DuckDb, Postgres};
use super::witness::Witnesses;

const DAY_SECONDS: i64 = 86_400;
/// Until the start of 2032. Later years only repeat the last rules.
const DAYS: i64 = 22_645;
/// The seconds from a change at which a zone is tried.
const AROUND: &str = "(-43200), (-3601), (-1800), (-1), (0), (1799), (1800), (3600), (43200)";

/// The zones whose rules the IANA has corrected since the release that `chrono_tz` holds.
const OUT_OF_DATE: [&str; 1] = ["Europe/Chisinau"];

/// The seconds since 1970 of each change, and the offset before it. 1970 itself comes first.
fn changes(zone: Tz) -> Vec<(i64, i32)> {
    let offset = |second: i64| {
        let time = DateTime::from_timestamp(second, 0).unwrap().naive_utc();
        zone.offset_from_utc_datetime(&time).fix().local_minus_utc()
    };
    let days = (0..DAYS).map(|day| day * DAY_SECONDS);
    let changes = days.filter(|day| offset(*day) != offset(day + DAY_SECONDS)).map(|day| {
        let mut seconds = (day..=day + DAY_SECONDS).step_by(30);
        (seconds.find(|it| offset(*it) != offset(day)).unwrap(), offset(day))
    });
    [(0, offset(0))].into_iter().chain(changes).collect()
}

/// What is wrong about one zone, and how many values were compared.
async fn faults(witnesses: &Witnesses, zone: &str, changes: &[(i64, i32)]) -> (Vec<String>, usize) {
    let changes: Vec<_> = changes.iter().map(|(at, offset)| format!("({at}, {offset})")).collect();
    let times = format!(
        "(SELECT to_timestamp(s + d) AS ts, CAST(to_timestamp(s + d + o) AS TIMESTAMP) AS wall
          FROM (VALUES {}) AS c(s, o), (VALUES {AROUND}) AS a(d)) AS times",
        changes.join(", ")
    );
    let both_ways = format!(
        "SELECT ts, wall, ts AT TIME ZONE '{zone}' AS a, wall AT TIME ZONE '{zone}' AS b FROM {times} ORDER BY 1, 2"
    );
    let ask = async |witness, sql: &str| {
        witnesses.rows(witness, sql).await.unwrap_or_else(|it| panic!("{zone}: {}", it.message)).0
    };
    let (ours, postgres, duckdb) =
        tokio::join!(ask(Apiary, &both_ways), ask(Postgres, &both_ways), ask(DuckDb, &both_ways));
    assert_eq!(ours.len(), postgres.len());
    let agreed = ours
        .into_iter()
        .zip(postgres)
        .zip(duckdb)
        .filter(|((_, postgres), duckdb)| postgres == duckdb);
    let agreed: Vec<_> =
        agreed.map(|((ours, truth), _)| (Cell::List(ours), Cell::List(truth))).collect();
    let wrong = agreed.iter().find(|(ours, truth)| ours != truth);
    let mut faults: Vec<_> =
        wrong.map(|(ours, truth)| format!("{zone}: {ours}, not {truth}")).into_iter().collect();

    // Postgres has no `time_bucket`, so it is checked against the dates that were just compared.
    let split_days = format!(
        "SELECT day FROM (
           SELECT ts, time_bucket('1 day', ts, '{zone}') AS start, CAST(ts AT TIME ZONE '{zone}' AS DATE) AS day FROM {times}
         ) GROUP BY day
         HAVING min(start) <> max(start) OR min(start) > min(ts)
           OR CAST(min(start) AT TIME ZONE '{zone}' AS DATE) <> day
           OR CAST((min(start) - INTERVAL '1 second') AT TIME ZONE '{zone}' AS DATE) >= day"
    );
    let split = ask(Apiary, &split_days).await;
    faults.extend(
        split.first().map(|day| format!("{zone}: {} is not one bucket from its start", day[0])),
    );
    (faults, agreed.len())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_times_and_local_days_are_right_at_every_change_of_every_zone() {
    let witnesses = Witnesses::start(&[]).await;
    // One name stands for all that have had the same changes. Postgres reads a short one, such as
    // CET, as a fixed offset.
    let named = TZ_VARIANTS.iter().filter(|zone| zone.name().contains('/'));
    let zones: BTreeMap<_, _> = named.rev().map(|zone| (changes(*zone), zone.name())).collect();
    let trials =
        futures::stream::iter(&zones).map(|(changes, zone)| faults(&witnesses, zone, changes));
    let (faults, compared): (Vec<_>, Vec<_>) = trials.buffer_unordered(8).unzip().await;
    let (faults, compared) = (faults.concat(), compared.iter().sum::<usize>());
    println!("{} zones, {compared} times compared", zones.len());
    let wrong: Vec<_> = faults.iter().filter_map(|it| it.split(':').next()).collect();
    assert_eq!(wrong, OUT_OF_DATE, "{}", faults.join("\n"));
    assert!(compared > 100_000, "the peers agreed on only {compared} times");
}
