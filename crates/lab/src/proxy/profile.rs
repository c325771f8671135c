//! What kind of store the proxy pretends to be.

use std::str::FromStr;
use std::time::Duration;

use rand::Rng;
use rand_distr::{Distribution, LogNormal};

use super::request::Verb;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;

/// The store's standing behaviour. Start from a named profile and change fields to taste.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Profile {
    /// Added to each request, half on the way there and half on the way back.
    pub latency: Latency,
    /// The link that the nodes of one site share.
    pub bandwidth: Option<Bandwidth>,
    /// How long the queue at that link can grow. Large transfers fill it, and every request and
    /// reply waits in it. With none, transfers take turns and a small one hardly waits.
    pub link_queue: Duration,
    /// What connections cost, if they are not free.
    pub connections: Option<Connections>,
    /// A listing shows the bucket as it was this long ago.
    pub listing_lag: Duration,
    /// Added to the latency of each page of a listing.
    pub listing_delay: Duration,
    /// The share of requests that are answered 503 and never reach the store.
    pub refused_share: f64,
    /// The share of applied writes whose reply is lost: half get a 500, and half get nothing.
    pub lost_reply_share: f64,
    /// The share of writes that are held back, and then land even if their sender has given up.
    pub late_write_share: f64,
    /// How long a late write is held back.
    pub late_write_delay: Duration,
    /// A PUT is answered 429 if another to its key was let through less than this long ago.
    pub key_busy_for: Duration,
}

/// A distribution of round-trip times.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Latency {
    Uniform { least: Duration, most: Duration },
    LogNormal { median: Duration, p99: Duration },
}

/// Connections as TCP and TLS have them. Their slow start needs a [`Bandwidth`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Connections {
    /// The part of the latency that is distance. No request is quicker, and a new connection takes two.
    pub round_trip: Duration,
    /// The store closes a connection that has had no request for this long.
    pub idle_limit: Duration,
}

/// The speed of a site's link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bandwidth {
    /// From the store to the site.
    pub down_mbit_per_s: f64,
    /// From the site to the store.
    pub up_mbit_per_s: f64,
}

impl Profile {
    /// The store as it is: requests are only counted.
    pub const DIRECT: Profile = Profile {
        latency: Latency::Uniform { least: Duration::ZERO, most: Duration::ZERO },
        bandwidth: None,
        link_queue: Duration::ZERO,
        connections: None,
        listing_lag: Duration::ZERO,
        listing_delay: Duration::ZERO,
        refused_share: 0.0,
        lost_reply_share: 0.0,
        late_write_share: 0.0,
        late_write_delay: Duration::from_secs(60),
        key_busy_for: Duration::ZERO,
    };

    /// A healthy store in a nearby data centre.
    pub const NEAR: Profile = Profile {
        latency: Latency::Uniform {
            least: Duration::from_millis(20),
            most: Duration::from_millis(30),
        },
        ..Profile::DIRECT
    };

    /// A healthy store whose replies often overtake each other.
    pub const JITTERY: Profile = Profile {
        latency: Latency::Uniform {
            least: Duration::from_millis(5),
            most: Duration::from_millis(25),
        },
        ..Profile::DIRECT
    };

    /// A healthy store behind a farm's links.
    pub const RURAL: Profile = Profile {
        latency: Latency::LogNormal {
            median: Duration::from_millis(100),
            p99: Duration::from_millis(500),
        },
        bandwidth: Some(Bandwidth { down_mbit_per_s: 100.0, up_mbit_per_s: 15.0 }),
        ..Profile::DIRECT
    };

    /// The same links, behind a modem that queues packets first in, first out.
    pub const RURAL_QUEUED: Profile =
        Profile { link_queue: Duration::from_millis(250), ..Profile::RURAL };

    /// The same, with handshakes, slow start, and a store that closes idle connections.
    pub const RURAL_TLS: Profile = Profile {
        connections: Some(Connections {
            round_trip: Duration::from_millis(60),
            idle_limit: Duration::from_secs(20),
        }),
        ..Profile::RURAL_QUEUED
    };

    /// A nearby store whose listings are old and slow.
    pub const STALE: Profile = Profile {
        listing_lag: Duration::from_secs(10),
        listing_delay: Duration::from_secs(2),
        ..Profile::NEAR
    };

