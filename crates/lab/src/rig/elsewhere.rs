//! A rig whose store and nodes run on other machines, where somebody else starts and stops them.

use std::net::SocketAddr;

/// Where the parts of such a rig are.
#[derive(Clone, Debug, clap::Args)]
#[group(requires_all = ["hosts", "store_at"])]
pub struct Elsewhere {
    /// Drives nodes that already run on these machines, and starts none. Each machine is a site.
    /// With H machines, node i is on machine i mod H, at --first-port plus i div H
    #[arg(long, required = false, value_name = "HOST,...", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// The port of the first node on each of those machines
    #[arg(long, value_name = "PORT", default_value_t = 8470)]
    pub first_port: u16,
    /// Their store, which has the lab's bucket and keys
    #[arg(long, required = false, value_name = "IP:PORT")]
    pub store_at: SocketAddr,
    /// Node 0's way through the proxy; node i's is i ports higher. Nodes may also go round it
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:9000")]
    pub proxy_at: SocketAddr,
}

impl Elsewhere {
    pub(super) fn host(&self, node: usize) -> &str {
        &self.hosts[node % self.hosts.len()]
    }

    pub(super) fn address(&self, node: usize) -> String {
        format!("{}:{}", self.host(node), usize::from(self.first_port) + node / self.hosts.len())
    }

    pub(super) fn proxy_port(&self, node: usize) -> SocketAddr {
        SocketAddr::new(self.proxy_at.ip(), self.proxy_at.port() + node as u16)
    }
}
