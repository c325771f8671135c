//! A condition as the node has it. The node reads and rewrites the files, and the worker says which rows pass.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::wire::{Batch, Held};
use apiary_table::{Condition, DataFile, Snapshot};
use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use serde::{Deserialize, Serialize};

use super::condition::Where;
use crate::worker::{BlockingCalls, Call, Context, Permit};

/// A condition that the worker has planned.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PlannedCondition {
    pub(super) condition: Held<Where>,
    columns: Vec<usize>,
}

impl PlannedCondition {
    pub(super) fn new(condition: Arc<Where>) -> PlannedCondition {
        let columns =
            condition.columns().into_iter().map(|it| condition.places.place(it)).collect();
        PlannedCondition { columns, condition: Held::shared(condition) }
    }

    /// In the node: the files of `snapshot` that may have a matching row.
    pub(super) async fn candidates(
        &self,
        snapshot: &Snapshot,
        permit: &Permit,
    ) -> Result<Vec<Arc<DataFile>>> {
        let (condition, copy) = (self.condition.clone(), permit.client().copy_of(snapshot).await?);
        let keys = permit.call(FindCandidates { condition, snapshot: copy }).await?;
        Ok(keys.iter().filter_map(|key| snapshot.file(key).cloned()).collect())
    }

    /// In the node: this, to be tested by means of `calls`.
    pub(super) fn through(self, calls: &BlockingCalls) -> Arc<RemoteCondition> {
        Arc::new(RemoteCondition { calls: calls.clone(), planned: self })
    }
}

pub(super) struct RemoteCondition {
    calls: BlockingCalls,
    pub(super) planned: PlannedCondition,
}

impl Condition for RemoteCondition {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        let (planned, ours) = (self.planned.clone(), snapshot.clone());
        let files =
            self.calls.make(|permit| async move { planned.candidates(&ours, &permit).await });
        // It is always right to test every file. If the worker is dead, the first test will say so.
        files.unwrap_or_else(|_| snapshot.files().cloned().collect())
    }

    fn test(&self, rows: &RecordBatch) -> apiary_table::Result<BooleanArray> {
        let rows = Batch(rows.project(&self.planned.columns).expect("a table keeps its columns"));
        let test = TestRows { condition: self.planned.condition.clone(), rows };
        let Batch(verdicts) = self.calls.make(|permit| async move { permit.call(test).await })?;
        Ok(verdicts.column(0).as_boolean().clone())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FindCandidates {
    condition: Held<Where>,
    snapshot: Held<Snapshot>,
}

impl Call for FindCandidates {
    type Reply = Vec<String>;

    async fn run(self, cx: Context) -> Result<Vec<String>> {
        cx.run(async move { Ok(self.condition.get()?.candidates(&*self.snapshot.get()?)) }).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TestRows {
    condition: Held<Where>,
    rows: Batch,
}

impl Call for TestRows {
    type Reply = Batch;

    async fn run(self, cx: Context) -> Result<Batch> {
        let test = async move {
            let verdicts: ArrayRef = Arc::new(self.condition.get()?.evaluate(&self.rows.0)?);
            Ok(Batch(RecordBatch::try_from_iter([("verdict", verdicts)])?))
        };
        cx.run(test).await
    }
}
