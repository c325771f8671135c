//! Puts an optimised plan through the rewrites that make it read less, in order.

use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;

use super::pre_evaluation::{self, Phase};
use super::summaries::{self, Report, partials};
use super::{
    Planning, Refined, as_of, first_of_key, group_constants, ranked_limit, single_value,
    time_differences,
};

impl Planning {
    /// `plan` must be optimised. Each task of the swarm does this again, and must come to the same
    /// plan: so a rewrite may look only at the plan, its tables, the packs and what it can [learn].
    ///
    /// [learn]: Planning::learn
    pub async fn refine(&self, plan: LogicalPlan) -> Result<Refined> {
        let mut refined = Refined { plan, summaries: Report::default() };
        let Some(packs) = &self.packs else { return Ok(refined) };
        let rewrites = Rewrites::of(self.state.config_options());

        let narrow = as_of::rewrite(self, &refined.plan);
        if let Some(plan) = rewrites.apply_async(Rewrite::AsOfBounds, narrow).await? {
            refined.plan = plan;
        }
        self.join_window_totals(&mut refined)?;
        if let Some(plan) = rewrites.apply(Rewrite::Restatement, || restated(&refined.plan))? {
            refined.plan = plan;
        }
        self.pre_evaluate(&mut refined, Phase::BeforeSummaries).await?;
        // Rows that were chosen by a scalar subquery can be read twice now that it is a constant.
        self.join_window_totals(&mut refined)?;
        let summarise = summaries::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = rewrites.apply_async(Rewrite::Summaries, summarise).await? {
            refined.plan = plan;
        }
        self.pre_evaluate(&mut refined, Phase::AfterSummaries).await?;
        let find = summaries::equality::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = rewrites.apply_async(Rewrite::Summaries, find).await? {
            refined.plan = plan;
        }
        // This comes last, since it is for what nothing else could spare.
        let keep = partials::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = rewrites.apply_async(Rewrite::KeptPartials, keep).await? {
            refined.plan = plan;
        }
        Ok(refined)
    }

    fn join_window_totals(&self, refined: &mut Refined) -> Result<()> {
        let rewrites = Rewrites::of(self.state.config_options());
        let as_joins = || super::window_totals::rewrite(&self.state, &refined.plan);
        if let Some(plan) = rewrites.apply(Rewrite::WindowTotals, as_joins)? {
            refined.plan = plan;
        }
        Ok(())
    }

    async fn pre_evaluate(&self, refined: &mut Refined, phase: Phase) -> Result<()> {
        let rewrites = Rewrites::of(self.state.config_options());
        let pre_evaluate = pre_evaluation::rewrite(self, &refined.plan, phase);
        if let Some(simpler) = rewrites.apply_async(Rewrite::PreEvaluation, pre_evaluate).await? {
            refined.plan = simpler.plan;
            refined.summaries.add(simpler.summaries);
        }
        Ok(())
    }
}

fn restated(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let restated = plan.clone().transform_up_with_subqueries(|node| {
        for rule in [
            single_value::rewrite,
            first_of_key::rewrite,
            group_constants::rewrite,
            ranked_limit::rewrite,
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
