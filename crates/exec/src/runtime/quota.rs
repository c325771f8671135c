//! How much of the machine's processors this process may use.

use std::fs::read_to_string;
use std::path::Path;

/// The cores that this thread may use just now, by its affinity and its control group.
pub(crate) fn available_cores() -> usize {
    std::thread::available_parallelism().map_or(usize::MAX, usize::from)
}

/// The part of one core that a control group gives it, or 1 if that is all or more. [`available_cores`] takes any part for
/// the whole.
pub(super) fn ration() -> f64 {
    least_quota(|path| read_to_string(path).ok()).map_or(1.0, |cores| cores.clamp(0.001, 1.0))
}

/// In cores, among the process's group and those above it.
fn least_quota(read: impl Fn(&Path) -> Option<String>) -> Option<f64> {
    let cores_of = |dir: &Path| {
        let of_version_1 = || {
            let quota = read(&dir.join("cpu.cfs_quota_us"))?;
            Some(format!("{quota} {}", read(&dir.join("cpu.cfs_period_us"))?))
        };
        let limit = read(&dir.join("cpu.max")).or_else(of_version_1)?;
        let mut micros = limit.split_whitespace().map(str::parse::<u64>);
        Some(micros.next()?.ok()? as f64 / micros.next()?.ok()? as f64)
    };
    let groups = read(Path::new("/proc/self/cgroup"))?;
    let mut groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    // The one group of version 2 names no controller, and comes last.
    let is_ours = |names: &str| names.is_empty() || names.split(',').any(|it| it == "cpu");
    let (names, group) = groups.find(|(names, _)| is_ours(names))?;
    let root = Path::new("/sys/fs/cgroup").join(names);
    let above = Path::new(group.trim_start_matches('/')).ancestors();
    above.filter_map(|group| cores_of(&root.join(group))).reduce(f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quota_with(groups: &str, limits: &[(&str, &str)]) -> Option<f64> {
        least_quota(|path| match path.to_str()?.strip_prefix("/sys/fs/cgroup/") {
            Some(path) => limits.iter().find(|it| it.0 == path).map(|it| format!("{}\n", it.1)),
            None => Some(groups.into()),
        })
    }

    #[test]
    fn a_part_of_one_core_is_read_from_either_version_of_control_groups() {
        let of_version_1 = |quota| {
            let limits = [
                ("cpu,cpuacct/board/cpu.cfs_quota_us", quota),
                ("cpu,cpuacct/board/cpu.cfs_period_us", "20000"),
            ];
            quota_with("3:cpuset:/\n1:cpu,cpuacct:/board\n0::/\n", &limits)
        };
        assert_eq!(["5000", "20000", "-1"].map(of_version_1), [Some(0.25), Some(1.0), None]);

        let of_version_2 = |(own, above)| {
            quota_with(
                "0::/boards/one\n",
                &[("boards/one/cpu.max", own), ("boards/cpu.max", above)],
            )
        };
        let (none, half, two) = ("max 100000", "50000 100000", "200000 100000");
        let quotas = [(none, none), (half, none), (two, half)].map(of_version_2);
        assert_eq!(quotas, [None, Some(0.5), Some(0.5)]);
        assert_eq!(quota_with("", &[]), None);
    }
}
