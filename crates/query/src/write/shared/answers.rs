//! What the subqueries and joins of a `DELETE` or an `UPDATE` have answered, for other nodes that plan it.
//!
//! Running them again would cost each node as much, and one with a `LIMIT` or a sum of floats could answer otherwise.

use std::collections::VecDeque;
use std::sync::Arc;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_table::Fingerprint;
use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Every node of every job reads them. A statement that has more stays on one node.
pub(in crate::write) const MOST_BYTES: usize = 1 << 20;

/// Those of one planning, in the order in which it needs them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::write) enum Answers {
    Noting(Vec<Vec<u8>>),
    Recalling(VecDeque<Vec<u8>>),
    /// The statement cannot be shared.
    Unwanted,
}

/// The answers of a session.
pub(in crate::write) struct Notebook(Mutex<Answers>);

impl Notebook {
    pub(in crate::write) fn give_to(state: &mut SessionState, answers: Answers) -> Arc<Notebook> {
        let notebook = Arc::new(Notebook(Mutex::new(answers)));
        state.config_mut().set_extension(Arc::clone(&notebook));
        notebook
    }

    pub(in crate::write) fn of(state: &SessionState) -> Arc<Notebook> {
        let unwanted = || Arc::new(Notebook(Mutex::new(Answers::Unwanted)));
        state.config().get_extension().unwrap_or_else(unwanted)
    }

    pub(in crate::write) fn close(&self) -> Answers {
        std::mem::replace(&mut self.0.lock(), Answers::Unwanted)
    }

    /// The next answer, unless it is to be worked out.
    pub(in crate::write) fn recall(&self) -> Result<Option<Vec<u8>>> {
        match &mut *self.0.lock() {
            Answers::Recalling(answers) => {
                answers.pop_front().map(Some).ok_or_else(planned_otherwise)
            }
            _ => Ok(None),
        }
    }

    /// `encode` gives equal bytes for equal answers, or none if they are too many.
    pub(in crate::write) fn note(&self, encode: impl FnOnce() -> Option<Vec<u8>>) {
        let all = &mut *self.0.lock();
        let Answers::Noting(answers) = all else { return };
        let room_bytes = MOST_BYTES - answers.iter().map(Vec::len).sum::<usize>();
        match encode().filter(|answer| answer.len() <= room_bytes) {
            Some(answer) => answers.push(answer),
            None => *all = Answers::Unwanted,
        }
    }

    /// What a subquery answers, in an order that is the same each time. It is `run` unless that is recalled.
    pub(in crate::write) async fn values(
        &self,
        run: impl Future<Output = Result<Vec<ScalarValue>>>,
    ) -> Result<Vec<ScalarValue>> {
        if let Some(answer) = self.recall()? {
            return decode_values(&answer);
        }
        let mut values = run.await?;
        values.sort_by_cached_key(ScalarValue::to_string);
        self.note(|| encode_values(&values).ok());
        Ok(values)
    }
}

fn encode_values(values: &[ScalarValue]) -> Result<Vec<u8>> {
    if values.is_empty() {
        return Ok(Vec::new());
    }
    let column = ScalarValue::iter_to_array(values.iter().cloned())?;
    let batch = RecordBatch::try_from_iter([("value", column)])?;
    let mut stream = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    stream.write(&batch)?;
    Ok(stream.into_inner()?)
}

fn decode_values(answer: &[u8]) -> Result<Vec<ScalarValue>> {
    if answer.is_empty() {
        return Ok(Vec::new());
    }
    let batch = StreamReader::try_new(answer, None)?.next().ok_or_else(planned_otherwise)??;
    let value = |row| Ok(ScalarValue::try_from_array(batch.column(0), row)?);
    (0..batch.num_rows()).map(value).collect()
}

pub(in crate::write) fn planned_otherwise() -> Error {
    Error::new(ErrorKind::Internal, "a statement was planned in two ways")
}

pub(in crate::write) fn fingerprint(of: &impl Serialize) -> Fingerprint {
    let hash = blake3::hash(&serde_json::to_vec(of).expect("it is plain data"));
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
