//! Adding up what a job has read, although no node sees the outputs of all its tasks.
//!
//! The first stage that reads another *answers for* it: its tasks share out that stage's bytes, and add them to their own.

use std::collections::BTreeMap;

use super::proof::Proven;
use super::{Output, Outputs, StagedPlan};

impl StagedPlan {
    fn answering_for(&self, input: usize) -> Option<usize> {
        self.stages.iter().position(|stage| stage.inputs.contains(&input))
    }

    /// What one of the `tasks` of `stage` passes on of the bytes of its `inputs`.
    pub(super) fn share_of_bytes_read(
        &self,
        stage: usize,
        tasks: usize,
        inputs: &BTreeMap<usize, Proven>,
    ) -> u64 {
        let share = |(&input, Proven(outputs)): (&usize, &Proven)| {
            let is_own_group = self.stages[stage].relay.is_some_and(|it| it.stage == input);
            let bytes: u64 = outputs.iter().map(|it| it.read_bytes).sum();
            if is_own_group { bytes } else { bytes / tasks.max(1) as u64 }
        };
        inputs
            .iter()
            .filter(|(input, _)| self.answering_for(**input) == Some(stage))
            .map(share)
            .sum()
    }

    /// What the job has read, as far as these `outputs` of some of its tasks tell.
    pub(super) fn read_bytes(&self, outputs: &Outputs) -> u64 {
        let (mut of_inputs, mut total) = (vec![0; self.stages.len()], 0);
        for stage in 0..self.stages.len() {
            let known = outputs.get(&stage).into_iter().flatten().flat_map(|it| Output::decode(it));
            let bytes = known.map(|it| it.read_bytes).sum::<u64>().max(of_inputs[stage]);
            *self.answering_for(stage).map_or(&mut total, |it| &mut of_inputs[it]) += bytes;
        }
        total
    }
}
