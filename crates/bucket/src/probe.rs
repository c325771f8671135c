//! The start-up probe. Some stores ignore `If-None-Match`, and some check it and then write as two
//! steps. On either, two nodes could both win a ledger version, so a node refuses to run there.

use bytes::Bytes;
use futures::future::try_join_all;

use crate::backend::{Condition, Written};
use crate::bucket::IfBusy;
use crate::{Bucket, Claim, Error, Result, is_decimal, is_hex, name_in};

/// The folder of the races. A node that dies while it probes leaves some there.
pub const PROBES: &str = "probes";

const RACES: usize = 3;
const RACERS: usize = 6;

/// Whether `key` is that of a race.
pub fn is_probe_key(key: &str) -> bool {
    let parts = name_in(PROBES, key).and_then(|name| name.split_once('-'));
    parts.is_some_and(|(run, race)| is_hex(run, 16) && is_decimal(race))
}

impl Bucket {
    /// Checks that the store can be reached and that its put-if-absent has exactly one winner.
    /// Passing does not prove a store right: only [two nodes](Bucket::race_another_node) can test two gateways.
    pub async fn probe(&self) -> Result<()> {
        let run = self.env().random_u64();
        let keys: Vec<_> = (0..RACES).map(|race| format!("{PROBES}/{run:016x}-{race}")).collect();
        for key in &keys {
            self.race(key).await?;
        }
        // A store that turns this away for coming too soon has not looked at its condition.
        let late = self.upload(&keys[0], "late".into(), Condition::IfAbsent, IfBusy::Retry);
        if late.await? != Written::Refused {
            return Err(Error::NotAtomic("a conditional write replaced an object".into()));
        }
        self.delete(&keys).await
    }

    async fn race(&self, key: &str) -> Result<()> {
        // No flipped bit turns one of these into another, which would make a loser think that it had won.
        let body = |racer: usize| Bytes::from(format!("racer {racer}{racer}"));
        let claims = try_join_all((0..RACERS).map(|racer| self.claim(key, body(racer)))).await?;
        let winners: Vec<_> = (0..RACERS).filter(|&racer| claims[racer] == Claim::Won).collect();
        let [winner] = winners[..] else {
            return Err(Error::NotAtomic(format!("{} of {RACERS} racers won", winners.len())));
        };
        let mut found = self.get(key).await?;
        // Only bytes that no racer wrote can have been garbled on their way.
        if found.as_ref().is_some_and(|it| (0..RACERS).all(|racer| it.bytes != body(racer))) {
            found = self.reading_twice().get(key).await?;
        }
        match found {
            Some(found) if found.bytes == body(winner) => Ok(()),
            _ => Err(Error::NotAtomic("the winner of a race is not what was stored".into())),
        }
    }
}
