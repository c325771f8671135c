//! Puts an optimised plan through the rewrites that make it read less, in order.

use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;

use super::pre_evaluation::{self, Phase};
use super::summaries::{self, Report, idle_limits, partials, restatements, series_keys};
use super::{
    Planning, Refined, as_of, first_of_key, group_constants, low_memory, open_ends, ranked_limit,
    single_value, spellings, time_differences,
};
use crate::summary::packs::Indexes;

impl Planning {
    /// `plan` must be optimised. Each task of the swarm does this again, and must come to the same
    /// plan: so a rewrite may look only at the plan, its tables, the packs and what it can [learn].
    ///
    /// [learn]: Planning::learn
    pub async fn refine(&self, plan: LogicalPlan) -> Result<Refined> {
        let mut refined = Refined { plan, summaries: Report::default() };
        let Some(packs) = &self.packs else { return Ok(refined) };
        let rewrites = Rewrites::of(self.state.config_options());
        let name = match &refined.plan {
            LogicalPlan::Explain(explain) => explain.plan.display_indent().to_string(),
            plan => plan.display_indent().to_string(),
        };

        let narrow = as_of::rewrite(self, &refined.plan);
        if let Some(plan) = rewrites.apply_async(Rewrite::AsOfBounds, narrow).await? {
            refined.plan = plan;
        }
        let restate = || restatements::rewrite(&self.state, &refined.plan);
        if let Some(plan) = rewrites.apply(Rewrite::Restatement, restate)? {
            refined.plan = plan;
        }
        self.join_window_totals(&mut refined)?;
        if let Some(plan) = rewrites.apply(Rewrite::Restatement, || restated(&refined.plan))? {
            refined.plan = plan;
        }
        self.pre_evaluate(&mut refined, Phase::BeforeSummaries, &name).await?;
        // Rows that were chosen by a scalar subquery can be read twice now that it is a constant.
        self.join_window_totals(&mut refined)?;
        let respell = || spellings::rewrite(&self.state, &refined.plan);
        if let Some(plan) = rewrites.apply(Rewrite::Restatement, respell)? {
            refined.plan = plan;
        }
        self.summarise(&mut refined, packs, &name).await?;
        self.pre_evaluate(&mut refined, Phase::AfterSummaries, &name).await?;
        let find = summaries::equality::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = self.apply(Rewrite::Summaries, ("equality", &name), find).await? {
            refined.plan = plan;
        }
        let find = summaries::steps::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = self.apply(Rewrite::Summaries, ("steps", &name), find).await? {
            refined.plan = plan;
        }
        // These come last, since they are for what nothing else could spare.
        let keep = partials::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = self.apply(Rewrite::KeptPartials, ("partials", &name), keep).await? {
            refined.plan = plan;
        }
        let confine = low_memory::with_estimated_brackets(self, packs, &refined.plan);
        if let Some(plan) = self.apply(Rewrite::Estimates, ("estimates", &name), confine).await? {
            refined.plan = plan;
        }
        Ok(refined)
    }

    /// Does the `work` of one `step` in refining the plan of this `name`, unless it is known to change nothing.
    async fn apply<T>(
        &self,
        rewrite: Rewrite,
        (step, name): (&str, &str),
        work: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        let (key, work) = (format!("{step} of {name}"), Box::pin(work));
        let rewrites = Rewrites::of(self.state.config_options());
        rewrites.apply_async(rewrite, self.facts.unless_fruitless(&key, work)).await
    }

    /// If summaries leave much to read for want of the extremes of a reading or the names of the series, it finds those and tries again.
    async fn summarise(&self, refined: &mut Refined, packs: &Indexes, name: &str) -> Result<()> {
        let mut report = Report::default();
        let cover = summaries::rewrite(self, packs, &refined.plan, &mut report);
        let mut covered = self.apply(Rewrite::Summaries, ("cover", name), cover).await?;
        let move_limits = idle_limits::rewrite(self, packs, &refined.plan, &report);
        if let Some(plan) = self.apply(Rewrite::Summaries, ("limits", name), move_limits).await? {
            (refined.plan, report) = (plan, Report::default());
            let cover = summaries::rewrite(self, packs, &refined.plan, &mut report);
            covered = self.apply(Rewrite::Summaries, ("cover by limits", name), cover).await?;
        }
        let list = series_keys::rewrite(self, packs, &refined.plan, (covered.as_ref(), &report));
        if let Some(plan) = self.apply(Rewrite::Summaries, ("keys", name), list).await? {
            (refined.plan, report) = (plan, Report::default());
            let cover = summaries::rewrite(self, packs, &refined.plan, &mut report);
            covered = self.apply(Rewrite::Summaries, ("cover by keys", name), cover).await?;
        }
        refined.summaries.add(report);
        if let Some(plan) = covered {
            refined.plan = plan;
        }
        Ok(())
    }

    fn join_window_totals(&self, refined: &mut Refined) -> Result<()> {
        let rewrites = Rewrites::of(self.state.config_options());
        let as_joins = || super::window_totals::rewrite(&self.state, &refined.plan);
        if let Some(plan) = rewrites.apply(Rewrite::WindowTotals, as_joins)? {
            refined.plan = plan;
        }
        Ok(())
    }

    async fn pre_evaluate(&self, refined: &mut Refined, phase: Phase, name: &str) -> Result<()> {
        let step = format!("{phase:?}");
        let pre_evaluate = pre_evaluation::rewrite(self, &refined.plan, phase);
        if let Some(simpler) =
            self.apply(Rewrite::PreEvaluation, (&step, name), pre_evaluate).await?
        {
            refined.plan = simpler.plan;
            refined.summaries.add(simpler.summaries);
        }
        Ok(())
    }
}

fn restated(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let restated = plan.clone().transform_up_deep(|node| {
        for rule in [
            single_value::rewrite,
            first_of_key::rewrite,
            group_constants::rewrite,
            ranked_limit::rewrite,
            open_ends::rewrite,
            time_differences::rewrite,
        ] {
            if let Some(other) = rule(&node)? {
                return Ok(Transformed::yes(other));
            }
        }
        Ok(Transformed::no(node))
    })?;
    Ok(restated.transformed.then_some(restated.data))
}
