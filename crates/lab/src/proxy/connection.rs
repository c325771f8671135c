//! What a connection to a distant store costs: its handshakes, and TCP's slow start in either direction.
//!
//! A port's TLS 1.3 is real, so a node pays for its cryptography and knows when a connection is ready. No session is
//! resumed, and there is no HTTP/2. On a plain port, a connection's first request waits for as long.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use super::journey::Site;
use super::profile::{Bandwidth, Profile};

/// Ten packets, as in RFC 6928.
const FIRST_WINDOW_BYTES: usize = 14_600;
const MOST_WINDOW_BYTES: usize = 8 << 20;
/// The bytes up and down of TCP's round trip and of TLS's, with a chain of three certificates.
const HANDSHAKE_BYTES: [(usize, usize); 2] = [(60, 60), (500, 5_000)];

/// The proxy's side of TLS.
pub(super) struct Tls {
    pub(super) acceptor: TlsAcceptor,
    /// What a client must trust, in PEM.
    pub(super) certificate: String,
}

impl Tls {
    pub(super) fn at(address: IpAddr) -> Result<Tls> {
        let made = rcgen::generate_simple_self_signed([address.to_string()])?;
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        #[expect(deprecated, reason = "as in the node")]
        let mut config = ServerConfig::builder()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key.into())?;
        config.send_tls13_tickets = 0;
        Ok(Tls { acceptor: Arc::new(config).into(), certificate: made.cert.pem() })
    }
}

/// Takes as long as the handshakes of a new connection from `site`.
pub(super) async fn shake_hands(site: &Site, profile: &Profile) {
    let Some(connections) = profile.connections else { return };
    for (up_bytes, down_bytes) in HANDSHAKE_BYTES {
        if let Some(Bandwidth { up_mbit_per_s, .. }) = profile.bandwidth {
            site.up.pass(up_mbit_per_s, up_bytes).await;
        }
        sleep(connections.round_trip).await;
        if let Some(Bandwidth { down_mbit_per_s, .. }) = profile.bandwidth {
            site.down.pass(down_mbit_per_s, down_bytes).await;
        }
    }
}

/// How much either end of a connection may send before it hears from the other.
#[derive(Clone, Default)]
pub(super) struct Windows {
    pub(super) up: Window,
    pub(super) down: Window,
}

/// It grows to twice the most that has been under way at once, as Linux's does. It never shrinks, since nothing is lost.
#[derive(Clone)]
pub(super) struct Window(Arc<AtomicUsize>);

impl Default for Window {
    fn default() -> Window {
        Window(Arc::new(FIRST_WINDOW_BYTES.into()))
    }
}

/// One request or reply, which leaves a [`Window`] at a time.
pub(super) struct Flights {
    window: Window,
    round_trip: Duration,
    flying_bytes: usize,
    /// When the first of those had passed the link.
    began: Option<Instant>,
}

impl Flights {
    pub(super) fn within(window: &Window, profile: &Profile) -> Option<Flights> {
        let round_trip = profile.connections?.round_trip;
        Some(Flights { window: window.clone(), round_trip, flying_bytes: 0, began: None })
    }

    /// Waits until some of `bytes` may leave, and says how many.
    pub(super) async fn allow(&mut self, bytes: usize) -> usize {
        if self.flying_bytes >= self.window.0.load(Relaxed) {
            sleep_until(self.began.take().unwrap_or_else(Instant::now) + self.round_trip).await;
            self.land();
        }
        let bytes = bytes.min(self.window.0.load(Relaxed) - self.flying_bytes);
        self.flying_bytes += bytes;
        bytes
    }

    /// Notes when the bytes that were last allowed begin to pass the link.
    pub(super) fn note_passing(&mut self, from: Instant) {
        self.began.get_or_insert(from);
    }

    fn land(&mut self) {
        let landed_bytes = std::mem::take(&mut self.flying_bytes);
        self.window.0.fetch_max(MOST_WINDOW_BYTES.min(landed_bytes * 2), Relaxed);
    }
}

impl Drop for Flights {
    fn drop(&mut self) {
        self.land();
    }
}

#[cfg(test)]
mod tests {
    use super::super::limits::Transfer;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_new_connection_takes_more_round_trips_the_more_it_carries_and_a_used_one_none() {
        let round_trips = async |window: &Window, bytes| {
            let (start, profile) = (Instant::now(), Profile::RURAL_TLS);
            let flights = Flights::within(window, &profile);
            let link = Arc::default();
            let mut transfer =
                Transfer::begin(&link, 1e4, profile.link_queue, bytes, flights).await;
            transfer.carry(bytes).await;
            (start.elapsed().as_millis() + 20) / 60
        };
        for (bytes, expected) in [(14_000, 0), (32 << 10, 1), (64 << 10, 2), (384 << 10, 4)] {
            let window = Window::default();
            assert_eq!(round_trips(&window, bytes).await, expected, "{bytes}");
            // A last flight that was short leaves the window a little under the whole.
            assert!(round_trips(&window, bytes).await <= expected.min(1), "{bytes}");
            assert_eq!(round_trips(&window, bytes).await, 0, "{bytes}");
        }
    }
}
