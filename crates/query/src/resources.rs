//! What a process needs to compute on data files. It has no tables and no lease.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_upkeep::partials::{Limits, Partials};
use chrono::SubsecRound;
use datafusion::execution::{SessionState, SessionStateBuilder};

use crate::dialect::session;
use crate::runtime::{Permit, Runner};
use crate::scan::Reader;

/// The store, the caches in front of it, and the threads and memory. Clones share everything.
#[derive(Debug, Clone)]
pub(crate) struct Resources {
    pub(crate) bucket: Bucket,
    pub(crate) reader: Arc<Reader>,
    pub(crate) runner: Arc<Runner>,
    pub(crate) partials: Arc<Partials>,
}

impl Resources {
    pub(crate) fn new(bucket: Bucket, reader: Arc<Reader>, runner: Arc<Runner>) -> Resources {
        let partials = Arc::new(Partials::new(bucket.clone(), Limits::default()));
        Resources { bucket, reader, runner, partials }
    }

    /// A session without tables that can read data files, within the memory of `permit`.
    pub(crate) fn session(&self, permit: &Permit) -> SessionState {
        self.session_with(permit, |builder| builder)
    }

    /// The same, with whatever `add_rules` adds.
    pub(crate) fn session_with(
        &self,
        permit: &Permit,
        add_rules: fn(SessionStateBuilder) -> SessionStateBuilder,
    ) -> SessionState {
        let config = session::config(self.runner.compute.threads());
        let config = config.with_extension(Arc::clone(&self.reader));
        let config = config.with_extension(Arc::clone(&self.partials));
        let mut state = add_rules(session::builder(config, permit.runtime())).build();
        // This node's own clock may say 1970. Whole microseconds compare with stored times as they are.
        let now = self.bucket.store_time().trunc_subsecs(6);
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = Some(now);
        state
    }
}
