//! A staged plan as text, for `EXPLAIN`.

use std::collections::BTreeMap;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::displayable;

use super::estimate::Estimate;
use super::mark::Mark;
use super::{Plan, StagedPlan};

impl StagedPlan {
    /// The stages in order, each with its tasks and operators, then what the answering node
    /// does itself, and last the estimate.
    pub async fn explain(&self, context: &TaskContext) -> Result<String> {
        let (marked, _) = self.marked(context).await?;
        let mut operators = BTreeMap::new();
        let answer = describe(&marked, 1, &mut operators);
        let mut text = String::new();
        for (number, stage) in self.stages.iter().enumerate() {
            let tasks = match stage.tasks {
                1 => "1 task".to_owned(),
                tasks if tasks == stage.scan_tasks => format!("{tasks} tasks"),
                tasks => format!("up to {tasks} tasks"),
            };
            let tasks = match stage.relay {
                Some(relay) => format!("{} relays, each of {} tasks", stage.tasks, relay.fan_in),
                None => tasks,
            };
            let optional = match stage.is_optional() && self.sizes.speeds.is_for_one_node(0.0) {
                true => ", or on the answering node if its input is small",
                false => "",
            };
            text += &format!("Stage {number}: {tasks}{optional}\n{}", operators[&number]);
        }
        let estimate = Estimate::of(&marked, &self.stages, &self.sizes);
        Ok(format!("{text}On the answering node\n{answer}{estimate}"))
    }
}

/// The operators of `top`'s stage. Those of the stages below go into `stages`.
fn describe(top: &Plan, depth: usize, stages: &mut BTreeMap<usize, String>) -> String {
    let mut text = format!("{}{}", "  ".repeat(depth), displayable(top.as_ref()).one_line());
    if let Some((Mark::Exchange { stage, .. }, input)) = Mark::of(top) {
        let operators = describe(input, 1, stages);
        stages.insert(stage, operators);
        return text;
    }
    text.extend(top.children().into_iter().map(|input| describe(input, depth + 1, stages)));
    text
}
