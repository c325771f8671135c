//! Telling a load from the usual traffic.

use bytes::Bytes;

use super::*;

const HOUR: u64 = 60 * 60;

/// Writes a megabyte and reads it back, ten times a second.
async fn load(bucket: &Bucket, megabytes: u64) {
    for _ in 0..megabytes {
        bucket.put("data", Bytes::from_static(&[0; 1_000_000])).await.unwrap();
        bucket.get("data").await.unwrap();
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_load_is_paid_for_once() {
    let swarm = Swarm::start(1, Profile::near(), None).await;
    let member = &swarm.members[0];
    load(member.bucket(), 3_000).await;
    let bill = member.bill().await.unwrap();
    assert!(bill.is_provisional && bill.monthly.transfer_dollars() < 0.28, "{bill:?}");

    for wait in [3 * 60, HOUR, 24 * HOUR, 72 * HOUR] {
        sleep(seconds(wait)).await;
        let bill = member.bill().await.unwrap();
        assert!((0.3..1.0).contains(&bill.monthly.dollars()), "{bill:?}");
        assert!((0.26..0.28).contains(&bill.monthly.transfer_dollars()), "{bill:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_happens_every_day_is_paid_for_thirty_times_and_so_is_what_is_stored() {
    let swarm = Swarm::start(1, Profile::near(), None).await;
    let member = &swarm.members[0];
    for megabytes in [5_000, 100, 100, 100] {
        sleep(seconds(12 * HOUR)).await;
        load(member.bucket(), megabytes).await;
        sleep(seconds(12 * HOUR)).await;
    }
    let bill = member.bill().await.unwrap();
    assert!((7_850..7_950).contains(&(bill.monthly.bytes_read / 1_000_000)), "{bill:?}");

    let stored: usize = swarm.store.contents("").values().map(Bytes::len).sum();
    assert!(bill.stored_bytes.unwrap().abs_diff(stored as u64) < 1_000, "{bill:?}, {stored}");
}
