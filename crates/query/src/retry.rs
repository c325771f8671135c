//! Decides whether a statement that has failed starts again, and how.
//!
//! An attempt that fails has sent no row and committed nothing, so the statement can start again
//! whole. Each kind of retry either has a count or changes the next attempt so that it cannot recur.
//! Only a job that loses a result is replaced as often as that happens. And a job that another attempt
//! planned says nothing of this one's plan, so any number of those that have met a lost summary are passed over.

use std::sync::Arc;

use apiary_exec::error::{Error, Retry};
use apiary_exec::runtime::Class;
use apiary_upkeep::packs::is_pack_key;
use apiary_upkeep::partials::is_partial_key;

/// How many times a statement starts again because a version that it read is no longer kept. A node
/// that joins a restarted job may have to pass several earlier jobs that came to nothing.
const MOST_CHANGES_OF_VERSIONS: usize = 4;

/// A query does without the open packs if it cannot read one, and then without the others.
const MOST_DISCARDED_PACKS: usize = 2;

/// How often a statement is run again because its worker died of something else.
const MOST_RERUNS: usize = 8;

/// One attempt at a statement, with what the earlier ones have used up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Attempt {
    pub(crate) is_first: bool,
    pub(crate) class: Class,
    pub(crate) reads_summaries: bool,
    pub(crate) reads_partials: bool,
    /// Whether it waited for a job that another attempt had planned.
    pub(crate) has_joined: bool,
    may_estimate: bool,
    changes_of_versions: usize,
    reruns: usize,
    discarded_packs: usize,
}

/// What the engine must do between two attempts.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Preparation {
    Nothing,
    /// Discard this kept partial result, and read no others.
    DiscardPartial(Arc<str>),
    /// Keep no partial results, and read none.
    ForgoPartials,
    /// Find the brackets of quantiles by reading their rows.
    ForgoEstimates,
    /// Discard this pack. The summaries that it was made of are read instead.
    DiscardPack(Arc<str>),
    /// Have this summary rebuilt in the background. Raw rows are read instead.
    RestoreSummary(Arc<str>),
    /// Give the answer that is recorded for the query's id, if any, before reading newer versions.
    LookForRecordedAnswer,
    /// Leave the failed job, so that the next attempt posts another.
    AbandonJob,
    /// Give up the optional rewrites in use. If there are none, the error is final.
    GiveUpRewrites,
}

impl Attempt {
    pub(crate) const FIRST: Attempt = Attempt {
        is_first: true,
        class: Class::Light,
        reads_summaries: true,
        reads_partials: true,
        has_joined: false,
        may_estimate: true,
        changes_of_versions: 0,
        reruns: 0,
        discarded_packs: 0,
    };

    /// The attempt that follows when this one fails with `error`, or `None` if the error is final.
    pub(crate) fn after(self, error: &Error) -> Option<(Attempt, Preparation)> {
        let mut next = Attempt { is_first: false, has_joined: false, ..self };
        let preparation = match error.retry()? {
            Retry::LostSummary(key) if is_partial_key(key) && self.reads_partials => {
                next.reads_partials = false;
                Preparation::DiscardPartial(Arc::clone(key))
            }
            Retry::WithoutPartials if self.reads_partials => {
                next.reads_partials = false;
                Preparation::ForgoPartials
            }
            Retry::LostSummary(key)
                if is_pack_key(key) && self.discarded_packs < MOST_DISCARDED_PACKS =>
            {
                next.discarded_packs += 1;
                Preparation::DiscardPack(Arc::clone(key))
            }
            Retry::LostSummary(key) if self.reads_summaries || self.has_joined => {
                next.reads_summaries = false;
                Preparation::RestoreSummary(Arc::clone(key))
            }
            Retry::Outlasted if self.changes_of_versions < MOST_CHANGES_OF_VERSIONS => {
                next.changes_of_versions += 1;
                Preparation::LookForRecordedAnswer
            }
            Retry::WithoutEstimates if self.may_estimate || self.has_joined => {
                next.may_estimate = false;
                Preparation::ForgoEstimates
            }
            Retry::JobLostResult => Preparation::AbandonJob,
            _ if error.may_fit_alone() && self.class != Class::Alone => {
                next.class = Class::Alone;
                Preparation::Nothing
            }
            Retry::WorkerLost { .. } | Retry::NewColumns if self.reruns < MOST_RERUNS => {
                next.reruns += 1;
                Preparation::Nothing
            }
            Retry::OtherPlan => Preparation::GiveUpRewrites,
            // Admission deals with `CutShort`, within one attempt.
            _ => return None,
        };
        Some((next, preparation))
    }

    /// Like [`Attempt::after`], for work whose plan is fixed, and which can only be run again as it is.
    pub(crate) fn unchanged_after(self, error: &Error) -> Option<Attempt> {
        let (next, preparation) = self.after(error)?;
        (preparation == Preparation::Nothing).then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The attempts at a statement that always fails with `error`.
    fn attempts(error: &Error) -> Vec<Attempt> {
        let next = |attempt: &Attempt| Some(attempt.after(error)?.0);
        std::iter::successors(Some(Attempt::FIRST), next).take(100).collect()
    }

    #[test]
    fn an_error_that_recurs_is_final_in_the_end() {
        assert_eq!(attempts(&Error::invalid("no such column")).len(), 1);
        assert_eq!(attempts(&Error::worker_lost("killed")).len(), 1 + MOST_RERUNS);
        assert_eq!(attempts(&Error::outlasted("gone".into())).len(), 1 + MOST_CHANGES_OF_VERSIONS);
    }

    #[test]
    fn a_statement_that_was_crowded_out_runs_once_more_by_itself() {
        let classes = attempts(&Error::crowded_out(true)).into_iter().map(|it| it.class);
        assert_eq!(Vec::from_iter(classes), [Class::Light, Class::Alone]);
        assert_eq!(attempts(&Error::crowded_out(false)).len(), 1);
    }

    #[test]
    fn a_statement_that_is_too_large_with_kept_partials_runs_once_more_without() {
        use apiary_exec::error::ErrorKind::TooLarge;
        use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
        let (rewrites, refusal) = (Rewrites::default(), Error::new(TooLarge, "it needs more"));
        assert_eq!(attempts(&rewrites.withhold_refusal(refusal.clone())).len(), 1);
        rewrites.note_use(vec![Rewrite::KeptPartials]);
        let attempts = attempts(&rewrites.withhold_refusal(refusal.clone()));
        assert_eq!(Vec::from_iter(attempts.iter().map(|it| it.reads_partials)), [true, false]);
        rewrites.forgo(Rewrite::KeptPartials);
        assert_eq!(rewrites.withhold_refusal(refusal.clone()), refusal);
    }

    #[test]
    fn work_with_a_fixed_plan_is_not_run_again_on_other_versions() {
        assert_eq!(Attempt::FIRST.unchanged_after(&Error::outlasted("gone".into())), None);
    }
}
