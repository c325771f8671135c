//! The checks that need no store.

use std::io::{self, Write};
use std::net::{TcpListener, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use apiary_bucket::Env;
use indicatif::HumanBytes;

use super::Report;
use crate::server::Options;
use crate::server::gate::Exposure;
use crate::server::host::space_of;

/// The host names that systems come with.
const FACTORY_NAMES: [&str; 5] = ["localhost", "raspberrypi", "debian", "ubuntu", "armbian"];
const SYSTEM_MEMORY_BYTES: u64 = 200 << 20;
const TRIAL_BYTES: usize = 8 << 20;
/// Half of what the slowest card that is still sold promises.
const SLOW_BYTES_PER_SECOND: u64 = 5_000_000;

pub(super) fn check_listeners(node: &Options, report: &mut Report) -> Exposure {
    let mut addresses = Vec::new();
    for address in [Some(&node.listen), node.pg_listen.as_ref()].into_iter().flatten() {
        addresses.extend(address.to_socket_addrs().into_iter().flatten());
        match TcpListener::bind(address) {
            Ok(_) => report.ok("listen", format!("{address} is free")),
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                report
                    .ok("listen", format!("{address} is in use, as it is if the node is running"));
            }
            Err(error) => {
                let advice = "Give an address of this machine and a port, such as 0.0.0.0:8470.";
                report.problem("listen", format!("cannot listen on {address}: {error}"), advice);
            }
        }
    }
    let exposure = Exposure::of(addresses);
    match node.tls.acceptor() {
        Err(error) => report.problem(
            "TLS",
            format!("{error:#}"),
            "Correct APIARY_TLS_CERT and APIARY_TLS_KEY.",
        ),
        Ok(None) if exposure == Exposure::Network => report.warn(
            "TLS",
            "tokens and rows would cross the network in the clear",
            "Set APIARY_TLS_CERT and APIARY_TLS_KEY.",
        ),
        Ok(_) => {}
    }
    exposure
}

pub(super) fn check_name(node: &Options, report: &mut Report) {
    let finding = format!("this board is {}, in the site {}", node.name(), node.site);
    match FACTORY_NAMES.contains(&node.name().as_str()) {
        true => report.warn(
            "name",
            finding,
            "Others may have that name too. Change its host name, or set APIARY_NAME.",
        ),
        false => report.ok("name", finding),
    }
}

pub(super) fn check_memory(node: &Options, report: &mut Report) {
    if let Err(error) = node.check_memory() {
        return report.problem("memory", error.to_string(), "Raise APIARY_MEMORY.");
    }
    let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let total_kib =
        info.strip_prefix("MemTotal:").and_then(|it| it.split_whitespace().next()?.parse().ok());
    let Some(total_bytes) = total_kib.map(|kib: u64| kib << 10) else { return };
    let finding = format!(
        "the node may use {} of {}",
        HumanBytes(node.memory as u64),
        HumanBytes(total_bytes)
    );
    match total_bytes.saturating_sub(SYSTEM_MEMORY_BYTES) {
        spare if spare >= node.memory as u64 => report.ok("memory", finding),
        spare => report.problem(
            "memory",
            finding,
            format!("Set APIARY_MEMORY to at most {}MiB.", spare >> 20),
        ),
    }
}

pub(super) fn check_disk(node: &Options, report: &mut Report) {
    let Some(dir) = &node.cache_dir else {
        return report.warn(
            "disk",
            "nothing is cached, so every scan crosses the link",
            "Set APIARY_CACHE_DIR.",
        );
    };
    // The node or its service makes the directory, with the right owner.
    let dir = std::path::absolute(dir).unwrap_or_default();
    let existing = dir.ancestors().find(|it| it.exists()).unwrap_or(&dir);
    let (took, (_, free_bytes)) = match time_a_write(existing)
        .and_then(|took| Ok((took, space_of(existing)?)))
    {
        Ok(found) => found,
        Err(error) => {
            let advice = "Correct APIARY_CACHE_DIR. If the card is full or has turned read-only, clear or replace it.";
            return report.problem(
                "disk",
                format!("cannot write to {}: {error}", existing.display()),
                advice,
            );
        }
    };
    let (speed, room_bytes) =
        ((TRIAL_BYTES as f64 / took.as_secs_f64()) as u64, free_bytes + bytes_under(&dir));
    let finding = format!(
        "{} has room for {}, and takes {}/s",
        dir.display(),
        HumanBytes(room_bytes),
        HumanBytes(speed)
    );
    if room_bytes < node.cache_size as u64 {
        report.warn(
            "disk",
            finding,
            format!("Set APIARY_CACHE_SIZE to at most {}MiB.", (room_bytes >> 20) * 3 / 4),
        );
    } else if speed < SLOW_BYTES_PER_SECOND {
        report.warn(
            "disk",
            finding,
            "That is slow. If it stays so while the board is idle, replace the card.",
        );
    } else {
        report.ok("disk", finding);
    }
}

fn time_a_write(dir: &Path) -> io::Result<Duration> {
    let (env, mut file) = (Env::system(), tempfile::tempfile_in(dir)?);
    let started = env.now();
    file.write_all(&vec![0xa5; TRIAL_BYTES])?;
    file.sync_all().map(|()| env.since(started))
}

fn bytes_under(dir: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata().ok()? {
        folder if folder.is_dir() => Some(bytes_under(&entry.path())),
        file => Some(file.len()),
    };
    dir.read_dir().into_iter().flatten().flatten().filter_map(size).sum()
}
