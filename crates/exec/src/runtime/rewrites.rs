//! Optional rewrites, and running a query without those that fail.
//!
//! Each [`Rewrite`] only makes a query quicker or smaller, so a bug in one should cost time and not
//! the answer. Such a bug can show anywhere after the rewrite: as an error or a panic while it runs,
//! in the optimiser, in physical planning, or when the first rows are computed. So nothing is caught
//! on the spot. [`Rewrites`] notes which ones a query has used, and if the query then fails, the
//! engine starts it again without them.
//!
//! A failure is blamed on the rewrites only if the query succeeds without them. The price is that a
//! rewritten query which fails on its own account, such as by dividing by zero, runs twice.

use std::any::Any;
use std::sync::Arc;

use apiary_bucket::Moment;
use datafusion::common::{Result, internal_err};
use datafusion::config::{ConfigEntry, ConfigExtension, ConfigOptions, ExtensionOptions};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorKind, Retry};

/// A change to a plan that the query can do without.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rewrite {
    /// Reading only those right rows of an `ASOF JOIN` that can be a match.
    AsOfBounds,
    /// Putting conditions and ranks in the forms that other rewrites know.
    Restatement,
    /// Running small parts first, and planning the rest with their values.
    PreEvaluation,
    /// Reading summaries in place of rows, and turning conditions on time into ranges.
    Summaries,
    /// Counting histograms of values among those summaries.
    Histograms,
    /// Reading what earlier queries have computed of a file, and keeping that for later ones.
    KeptPartials,
    /// Folding filters, projections, look-ups, partial aggregates and top-k pruning into scans.
    Fusion,
    /// Joining rows to the aggregates of their series, in place of a window.
    WindowTotals,
    /// Windows over the stored order of the rows, without a sort.
    SeriesOrder,
    /// Evaluating the windows over sorted rows a batch at a time.
    SortedWindows,
    /// Aggregating and sorting a large answer in one go.
    Bulk,
    /// Joining on inequalities by searching.
    IntervalJoins,
    /// Exact aggregates that read their input twice to save memory.
    LowMemoryAggregates,
    /// Cutting the plan into stages for the swarm.
    Stages,
    /// Keeping only the values that are near where summaries put a quantile.
    Estimates,
}

/// The optional rewrites of one statement, over all attempts to run it. Clones share everything.
///
/// It travels among the session's options, which are all that a physical optimiser rule is given.
#[derive(Debug, Clone, Default)]
pub struct Rewrites(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// One entry for each application that is under way or has changed a plan.
    in_use: Vec<Rewrite>,
    given_up: Vec<Rewrite>,
    first_failure: Option<Error>,
    /// Those that the query does without, through no fault of theirs.
    forgone: Vec<Rewrite>,
    /// Whether this attempt has handed the query to the swarm.
    is_posted: bool,
    /// Whether that job was there already, with a plan that another attempt had chosen.
    has_joined: bool,
    /// How many earlier attempts handed it over. A job's outcome is for ever, so each needs an id of its own.
    abandoned_jobs: usize,
    is_write: bool,
    /// Whether it rewrites files under an id, and since when this node has been at that.
    is_long_write: bool,
    rewriting_since: Option<Moment>,
    /// Whether an attempt has had the results of a job, to make its answer of.
    has_reached_last_step: bool,
    /// Whether an attempt has found the files of its versions gone.
    is_outlasted: bool,
    /// The rewrite that a test has told to panic.
    broken: Option<Rewrite>,
}

/// What an attempt in the worker is told of its statement's [`Rewrites`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Allowed {
    but_for: Vec<Rewrite>,
    broken: Option<Rewrite>,
}

impl From<Allowed> for Rewrites {
    fn from(allowed: Allowed) -> Rewrites {
        let rewrites = Rewrites::without(&allowed.but_for);
        rewrites.0.lock().broken = allowed.broken;
        rewrites
    }
}

impl State {
    fn suspects(&self, error: &Error) -> Vec<Rewrite> {
        use Rewrite::{Bulk, Fusion, Stages};
        // What was too large for one node stays in the swarm, and is run there again only if it
        // would then have another plan.
        let is_suspect = |it: &Rewrite| !self.is_posted || !matches!(it, Stages | Fusion | Bulk);
        self.in_use
            .iter()
            .copied()
            .filter(|it| error.may_be_of_the_plan() && is_suspect(it))
            .collect()
    }

    fn allows(&self, rewrite: Rewrite) -> bool {
        !self.given_up.contains(&rewrite) && !self.forgone.contains(&rewrite)
    }

