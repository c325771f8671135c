//! Which disks this machine is meant to have mounted, and has not.

use std::fs;
use std::path::{Path, PathBuf};

/// The mount point that will hide the absolute `path` once all of `/etc/fstab` has been mounted.
pub(super) fn awaited_by(path: &Path) -> Option<PathBuf> {
    let read = |table| fs::read_to_string(table).ok();
    unmounted(path, &read("/etc/fstab")?, &read("/proc/self/mounts")?)
}

/// A mount point above `path` that is in the table `wanted` and not in the table `mounted`.
fn unmounted(path: &Path, wanted: &str, mounted: &str) -> Option<PathBuf> {
    let path = without_links(path);
    let is_mounted = |point: &PathBuf| mount_points(mounted).any(|(it, _)| it == *point);
    mount_points(wanted)
        // What is mounted is not touched, for a share whose server has gone would never answer.
        .filter(|(point, kind)| *kind != "tmpfs" && point.parent().is_some() && !is_mounted(point))
        .map(|(point, _)| without_links(&point))
        .find(|point| path.starts_with(point) && !is_mounted(point))
}

/// Those in a table in the form of `/etc/fstab`, each with its kind of file system.
fn mount_points(table: &str) -> impl Iterator<Item = (PathBuf, &str)> {
    table.lines().filter_map(|line| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [device, point, kind, ..] if !device.starts_with('#') => {
            point.starts_with('/').then(|| (point.replace("\\040", " ").into(), kind))
        }
        _ => None,
    })
}

/// Follows the symbolic links in as much of `path` as exists.
fn without_links(path: &Path) -> PathBuf {
    let resolve = |base: &Path| Some(base.canonicalize().ok()?.join(path.strip_prefix(base).ok()?));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_waits_only_for_a_disk_that_it_is_on() {
        let wanted = "# /dev/sdc /old ext4\nLABEL=root / ext4 defaults 0 1\n/swap none swap sw\n\
                      UUID=1 /farm/big\\040disk/ ext4 nofail 0 2\ntmpfs /scratch tmpfs defaults\n";
        let awaited = |path: &str, mounted| unmounted(Path::new(path), wanted, mounted);
        assert_eq!(awaited("/farm/big disk/apiary", ""), Some("/farm/big disk".into()));
        assert_eq!(awaited("/farm/big disk", ""), Some("/farm/big disk".into()));
        assert_eq!(awaited("/farm/big disk/apiary", "/dev/sdb /farm/big\\040disk ext4 rw"), None);
        for elsewhere in ["/farm/big disk2", "/old/apiary", "/scratch/apiary"] {
            assert_eq!(awaited(elsewhere, ""), None);
        }
    }

    #[test]
    fn a_folder_that_is_bound_from_memory_is_mounted() {
        let (wanted, mounted) = ("/tmp /farm/tmp none bind 0 0", "tmpfs /farm/tmp tmpfs rw 0 0");
        assert_eq!(unmounted(Path::new("/farm/tmp/apiary"), wanted, mounted), None);
    }
}
