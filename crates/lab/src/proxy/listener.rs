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
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::journey::Port;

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
            serve(stream, port).await;
            drop(permit);
        });
    }
}

async fn serve(stream: TcpStream, port: Arc<Port>) {
    let _ = stream.set_nodelay(true);
    let used = AtomicBool::new(true);
    let service = service_fn(|request| {
        used.store(true, Ordering::Relaxed);
        let port = port.clone();
        async move {
            let mut reply = port.serve(request).await?;
            if CONNECTIONS.less_is_free_than(10) {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            anyhow::Ok(reply)
        }
    });
    let mut connection =
        pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    loop {
        tokio::select! {
            _ = connection.as_mut() => return,
            () = sleep(IDLE_CHECK) => {
                if !used.swap(false, Ordering::Relaxed) && CONNECTIONS.less_is_free_than(30) {
                    // A request that is still under way gets its answer first.
                    connection.as_mut().graceful_shutdown();
                }
            }
        }
    }
}
