//! Local time comes from summaries, however it is asked for.

use apiary_query::{Request, TimeZone};

use super::{check_request, farm};
use crate::cells;

#[tokio::test(flavor = "multi_thread")]
async fn local_days_come_from_summaries_by_the_idiom_and_by_the_session() {
    let node = Box::pin(farm()).await;
    let is_summarised = async |zone: &str, sql: &str| {
        let time_zone = TimeZone::parse(zone).unwrap();
        let request = Request { sql: sql.into(), time_zone, ..Request::default() };
        let plan = Box::pin(check_request(&node, request.clone())).await;
        assert!(plan.contains(": rollup"), "in {zone}, {sql}:\n{plan}");
        cells(Box::pin(node.engine.execute(request)).await.unwrap()).await.unwrap()
    };
    let daily = |day: &str| format!("SELECT {day}, count(*) FROM readings GROUP BY 1 ORDER BY 1");
    let local = "ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid'";
    let days = is_summarised("UTC", &daily("CAST(ts AT TIME ZONE 'Europe/Madrid' AS DATE)")).await;
    assert_eq!(is_summarised("UTC", &daily(&format!("CAST({local} AS DATE)"))).await, days);
    let nested = "WITH r AS (SELECT ts AT TIME ZONE 'UTC' AS at FROM readings)
        SELECT CAST(at AT TIME ZONE 'Europe/Madrid' AS DATE), count(*) FROM r GROUP BY 1 ORDER BY 1";
    assert_eq!(is_summarised("UTC", nested).await, days);
    is_summarised("UTC", &daily(&format!("date_trunc('hour', {local})"))).await;

    let (date, utc_days) =
        (daily("CAST(ts AS DATE)"), is_summarised("UTC", &daily("CAST(ts AS DATE)")).await);
    assert_ne!(utc_days, days);
    assert_eq!(is_summarised("Europe/Madrid", &date).await, utc_days);
    node.ask("ALTER TABLE readings ALTER ts TYPE TIMESTAMPTZ").await.unwrap();
    assert_eq!(is_summarised("Europe/Madrid", &date).await, days);
    for zone in ["Europe/Madrid", "Australia/Lord_Howe", "-7"] {
        for key in [
            "date_trunc('day', ts)",
            "date_trunc('hour', ts)",
            "extract(hour FROM ts)",
            "to_char(ts, 'MM-DD')",
            "CAST(ts + INTERVAL '1 day' AS DATE)",
        ] {
            is_summarised(zone, &daily(key)).await;
        }
        is_summarised(
            zone,
            "SELECT count(*) FROM readings WHERE ts >= '2026-10-03' AND ts < DATE '2026-10-26'",
        )
        .await;
    }
}
