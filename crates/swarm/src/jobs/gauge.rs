//! How far a job has come, by what its client's node knows already. Unlike [`Progress`](super::Progress), it costs no request.

use std::fmt;
use std::sync::Arc;

use super::job::Outcome;
use super::view::View;
use super::worker::Worker;
use super::{Error, Handle, Results};
use crate::running::{Measure, Viewer};

/// Watches a job without waiting for it, or keeping it wanted.
#[derive(Clone)]
pub struct Gauge {
    worker: Arc<Worker>,
    view: Arc<View>,
}

impl fmt::Debug for Gauge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Gauge").field(&self.view.job.id()).finish()
    }
}

impl Handle {
    /// It may outlive this handle.
    pub fn gauge(&self) -> Gauge {
        Gauge { worker: Arc::clone(&self.jobs.worker), view: Arc::clone(&self.view) }
    }
}

impl Gauge {
    /// Whether nodes are still at work on the job.
    pub fn is_open(&self) -> bool {
        self.view.verdict().is_none()
            && self.worker.board.postings().contains_key(&self.view.job.key())
    }

    /// Ends the job on every node, unless its tasks have ended or `viewer` has only joined it.
    pub async fn cancel(&self, viewer: &Viewer) -> Result<(), Error> {
        if self.view.verdict().is_none() && viewer.owns_work_of(self.view.job.token.as_deref()) {
            self.worker.end(&self.view.job, Outcome::Cancelled).await?;
        }
        Ok(())
    }

    /// The part of its tasks that have ended, and what those have read.
    pub fn measure(&self) -> Measure {
        let (view, job) = (&self.view, &self.view.job);
        let result = |task| Some(view.state(task).output()?.result.clone());
        let results = |stage| (stage, job.tasks(stage).filter_map(result).collect());
        let known: Results = (0..job.stages()).map(results).collect();
        // This node reads few of the chains. But a stage is at least as far as one that reads it.
        let (mut parts, mut done, mut all) = (vec![0.0_f64; job.stages()], 0.0, 0.0);
        for stage in (0..job.stages()).rev() {
            let tasks = view.width(stage).unwrap_or_else(|| job.tasks(stage).count()) as f64;
            let part = parts[stage].max(known[&stage].len() as f64 / tasks.max(1.0)).min(1.0);
            for input in &job.inputs[stage] {
                let implied = if job.is_relay(stage) { part } else { part.ceil() };
                parts[input.stage()] = parts[input.stage()].max(implied);
            }
            (done, all) = (done + part * tasks, all + tasks);
        }
        let read_bytes = view.plan.read_bytes(&known).max(view.plan.usage().read_bytes);
        Measure { progress: (all > 0.0).then(|| done / all), read_bytes, is_spread: true }
    }

    /// Has [`Gauge::measure`] count what this node's own tasks have read so far.
    pub async fn refresh(&self) {
        if self.view.verdict().is_none() {
            self.view.plan.activity().await;
        }
    }
}
