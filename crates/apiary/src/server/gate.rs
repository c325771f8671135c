//! Who may come in, by any door. `docs/access.md` is the manual.
//!
//! A token is checked against this node's copy of the [settings](crate::settings), and each
//! heartbeat shows for nothing whether that copy is still the latest. So a request waits for the
//! store in only two cases:
//!
//! - Its token is not in the copy. It may be new, and must not be refused for that.
//! - Nothing has vouched for the copy within [`TRUST_LIMIT`], because the node was frozen or cut off.
//!   This is what bounds the life of a revoked token.

use std::net::SocketAddr;
use std::time::Duration;

use apiary_bucket::{Moment, Slot};
use apiary_query::{Limits, Scope, Sender};
use apiary_swarm::Member;
use apiary_swarm::running::Viewer;

use crate::settings::{self, Reading, SettingsChain};
use crate::token::Digest;

/// No node takes a token this long after it was revoked. An idle node of a small swarm beats
/// more often than this, and so never has to read the settings for a request.
pub(crate) const TRUST_LIMIT: Duration = Duration::from_secs(60);
/// Between reads, so that a stranger who guesses at tokens adds at most a dollar a month.
const READ_INTERVAL: Duration = Duration::from_secs(1);
/// While the store is away, those in line are refused together and not one after another.
const READ_LIMIT: Duration = Duration::from_secs(15);

/// Who can reach a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Exposure {
    Loopback,
    Network,
}

impl Exposure {
    pub(super) fn of(listeners: impl IntoIterator<Item = SocketAddr>) -> Exposure {
        match listeners.into_iter().all(|address| address.ip().to_canonical().is_loopback()) {
            true => Exposure::Loopback,
            false => Exposure::Network,
        }
    }
}

/// Why a client is not let in.
#[derive(Debug, thiserror::Error)]
pub(super) enum Denial {
    #[error("this swarm needs a token")]
    NoToken,
    #[error("the token is wrong, or has been revoked")]
    UnknownToken,
    #[error("the token cannot be checked just now, because {0}")]
    Store(#[from] settings::Error),
}

/// What a client that has been let in may do, and whose it is.
#[derive(Debug, Clone)]
pub(super) struct Pass {
    pub(super) scope: Scope,
    /// The name of its token, if one was needed.
    token: Option<String>,
    limits: Limits,
}

impl Pass {
    /// Where no token is needed.
    const OPEN: Pass = Pass {
        scope: Scope::Admin,
        token: None,
        limits: Limits { longest: None, most_bytes: None },
    };

    pub(super) fn viewer(&self) -> Viewer {
        Viewer { token: self.token.clone(), is_admin: self.scope == Scope::Admin }
    }

    /// As the sender of a statement by this `door`.
    pub(super) fn sender(&self, door: &'static str, pid: Option<i32>) -> Sender {
        Sender { viewer: self.viewer(), limits: self.limits, door, pid }
    }
}

pub(super) struct Gate {
    settings: SettingsChain,
    member: Member,
    no_auth: bool,
    /// Held by the one request that reads the settings, and says when it may.
    next_read: tokio::sync::Mutex<Moment>,
}

impl Gate {
    /// `settings` must have been read.
    pub(super) fn new(settings: SettingsChain, member: Member, no_auth: bool) -> Gate {
        assert!(settings.known().at.is_some(), "unread settings would let anybody in");
        Gate { next_read: settings.env().now().into(), settings, member, no_auth }
    }

    pub(super) fn settings(&self) -> &SettingsChain {
        &self.settings
    }

    /// Whether clients are let in without a token.
    pub(super) fn is_open(&self) -> bool {
        self.no_auth || !self.settings.known().settings.requires_tokens()
    }

    /// What the holder of `secret` may do. Ask for each request, not once for a connection.
    pub(super) async fn admit(&self, secret: Option<&str>) -> Result<Pass, Denial> {
        if self.no_auth {
            return Ok(Pass::OPEN);
        }
        let (arrived, digest) = (self.settings.env().now(), secret.and_then(Digest::of));
        let mut reading = self.settings.known();
        let is_doubtful =
            |digest| pass_of(digest, &reading).is_none() || !self.is_trusted(&reading, arrived);
        let may_have_shut = !reading.settings.requires_tokens() && self.floor() > reading.slot();
        if may_have_shut || digest.as_ref().is_some_and(is_doubtful) {
            reading = self.read_since(arrived).await?;
        }
        match secret {
            _ if !reading.settings.requires_tokens() => Ok(Pass::OPEN),
            None => Err(Denial::NoToken),
            Some(_) => digest.and_then(|it| pass_of(&it, &reading)).ok_or(Denial::UnknownToken),
        }
    }

    /// Ends once this node has heard that the holder of `secret` may not come in. It asks nothing of
    /// the store, so it suits a connection that is idle.
    pub(super) async fn until_refused(&self, secret: Option<&str>) {
        let digest = secret.and_then(Digest::of);
        let is_known = || digest.as_ref().and_then(|it| pass_of(it, &self.settings.known()));
        while self.is_open() || is_known().is_some() {
            self.settings.env().sleep(READ_INTERVAL).await;
        }
    }

    /// Reads the settings whenever a heartbeat brings word that they have changed. Ends only if
    /// the bucket has moved on to a format that this program does not know.
    pub(super) async fn follow_settings(&self) -> settings::Error {
        let env = self.settings.env();
        loop {
            self.member.until_settings_floor_above(self.settings.known().slot()).await;
            match self.read_since(env.now()).await {
                Ok(_) => {}
                Err(settings::Error::Store(error)) => {
                    tracing::warn!(%error, "cannot read the bucket's settings");
                    env.sleep(env.jitter(TRUST_LIMIT / 10)).await;
                }
                Err(too_old) => return too_old,
            }
        }
    }

    /// The last slot of the settings that a heartbeat has brought word of.
    fn floor(&self) -> Slot {
        self.member.settings_floor().map(|floor| floor.slot).unwrap_or_default()
    }

    fn is_trusted(&self, reading: &Reading, now: Moment) -> bool {
        let vouched_at = match self.member.settings_floor() {
            Some(floor) if floor.slot > reading.slot() => None,
            floor => floor.map(|floor| floor.at).max(reading.at),
        };
        vouched_at.is_some_and(|at| now - at < TRUST_LIMIT)
    }

    /// The settings as they were at `moment` or later. Those who wait together share one read.
    async fn read_since(&self, moment: Moment) -> settings::Result<Reading> {
        let env = self.settings.env();
        let read = async {
            let mut next_read = self.next_read.lock().await;
            let known = self.settings.known();
            if known.at >= Some(moment) {
                return Ok(known);
            }
            env.sleep_until(*next_read).await;
            *next_read = env.now() + READ_INTERVAL;
            self.settings.read_from(self.floor()).await
        };
        let away = || apiary_bucket::Error::Unavailable("it did not answer in time".into()).into();
        env.timeout(READ_LIMIT, read).await.unwrap_or_else(|| Err(away()))
    }
}

fn pass_of(digest: &Digest, reading: &Reading) -> Option<Pass> {
    let token = reading.settings.tokens.as_ref()?.get(digest)?;
    Some(Pass { scope: token.rights(), token: Some(token.name.clone()), limits: token.limits() })
}
