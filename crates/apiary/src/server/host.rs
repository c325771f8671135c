//! What a node tells the swarm about its machine.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use apiary_bucket::Task;
use apiary_swarm::{Host, Member};

use super::Options;
use super::spill::STALL_LIMIT;

/// Keeps this node's board described, until the task is dropped.
pub(super) fn describe(
    member: &Member,
    options: &Options,
    scheme: &'static str,
    listen: SocketAddr,
) -> Task<()> {
    let (member, name, cache_dir) = (member.clone(), options.name(), options.cache_dir.clone());
    let skips_upkeep = options.no_upkeep;
    member.bucket().clone().spawn(async move {
        let env = member.bucket().env();
        let host = || async {
            let dir = cache_dir.clone();
            let space = env.timeout(STALL_LIMIT, env.compute(move || space_of(&dir?).ok())).await;
            let (disk_bytes, disk_free_bytes) = space.flatten().unzip();
            let ip = listen.ip();
            let address =
                if ip.is_unspecified() || ip.is_loopback() { own_address() } else { Some(ip) };
            let served = SocketAddr::new(
                address.filter(|_| ip.is_unspecified()).unwrap_or(ip),
                listen.port(),
            );
            let (address, url) =
                (address.map(|it| it.to_string()), Some(format!("{scheme}://{served}")));
            Host { name: name.clone(), address, url, disk_bytes, disk_free_bytes, skips_upkeep }
        };
        member.keep_describing(host).await;
    })
}

pub(super) fn host_name() -> String {
    hostname::get().map_or_else(|_| "localhost".into(), |name| name.to_string_lossy().into_owned())
}

/// The size of the file system that has `path`, and how much of it is free, in bytes.
pub(super) fn space_of(path: &Path) -> std::io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(path)?;
    Ok((disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize))
}

/// An address by which other machines know this one. People prefer to read IPv4.
fn own_address() -> Option<IpAddr> {
    let interfaces = if_addrs::get_if_addrs().ok()?.into_iter();
    let outer = interfaces.filter(|it| !it.is_loopback() && !it.is_link_local());
    outer.map(|it| it.ip()).min_by_key(IpAddr::is_ipv6)
}
