//! The Postgres wire protocol. `docs/postgres.md` is its manual.
//!
//! This is a door and no more. A statement's parameters are written into its text as literals, and
//! the text goes to the same engine as one that came by HTTP: so it is planned, summarised, queued
//! and handed to the swarm alike, and can do nothing that one of those cannot. Only what concerns
//! the connection itself (`SET`, `BEGIN`, cursors, `COPY`) is dealt with here, and questions about
//! `pg_catalog` go to an [`Inspector`](apiary_query::Inspector).
//!
//! [`wire`] frames messages, [`startup`] lets a client in, and a [`session`] answers it from then on.

mod backlog;
mod cancel;
mod columns;
mod error;
mod literal;
mod numeric;
mod savepoints;
mod session;
mod settings;
mod startup;
mod statement;
mod transaction;
mod unsettled;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use self::backlog::Backlog;
use self::cancel::Sessions;
use self::unsettled::Unsettled;
use super::Readiness;
use super::server::{self, Standing};

/// The name of the only database.
const DATABASE: &str = "apiary";
/// More sockets than sessions, so that a full node can still say so, and hear a cancel.
const MOST_SESSIONS: usize = 256;
/// So that readers cannot keep writers out.
const KEPT_FOR_WRITERS: usize = 32;
const MOST_CONNECTIONS: usize = 2 * MOST_SESSIONS;
const STARTUP_LIMIT: Duration = Duration::from_secs(20);

/// What all connections share.
struct Door {
    readiness: Arc<Readiness>,
    tls: Option<TlsAcceptor>,
    sessions: Sessions,
    unsettled: Unsettled,
    backlog: Backlog,
    env: Env,
    draining: CancellationToken,
}

/// Serves until `draining` is cancelled and the statements in hand are answered.
pub(super) async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    readiness: Arc<Readiness>,
    env: Env,
    draining: CancellationToken,
) {
    let (sessions, unsettled, backlog) = Default::default();
    let door = Arc::new(Door { readiness, tls, sessions, unsettled, backlog, env, draining });
    let talk = |socket, standing| talk(socket, standing, door.clone());
    server::accept(listener, MOST_CONNECTIONS, &door.env, &door.draining, talk).await;
}

async fn talk(socket: TcpStream, standing: Standing, door: Arc<Door>) {
    let greeting = door.env.timeout(STARTUP_LIMIT, startup::greet(socket, standing, &door));
    if let Some(Some(Some((session, inbox)))) = door.draining.run_until_cancelled(greeting).await {
        session.serve(inbox, &door.draining).await;
    }
}
