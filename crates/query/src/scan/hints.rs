//! Telling a scan what the operators above it will throw away.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary as with_children};

use super::{leaders, stand_in};

/// It must come after every rule that moves a filter, a projection or a sort.
#[derive(Debug)]
pub(crate) struct InformScans;

impl PhysicalOptimizerRule for InformScans {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let inform = |operator: Arc<dyn ExecutionPlan>| {
            let of_filter = operator.downcast_ref::<FilterExec>().and_then(stand_in::input_for);
            let of_sort = operator.downcast_ref::<SortExec>().and_then(leaders::input_for);
            match of_filter.or(of_sort.transpose()?) {
                Some(input) => with_children(operator, vec![input]).map(Transformed::yes),
                None => Ok(Transformed::no(operator)),
            }
        };
        plan.transform_up(inform).data()
    }

    fn name(&self) -> &str {
        "InformScans"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
