//! Connections: how many there may be, how long they may dawdle, and how they end.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use apiary_query::Scope;
use axum::Router;
use axum::extract::ConnectInfo;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

/// Further connections take the place of [a stranger's](least_deserving), or else wait.
const MOST_CONNECTIONS: usize = 2048;
/// For each connection, each way. It also bounds a request's head.
const BUFFER_BYTES: usize = 32 << 10;
/// What TLS may hold besides: a message of a handshake, or records that the client has not taken.
const TLS_BYTES: usize = 96 << 10;
/// A small node takes fewer connections, so that their buffers have only this part of its memory.
const BUFFERS_PART: usize = 4;
/// For a request's head to arrive, and for a client to take more of an answer. Longer than the
/// 90 s for which many clients keep an idle connection, so that they are the ones to close it.
const SILENCE_LIMIT: Duration = Duration::from_secs(120);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(20);
const LINGER_SILENCE_LIMIT: Duration = Duration::from_secs(5);
const LINGER_LIMIT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a new connection has to show a token, however full the node is.
const GRACE: Duration = Duration::from_secs(2);

/// What the client of a connection was last let in to do, if it has been.
#[derive(Clone, Default)]
pub(super) struct Standing(Arc<Mutex<Option<Scope>>>);

impl Standing {
    pub(super) fn set(&self, scope: Option<Scope>) {
        *self.0.lock() = scope;
    }
}

struct Connection {
    task: AbortHandle,
    peer: IpAddr,
    opened: Moment,
    standing: Standing,
}

/// Which connection a full node closes to make room: a stranger's, or else a reader's if readers
/// have more than half. Of those, the oldest from the address that has most.
fn least_deserving(open: &[Connection], now: Moment) -> Option<usize> {
    [(None, 0), (Some(Scope::Read), open.len() / 2)].into_iter().find_map(|(scope, share)| {
        let held = open.iter().enumerate().filter(|(_, it)| *it.standing.0.lock() == scope);
        let held = Some(Vec::from_iter(held)).filter(|held| held.len() > share)?;
        let mut by_peer = HashMap::<IpAddr, usize>::new();
        held.iter().for_each(|(_, it)| *by_peer.entry(it.peer).or_default() += 1);
        let old = held.iter().filter(|(_, it)| now - it.opened >= GRACE);
        old.min_by_key(|(_, it)| Reverse(by_peer[&it.peer])).map(|(at, _)| *at)
    })
}

/// Serves until `draining` is cancelled and the requests in hand are answered. Dropping the future
/// cuts them off.
pub(super) async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    memory_bytes: usize,
    env: Env,
    draining: CancellationToken,
) {
    let each_bytes = 2 * BUFFER_BYTES + tls.as_ref().map_or(0, |_| TLS_BYTES);
    let most = MOST_CONNECTIONS.min(memory_bytes / BUFFERS_PART / each_bytes);
    let greet = |socket, standing| {
        greet(socket, standing, tls.clone(), router.clone(), env.clone(), draining.clone())
    };
    accept(listener, most, &env, &draining, greet).await;
}

/// Has `greet` see to each connection, up to `most` at once, until `draining` is cancelled and
/// they have all ended.
pub(super) async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    most: usize,
    env: &Env,
    draining: &CancellationToken,
    greet: impl Fn(TcpStream, Standing) -> F,
) {
    // The store's connections and a query's files need descriptors too.
    let most = most.min(raise_descriptor_limit() / 2);
    let (mut tasks, mut open) = (JoinSet::new(), Vec::<Connection>::new());
    let admit = async {
        loop {
            let accepted = tokio::select! {
                biased;
                Some(_) = tasks.join_next() => continue,
                accepted = listener.accept() => accepted,
            };
            let (socket, peer) = match accepted {
                Ok((socket, peer)) if configure(&socket).is_ok() => (socket, peer.ip()),
                Ok(_) => continue, // The client has gone already.
                Err(error) => {
                    tracing::warn!("could not accept a connection: {error}");
                    env.sleep(ACCEPT_RETRY_PAUSE).await;
                    continue;
                }
            };
            loop {
                open.retain(|it| !it.task.is_finished());
                if open.len() < most {
                    break;
                }
                match least_deserving(&open, env.now()) {
                    Some(at) => open.remove(at).task.abort(),
                    None => _ = env.timeout(ACCEPT_RETRY_PAUSE, tasks.join_next()).await,
                }
            }
            let standing = Standing::default();
            let task = tasks.spawn(greet(socket, standing.clone()));
            open.push(Connection { task, peer, opened: env.now(), standing });
        }
    };
    draining.run_until_cancelled(admit).await;
    drop(listener);
    while tasks.join_next().await.is_some() {}
}

/// Takes as many descriptors as the system allows, and returns how many that is.
fn raise_descriptor_limit() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Sees one connection through, from its handshake to its close.
async fn greet(
    mut socket: TcpStream,
    standing: Standing,
    tls: Option<TlsAcceptor>,
    router: Router,
    env: Env,
    draining: CancellationToken,
) {
    let Ok(peer) = socket.peer_addr() else {
        return; // The client has gone already.
    };
    let outcome = match tls {
        None => {
            reset_on_close(&socket, true);
            talk(&mut socket, peer, standing, router, &draining).await
        }
        Some(tls) => {
            let handshake = env.timeout(HANDSHAKE_LIMIT, tls.accept(&mut socket));
            let Some(Some(Ok(stream))) = draining.run_until_cancelled(handshake).await else {
                return;
            };
            reset_on_close(stream.get_ref().0, true);
            talk(stream, peer, standing, router, &draining).await
        }
    };
    // These are how an answer ends midway: it fails, or the client closes its own half.
    if !outcome.is_err_and(|error| error.is_user() || error.is_incomplete_message()) {
        reset_on_close(&socket, false);
        draining.run_until_cancelled(env.timeout(LINGER_LIMIT, linger(socket, &env))).await;
    }
}

/// In HTTP/1.0 an ordinary close says that the answer is whole. So a connection is set to end in a
/// reset until that is true, which the kernel sees to even if this process is killed.
fn reset_on_close(socket: &TcpStream, is_on: bool) {
    let _ = SockRef::from(socket).set_linger(is_on.then_some(Duration::ZERO));
}

async fn talk(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: SocketAddr,
    standing: Standing,
    router: Router,
    draining: &CancellationToken,
) -> hyper::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(ConnectInfo(peer));
        request.extensions_mut().insert(standing.clone());
        router.call(request)
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(SILENCE_LIMIT)
            .max_buf_size(BUFFER_BYTES)
            .title_case_headers(true)
            .serve_connection(TokioIo::new(stream), service)
    );
    match draining.run_until_cancelled(connection.as_mut()).await {
        Some(outcome) => outcome,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    }
}

fn configure(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    // A client that has lost its power, or has stopped reading, would hold a query for ever.
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE_LIMIT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE_LIMIT / 2))
}

/// Throws away what the client is still sending. Closing on it would reset the connection, and a
/// client that sends its whole body before it reads would never see why it was refused.
async fn linger(mut socket: TcpStream, env: &Env) {
    let _ = socket.shutdown().await;
    let mut scrap = vec![0; BUFFER_BYTES / 4];
    while let Some(Ok(1..)) = env.timeout(LINGER_SILENCE_LIMIT, socket.read(&mut scrap)).await {}
}