    fn abandon_job(&mut self) {
        self.abandoned_jobs += usize::from(std::mem::take(&mut self.is_posted));
        self.has_joined = false;
    }
}

impl Rewrites {
    /// For tests: `broken` panics whenever it is applied.
    pub fn with_planted_bug(broken: Option<Rewrite>) -> Rewrites {
        Rewrites(Arc::new(Mutex::new(State { broken, ..State::default() })))
    }

    /// Those of the statement that a session with these `options` is for.
    pub fn of(options: &ConfigOptions) -> Rewrites {
        options.extensions.get().cloned().unwrap_or_default()
    }

    /// Those of a statement that may use all but these.
    pub fn without(forgone: &[Rewrite]) -> Rewrites {
        Rewrites(Arc::new(Mutex::new(State { forgone: forgone.to_vec(), ..State::default() })))
    }

    /// Does without `rewrite` from now on.
    pub fn forgo(&self, rewrite: Rewrite) {
        self.0.lock().forgone.push(rewrite);
    }

    pub fn allows(&self, rewrite: Rewrite) -> bool {
        self.0.lock().allows(rewrite)
    }

    /// Whether `rewrite` has changed the plan.
    pub fn has_used(&self, rewrite: Rewrite) -> bool {
        self.0.lock().in_use.contains(&rewrite)
    }

    /// All that have changed the plan, or are being applied.
    pub fn used(&self) -> Vec<Rewrite> {
        self.0.lock().in_use.clone()
    }

    /// Takes note of what the worker has [used](Rewrites::used).
    pub fn note_use(&self, used: Vec<Rewrite>) {
        self.0.lock().in_use = used;
    }

    pub fn allowed(&self) -> Allowed {
        let but_for = self.ruled_out();
        Allowed { but_for, broken: self.0.lock().broken }
    }

    /// All that it does not [allow](Rewrites::allows).
    pub fn ruled_out(&self) -> Vec<Rewrite> {
        let state = self.0.lock();
        [&state.given_up[..], &state.forgone].concat()
    }

    /// Runs `work`, which gives `None` if it has nothing to change, unless `rewrite` was given up.
    pub fn apply<T>(
        &self,
        rewrite: Rewrite,
        work: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        if self.begin(rewrite) { self.end(rewrite, work()) } else { Ok(None) }
    }

    /// Like [`Rewrites::apply`], for work that has to wait.
    pub async fn apply_async<T, E>(
        &self,
        rewrite: Rewrite,
        work: impl Future<Output = Result<Option<T>, E>>,
    ) -> Result<Option<T>, E> {
        if self.begin(rewrite) { self.end(rewrite, work.await) } else { Ok(None) }
    }

    fn begin(&self, rewrite: Rewrite) -> bool {
        let mut state = self.0.lock();
        let is_allowed = state.allows(rewrite);
        state.in_use.extend(is_allowed.then_some(rewrite));
        assert!(!is_allowed || state.broken != Some(rewrite), "a planted bug");
        is_allowed
    }

    fn end<T, E>(&self, rewrite: Rewrite, outcome: Result<Option<T>, E>) -> Result<Option<T>, E> {
        let in_use = &mut self.0.lock().in_use;
        if let (Ok(None), Some(index)) = (&outcome, in_use.iter().position(|it| *it == rewrite)) {
            in_use.swap_remove(index);
        }
        outcome
    }

    /// Notes that the query has been handed to the swarm.
    pub fn make_final(&self) {
        self.0.lock().is_posted = true;
    }

    /// Notes that this attempt's job was made by another, whose plan may use any rewrite.
    pub fn note_joining(&self) {
        self.0.lock().has_joined = true;
    }

    pub fn has_joined(&self) -> bool {
        self.0.lock().has_joined
    }

    pub fn note_write(&self) {
        self.0.lock().is_write = true;
    }

    pub fn is_write(&self) -> bool {
        self.0.lock().is_write
    }

    pub fn note_long_write(&self) {
        self.0.lock().is_long_write = true;
    }

    pub fn is_long_write(&self) -> bool {
        self.0.lock().is_long_write
    }

    pub fn note_rewriting(&self, now: Moment) {
        self.0.lock().rewriting_since = Some(now);
    }

    pub fn rewriting_since(&self) -> Option<Moment> {
        self.0.lock().rewriting_since
    }

    pub fn note_last_step(&self) {
        self.0.lock().has_reached_last_step = true;
    }

    pub fn has_reached_last_step(&self) -> bool {
        self.0.lock().has_reached_last_step
    }

    /// Notes that the next attempt will have another plan, and so must not join this one's job.
    pub fn abandon_job(&self) {
        self.0.lock().abandon_job();
    }

