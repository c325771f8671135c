//! Accepting connections from a thousand nodes within one process's descriptors.
//!
//! Every node keeps a pool of idle connections, and together they can exceed the limit. When
//! descriptors run short the proxy closes idle connections, as a real store does; if that is not
//! enough, new connections wait in the kernel's queue.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::connection::{Windows, shake_hands};
use super::journey::Port;
use super::trips::Opening;

const IDLE_CHECK: Duration = Duration::from_secs(1);

/// Shared by all proxies in the process, as descriptors are.
static CONNECTIONS: LazyLock<Budget> = LazyLock::new(Budget::from_descriptor_limit);

struct Budget {
    free: Semaphore,
    limit: usize,
}

impl Budget {
    /// A quarter is left for listeners, connections to the store, and the load generator.
    fn from_descriptor_limit() -> Budget {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20);
        let limit = descriptors as usize / 4 * 3;
        Budget { free: Semaphore::new(limit), limit }
    }

    fn less_is_free_than(&self, percent: usize) -> bool {
        self.free.available_permits() * 100 < self.limit * percent
    }
}

/// Raises the limit on descriptors, which processes started afterwards inherit.
pub(super) fn claim_descriptors() {
    LazyLock::force(&CONNECTIONS);
}

pub(super) async fn listen(listener: TcpListener, port: Arc<Port>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(10)).await;
            continue;
        };
        let permit = CONNECTIONS.free.acquire().await;
        let port = port.clone();
        tokio::spawn(async move {
            accept(stream, port).await.ok();
            drop(permit);
        });
    }
}

async fn accept(stream: TcpStream, port: Arc<Port>) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    if let Some(record) = &mut *port.shared.record.lock() {
        record.openings.push(Opening { node: port.node, at: port.shared.upstream.now() });
    }
    let profile = port.shared.conditions.borrow().profile;
    shake_hands(&port.site, &profile).await;
    match &port.tls {
        Some(tls) => serve(tls.accept(stream).await?, &port).await,
        None => serve(stream, &port).await,
    }
    Ok(())
}

async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, port: &Arc<Port>) {
    let (used, windows) = (AtomicBool::new(true), Windows::default());
    let service = service_fn(|request| {
        used.store(true, Ordering::Relaxed);
        let (port, windows) = (port.clone(), windows.clone());
        async move {
            let mut reply = port.serve(request, windows).await?;
            if CONNECTIONS.less_is_free_than(10) {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            anyhow::Ok(reply)
        }
    });
    let mut connection =
        pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    let mut idle_for = Duration::ZERO;
    loop {
        tokio::select! {
            _ = connection.as_mut() => return,
            () = sleep(IDLE_CHECK) => {
                let is_idle = !used.swap(false, Ordering::Relaxed);
                idle_for = if is_idle { idle_for + IDLE_CHECK } else { Duration::ZERO };
                let connections = port.shared.conditions.borrow().profile.connections;
                if connections.is_some_and(|it| idle_for >= it.idle_limit)
                    || (is_idle && CONNECTIONS.less_is_free_than(30))
                {
                    // A request that is still under way gets its answer first.
                    connection.as_mut().graceful_shutdown();
                }
            }
        }
    }
}
