//! What a month of the traffic so far would cost.

use apiary_bucket::Usage;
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
async fn the_bill_counts_every_request_of_the_last_day_and_no_earlier_one() {
    let swarm = Swarm::start(1, Profile::near(), None).await;
    let (member, env) = (&swarm.members[0], swarm.store.env());
    let (born, before) = (env.now(), swarm.store.usage());
    load(member.bucket(), 3_000).await;
    for wait in [0, 3 * 60, HOUR, 20 * HOUR] {
        sleep(seconds(wait)).await;
        let months = seconds(30 * 24 * HOUR).div_duration_f64(env.since(born));
        let charged = (swarm.store.usage() - before).times(months);
        let bill = member.bill().await.unwrap();
        for price in [Usage::dollars, Usage::transfer_dollars] {
            let ratio = price(bill.monthly) / price(charged);
            assert!(bill.is_provisional && (ratio - 1.0).abs() < 0.05, "{bill:?}, {charged:?}");
        }
    }
    sleep(seconds(4 * HOUR)).await;
    let bill = member.bill().await.unwrap();
    assert!(!bill.is_provisional && (0.3..1.0).contains(&bill.monthly.dollars()), "{bill:?}");
    assert!(bill.monthly.transfer_dollars() < 0.01, "{bill:?}");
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
    assert!((2_950..3_050).contains(&(bill.monthly.bytes_read / 1_000_000)), "{bill:?}");

    let stored: usize = swarm.store.contents("").values().map(Bytes::len).sum();
    assert!(bill.stored_bytes.unwrap().abs_diff(stored as u64) < 1_000, "{bill:?}, {stored}");
}
