//! Where the time of a task went. It is shown, and tells whether [racing](super::late) its peers could help.

use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};

/// What a node has spent on a job, or on one attempt. Each moment counts for one of the first six at most.
///
/// A node keeps one account for a job, so tasks of it that run together each show the work of both.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// On a processor.
    pub computing_ms: u64,
    /// Ready to compute, while other work had the threads or the cores.
    pub awaiting_core_ms: u64,
    /// Waiting for the disk.
    pub disk_ms: u64,
    /// Waiting for rows from the store.
    pub fetching_ms: u64,
    /// Waiting for rows to reach the store.
    pub sending_ms: u64,
    /// The rest of an attempt: waiting for memory, the ledger, or parts that other nodes compute.
    pub waiting_ms: u64,
    /// The processor time of all its threads together.
    pub cpu_ms: u64,
    /// Of data files, from the caches or the store.
    pub read_bytes: u64,
    /// Those of them that came from the store.
    pub fetched_bytes: u64,
}

impl Usage {
    /// What has been added since `earlier`, in an attempt that `took` so long.
    pub(super) fn since(self, earlier: Usage, took: Duration) -> Usage {
        let gain = |part: fn(&Usage) -> u64| part(&self).saturating_sub(part(&earlier));
        let [computing_ms, awaiting_core_ms, disk_ms, fetching_ms, sending_ms] = [
            gain(|it| it.computing_ms),
            gain(|it| it.awaiting_core_ms),
            gain(|it| it.disk_ms),
            gain(|it| it.fetching_ms),
            gain(|it| it.sending_ms),
        ];
        let busy_ms = computing_ms + awaiting_core_ms + disk_ms + fetching_ms + sending_ms;
        Usage {
            computing_ms,
            awaiting_core_ms,
            disk_ms,
            fetching_ms,
            sending_ms,
            waiting_ms: (took.as_millis() as u64).saturating_sub(busy_ms),
            cpu_ms: gain(|it| it.cpu_ms),
            read_bytes: gain(|it| it.read_bytes),
            fetched_bytes: gain(|it| it.fetched_bytes),
        }
    }
}

/// Without the names, for a task's chain, which many poll. It is read back by the order of the fields.
pub(super) fn as_array<S: Serializer>(it: &Usage, to: S) -> Result<S::Ok, S::Error> {
    let times = [it.computing_ms, it.awaiting_core_ms, it.disk_ms, it.fetching_ms, it.sending_ms];
    to.collect_seq(times.into_iter().chain([
        it.waiting_ms,
        it.cpu_ms,
        it.read_bytes,
        it.fetched_bytes,
    ]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_array_is_read_back_as_it_was() {
        let (array, mut written) = ("[1,2,3,4,5,6,7,8,9]", Vec::new());
        let usage = serde_json::from_str(array).unwrap();
        as_array(&usage, &mut serde_json::Serializer::new(&mut written)).unwrap();
        assert_eq!(written, array.as_bytes());
    }
}