    /// A nearby store that takes one write a second to a key, as Cloudflare's R2 does.
    pub const R2: Profile = Profile { key_busy_for: Duration::from_secs(1), ..Profile::NEAR };

    /// A nearby store that does everything a store may do.
    pub const HOSTILE: Profile = Profile {
        listing_lag: Duration::from_secs(10),
        refused_share: 0.05,
        lost_reply_share: 0.01,
        late_write_share: 0.001,
        ..Profile::NEAR
    };

    /// Takes as many numbers from `rng` whatever the verb, so that a node's n-th request has the
    /// same luck in every run with the same seed.
    pub(super) fn draw(&self, verb: Verb, rng: &mut impl Rng) -> Luck {
        let [refused, lost, silent, late] = rng.random::<[f64; 4]>();
        let delay = if verb == Verb::List { self.listing_delay } else { Duration::ZERO };
        let distance = self.connections.map_or(Duration::ZERO, |it| it.round_trip);
        Luck {
            one_way: (self.latency.draw(rng).max(distance) + delay) / 2,
            refused: refused < self.refused_share,
            held_back: (verb.writes() && late < self.late_write_share)
                .then_some(self.late_write_delay),
            lost_reply: (verb.writes() && lost < self.lost_reply_share)
                .then_some(if silent < 0.5 { LostReply::Silence } else { LostReply::Error }),
        }
    }
}

impl FromStr for Profile {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Profile> {
        Ok(match name {
            "direct" => Profile::DIRECT,
            "near" => Profile::NEAR,
            "jittery" => Profile::JITTERY,
            "rural" => Profile::RURAL,
            "rural-queued" => Profile::RURAL_QUEUED,
            "rural-tls" => Profile::RURAL_TLS,
            "stale" => Profile::STALE,
            "r2" => Profile::R2,
            "hostile" => Profile::HOSTILE,
            _ => anyhow::bail!(
                "no profile {name:?}: there are direct, near, jittery, rural, rural-queued, rural-tls, stale, r2 and hostile"
            ),
        })
    }
}

impl Latency {
    fn draw(&self, rng: &mut impl Rng) -> Duration {
        match *self {
            Latency::Uniform { least, most } => least + (most - least).mul_f64(rng.random()),
            Latency::LogNormal { median, p99 } => {
                let sigma = p99.div_duration_f64(median).ln() / NORMAL_P99;
                let spread = LogNormal::new(0.0, sigma).expect("the median is above zero");
                median.mul_f64(spread.sample(rng))
            }
        }
    }
}

/// What chance has in store for one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Luck {
    pub(super) one_way: Duration,
    pub(super) refused: bool,
    pub(super) held_back: Option<Duration>,
    pub(super) lost_reply: Option<LostReply>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LostReply {
    Error,
    Silence,
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn draws(profile: Profile, verb: Verb) -> Vec<Luck> {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        (0..200_000).map(|_| profile.draw(verb, &mut rng)).collect()
    }

    fn round_trips_ms(profile: Profile) -> Vec<u128> {
        let mut times: Vec<_> =
            draws(profile, Verb::Get).iter().map(|luck| (luck.one_way * 2).as_millis()).collect();
        times.sort_unstable();
        times
    }

    #[test]
    fn latencies_have_the_stated_percentiles() {
        let near = round_trips_ms(Profile::NEAR);
        assert_eq!((near[0], near[near.len() - 1]), (20, 29));
        let rural = round_trips_ms(Profile::RURAL);
        assert!((98..=102).contains(&rural[100_000]), "{}", rural[100_000]);
        assert!((485..=515).contains(&rural[198_000]), "{}", rural[198_000]);
    }

    #[test]
    fn hostile_faults_have_the_stated_rates() {
        let writes = draws(Profile::HOSTILE, Verb::Put);
        let count = |hit: fn(&Luck) -> bool| writes.iter().filter(|luck| hit(luck)).count();
        assert!((9_600..10_400).contains(&count(|luck| luck.refused)));
        assert!((1_850..2_150).contains(&count(|luck| luck.lost_reply.is_some())));
        assert!((150..250).contains(&count(|luck| luck.held_back.is_some())));

        let reads = draws(Profile::HOSTILE, Verb::Get);
        assert!(reads.iter().all(|luck| luck.lost_reply.is_none() && luck.held_back.is_none()));
    }
}
