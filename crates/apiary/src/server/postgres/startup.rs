//! From a new socket to a session: TLS, the database's name, and the token as a password.

use std::net::IpAddr;

use pgwire::api::ClientInfo;
use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion, SecretKey, Startup};
use pgwire::messages::{PgWireBackendMessage as Reply, PgWireFrontendMessage as Message};
use pgwire::tokio::server::negotiate_tls;
use tokio::net::TcpStream;

use super::error::{Error, Result, State};
use super::session::{Login, Session};
use super::settings::Settings;
use super::wire::{self, Inbox, Outbox};
use super::{DATABASE, Door};
use crate::server::server::Standing;

/// `None` if the client was turned away, or came only to cancel another's statement.
pub(super) async fn greet(
    socket: TcpStream,
    standing: Standing,
    door: &Door,
) -> Option<(Session, Inbox)> {
    let client = socket.peer_addr().ok()?.ip();
    let socket = negotiate_tls::<()>(socket, door.tls.clone()).await.ok()??;
    let is_exposed = door.tls.is_some() && !socket.is_secure();
    let parts = socket.into_parts();
    let (mut inbox, mut outbox) = wire::split(parts.io, parts.read_buf);
    let login = match inbox.next().await {
        // Most clients send this in the clear, whatever their own connection uses.
        Ok(Message::CancelRequest(request)) => {
            if let SecretKey::I32(secret) = request.secret_key {
                door.sessions.cancel((request.pid, secret));
            }
            return None;
        }
        Ok(Message::Startup(_)) if is_exposed => {
            Err(Error::new(State::INVALID_AUTHORIZATION, "this node takes only TLS connections"))
        }
        Ok(Message::Startup(startup)) => {
            log_in(startup, client, door, &mut inbox, &mut outbox).await
        }
        Ok(_) => Err(Error::new(State::PROTOCOL_VIOLATION, "expected a startup message")),
        Err(error) => Err(error),
    };
    match login {
        Ok(login) => {
            standing.set(Some(login.pass.scope));
            inbox.memory = Some((login.node.memory.clone(), login.pass.scope));
            Some((Session::new(login, standing, outbox), inbox))
        }
        Err(error) => {
            wire::close(inbox, outbox, error, &door.env).await;
            None
        }
    }
}

async fn log_in(
    startup: Startup,
    client: IpAddr,
    door: &Door,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
) -> Result<Login> {
    if startup.protocol_number_major != 3 {
        return Err(Error::unsupported("only version 3 of the protocol is spoken here"));
    }
    let extensions = startup.parameters.keys().filter(|name| name.starts_with("_pq_."));
    let extensions: Vec<_> = extensions.cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        let ours = pgwire::messages::ProtocolVersion::PROTOCOL3_0.into();
        outbox
            .push(Reply::NegotiateProtocolVersion(NegotiateProtocolVersion::new(ours, extensions)));
    }
    let node = door.readiness.read().clone();
    let node = node.map_err(|why| Error::new(State::CANNOT_CONNECT_NOW, why))?;

    // Only a hash of each token is kept, so the challenges of MD5 and SCRAM could not be checked.
    let mut token = None;
    if !node.gate.is_open() {
        outbox.push(Reply::Authentication(Authentication::CleartextPassword));
        outbox.flush().await?;
        let Message::PasswordMessageFamily(password) = inbox.next().await? else {
            return Err(Error::new(State::PROTOCOL_VIOLATION, "expected a password"));
        };
        token = password.into_password().ok().map(|it| it.password);
    }
    let pass = node.gate.admit(token.as_deref()).await?;

    if let Some(other) = startup.parameters.get("database").filter(|name| *name != DATABASE) {
        let message = format!("database {other:?} does not exist; the only one is {DATABASE:?}");
        return Err(Error::new(State::INVALID_CATALOG_NAME, message));
    }
    let full = || Error::new(State::TOO_MANY_CONNECTIONS, "this node has too many connections");
    let seat = door.sessions.enter(pass.scope, &door.env).ok_or_else(full)?;
    let settings = Settings::at_startup(&startup.parameters)?;
    let (unsettled, backlog) = (door.unsettled.clone(), door.backlog.clone());
    Ok(Login { node, token, pass, seat, settings, client, unsettled, backlog })
}
