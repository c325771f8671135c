//! Which disks this machine is meant to have mounted, and has not.

use std::fs;
use std::path::{Path, PathBuf};

/// Where an administrator enables, replaces and masks units, for good and until the next boot.
const UNIT_FOLDERS: [&str; 2] = ["etc/systemd/system", "run/systemd/system"];

/// The mount point that will hide the absolute `path` once all of `/etc/fstab`, and each of
/// systemd's enabled mount units, has been mounted.
pub(super) fn awaited_by(path: &Path) -> Option<PathBuf> {
    let read = |table| fs::read_to_string(table).ok();
    let units = enabled_units(Path::new("/"));
    unmounted(path, &(units + &read("/etc/fstab").unwrap_or_default()), &read("/proc/self/mounts")?)
}

/// The mount units that other units under `root` want or require, in the form of `/etc/fstab`.
fn enabled_units(root: &Path) -> String {
    let folders = UNIT_FOLDERS.map(|folder| root.join(folder));
    let entries = |folder: PathBuf, endings: &'static [&str]| {
        let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        paths.filter(|path| path.extension().is_some_and(|it| endings.iter().any(|end| it == *end)))
    };
    let line = |unit: PathBuf| {
        // One of the same name in these folders takes its place, and is empty if it is masked.
        let candidates = folders.iter().filter_map(|folder| Some(folder.join(unit.file_name()?)));
        let text = candidates.chain([unit.clone()]).find_map(|it| fs::read_to_string(it).ok())?;
        let value = |key| {
            let mut settings = text.lines().filter_map(|line| line.split_once('='));
            Some(settings.rfind(|it| it.0.trim() == key)?.1.trim().replace(' ', "\\040"))
        };
        Some(format!("unit {} {}\n", value("Where")?, value("Type").unwrap_or("auto".into())))
    };
    let lists = entries(folders[0].clone(), &["wants", "requires"]);
    lists.flat_map(|list| entries(list, &["mount"])).filter_map(line).collect()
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
    fn a_directory_waits_for_the_disk_of_a_mount_unit_that_is_enabled() -> std::io::Result<()> {
        let units = tempfile::tempdir()?;
        let folder = units.path().join(UNIT_FOLDERS[0]);
        fs::create_dir_all(folder.join("local-fs.target.wants"))?;
        for (name, settings) in [
            ("local-fs.target.wants/farm.mount", "What=/dev/sdb\nWhere = /farm/big disk"),
            ("local-fs.target.wants/scratch.mount", "Where=/scratch\nType=tmpfs"),
            ("old.mount", "What=/dev/sdc\nWhere=/old"),
        ] {
            fs::write(folder.join(name), format!("[Mount]\n{settings}\n"))?;
        }
        let awaited = |path: &str| unmounted(Path::new(path), &enabled_units(units.path()), "");
        assert_eq!(awaited("/farm/big disk/apiary"), Some("/farm/big disk".into()));
        assert_eq!((awaited("/scratch/apiary"), awaited("/old/apiary")), (None, None));
        Ok(())
    }

    #[test]
    fn a_directory_does_not_wait_for_a_mount_unit_that_is_masked() -> std::io::Result<()> {
        let root = tempfile::tempdir()?;
        let [etc, run] = UNIT_FOLDERS.map(|folder| root.path().join(folder));
        let wants = etc.join("local-fs.target.wants");
        fs::create_dir_all(&wants)?;
        fs::create_dir_all(&run)?;
        for name in ["barn", "shed", "silo"] {
            let unit = root.path().join(format!("{name}.mount"));
            fs::write(&unit, format!("[Mount]\nWhere=/{name}\n"))?;
            std::os::unix::fs::symlink(unit, wants.join(format!("{name}.mount")))?;
        }
        std::os::unix::fs::symlink("/dev/null", etc.join("barn.mount"))?;
        std::os::unix::fs::symlink("/dev/null", run.join("shed.mount"))?;
        assert_eq!(enabled_units(root.path()), "unit /silo auto\n");
        Ok(())
    }

    #[test]
    fn a_folder_that_is_bound_from_memory_is_mounted() {
        let (wanted, mounted) = ("/tmp /farm/tmp none bind 0 0", "tmpfs /farm/tmp tmpfs rw 0 0");
        assert_eq!(unmounted(Path::new("/farm/tmp/apiary"), wanted, mounted), None);
    }
}
