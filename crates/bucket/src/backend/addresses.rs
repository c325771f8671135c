//! Which of a name's addresses a new connection tries.
//!
//! The HTTP client divides its time to connect among the addresses of one family. S3 gives up to eight, which would leave
//! each less than a round trip by satellite. So a connection tries only two, and the next connection tries others.
//! The name is looked up once for a whole burst of connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use tokio::sync::Mutex;
use tower_service::Service;

use crate::{Env, Moment};

const TRIED_PER_FAMILY: usize = 2;
/// As long as S3's own records last.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// The system's resolver, with its last answer.
#[derive(Debug, Clone)]
pub(super) struct FewAddresses {
    env: Env,
    last: Arc<Mutex<Last>>,
}

#[derive(Debug, Default)]
struct Last {
    /// For which name, and since when.
    found: Option<(Name, Moment)>,
    addresses: Vec<SocketAddr>,
    connections: usize,
}

impl FewAddresses {
    pub(super) fn new(env: Env) -> FewAddresses {
        FewAddresses { env, last: Arc::default() }
    }
}

impl Service<Name> for FewAddresses {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let FewAddresses { env, last } = self.clone();
        Box::pin(async move {
            let mut last = last.lock().await;
            let is_fresh =
                |(its, at): &(Name, Moment)| *its == name && env.since(*at) < REMEMBERED_FOR;
            if !last.found.as_ref().is_some_and(is_fresh) {
                last.addresses = tokio::net::lookup_host((name.as_str(), 0)).await?.collect();
                last.found = Some((name, env.now()));
            }
            last.connections += 1;
            Ok(to_try(last.addresses.clone(), last.connections - 1).into_iter())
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
