//! Which of a name's addresses a new connection tries.
//!
//! The HTTP client divides its time to connect among the addresses of one family. S3 gives up to eight, which would leave
//! each less than a round trip by satellite. So a connection tries only two, and the next connection tries others.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};

const TRIED_PER_FAMILY: usize = 2;

/// The system's resolver, with a count of the connections so far.
#[derive(Debug, Default)]
pub(super) struct FewAddresses(AtomicUsize);

impl Resolve for FewAddresses {
    fn resolve(&self, name: Name) -> Resolving {
        let turn = self.0.fetch_add(1, Relaxed);
        Box::pin(async move {
            let all = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            Ok(Box::new(to_try(all, turn).into_iter()) as Addrs)
        })
    }
}

/// The family that the system prefers stays first.
fn to_try(all: Vec<SocketAddr>, turn: usize) -> Vec<SocketAddr> {
    let families: (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_ipv4() == all[0].is_ipv4());
    let some_of = |mut family: Vec<SocketAddr>| {
        let first = turn.checked_rem(family.len()).unwrap_or_default();
        family.rotate_left(first);
        family.into_iter().take(TRIED_PER_FAMILY)
    };
    some_of(families.0).chain(some_of(families.1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_tries_two_addresses_of_each_family_and_the_next_tries_others() {
        let six: SocketAddr = "[::1]:0".parse().unwrap();
        let four = |last| SocketAddr::from(([127, 0, 0, last], 0));
        let all = Vec::from_iter([six].into_iter().chain((1..=8).map(four)));
        assert_eq!(to_try(all.clone(), 0), [six, four(1), four(2)]);
        assert_eq!(to_try(all, 15), [six, four(8), four(1)]);
        assert_eq!(to_try(Vec::new(), 3), []);
    }
}