    /// Notes that this attempt's versions cannot be given, so that the next must read others.
    pub fn abandon_versions(&self) {
        let state = &mut *self.0.lock();
        state.abandon_job();
        state.is_outlasted = true;
    }

    pub fn has_abandoned_versions(&self) -> bool {
        self.0.lock().is_outlasted
    }

    /// Whether this attempt has handed the query to the swarm, or joined its job.
    pub fn is_posted(&self) -> bool {
        self.0.lock().is_posted
    }

    pub fn abandoned_jobs(&self) -> usize {
        self.0.lock().abandoned_jobs
    }

    /// `error`, unless it says that a plan is too large which may be so for a rewrite. Partial results are kept by period,
    /// and so can have many times the groups that the query has. An estimated bracket can have more values than was thought.
    pub fn blame_size(&self, error: Error) -> Error {
        let suspects = [
            (Rewrite::KeptPartials, Retry::WithoutPartials),
            (Rewrite::Estimates, Retry::WithoutEstimates),
        ];
        let suspect = suspects.into_iter().find(|it| self.has_used(it.0) && self.allows(it.0));
        match (error.kind(), error.retry(), suspect) {
            (ErrorKind::TooLarge, None, Some((_, retry))) => {
                Error::new(ErrorKind::Overloaded, error.to_string()).with_retry(retry)
            }
            _ => error,
        }
    }

    /// A write's refusal is recorded as the end of every attempt with its id. So if `error` is about
    /// to be followed by an attempt without some rewrites, it must not be taken for one.
    pub fn withhold_refusal(&self, error: Error) -> Error {
        let error = self.blame_size(error);
        let state = &mut *self.0.lock();
        if !state.suspects(&error).is_empty() {
            return Error::of_the_plan(ErrorKind::Internal, error.to_string());
        }
        // It fails without them too, though it may yet be answered with an earlier attempt's outcome.
        state.first_failure = None;
        error
    }

    /// Gives up the rewrites in use if they may have caused `error`, and says whether it did. Each
    /// can be given up only once, which bounds the attempts.
    pub fn give_up_after(&self, error: &Error) -> bool {
        let state = &mut *self.0.lock();
        let mut suspects = state.suspects(error);
        if suspects.is_empty() {
            return false;
        }
        state.in_use.clear();
        state.abandon_job();
        state.given_up.append(&mut suspects);
        state.given_up.sort_unstable();
        state.given_up.dedup();
        state.first_failure.get_or_insert_with(|| error.clone());
        true
    }

    /// The rewrites that were given up, if any, and the first error that led to it.
    pub fn failure(&self) -> Option<(Vec<Rewrite>, Error)> {
        let state = self.0.lock();
        Some((state.given_up.clone(), state.first_failure.clone()?))
    }
}

impl ConfigExtension for Rewrites {
    const PREFIX: &str = "rewrites";
}

impl ExtensionOptions for Rewrites {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn as_any_mut(&mut self) -> &mut dyn Any {
        self
    }

    fn cloned(&self) -> Box<dyn ExtensionOptions> {
        Box::new(self.clone())
    }

    fn set(&mut self, key: &str, _: &str) -> Result<()> {
        internal_err!("{key} is not a setting")
    }

    fn entries(&self) -> Vec<ConfigEntry> {
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_failure_is_laid_to_the_rewrites_that_changed_the_plan() {
        let (rewrites, panic) = (Rewrites::default(), Error::panicked(&"in physical planning"));
        rewrites.apply(Rewrite::Bulk, || Ok(None::<()>)).unwrap();
        assert!(!rewrites.give_up_after(&panic));

        rewrites.apply(Rewrite::Summaries, || Ok(Some(()))).unwrap();
        assert!(!rewrites.give_up_after(&Error::new(ErrorKind::Internal, "a damaged file")));
        let refusal = Error::of_the_plan(ErrorKind::Invalid, "no such column".into());
        assert_eq!(rewrites.withhold_refusal(refusal.clone()).kind(), ErrorKind::Internal);
        assert!(rewrites.give_up_after(&panic));
        assert_eq!(rewrites.apply(Rewrite::Summaries, || Ok(Some(()))).unwrap(), None);
        assert_eq!(rewrites.failure(), Some((vec![Rewrite::Summaries], panic.clone())));
        assert_eq!(rewrites.withhold_refusal(refusal.clone()), refusal);
        assert_eq!(rewrites.failure(), None);

        rewrites.apply(Rewrite::Stages, || Ok(Some(()))).unwrap();
        rewrites.make_final();
        assert!(!rewrites.give_up_after(&panic));
    }
}
