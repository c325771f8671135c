//! Passing an answer from the worker to the node, a piece at a time and only as it is read.

use std::sync::Arc;

use apiary_exec::error::{Failure, Result};
use apiary_exec::runtime::Rows;
use apiary_exec::runtime::batches::weigh;
use apiary_exec::wire::{Batch, Held};
use arrow::array::RecordBatch;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{Call, Client, Context};

/// About the most that one reply holds, unless one row is longer. Other replies wait behind it.
const PIECE_BYTES: usize = 1 << 20;
/// What a batch takes however few rows it has.
const LEAST_BATCH_BYTES: usize = 4 << 10;

/// Some rows of an answer, and what comes after them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    batches: Vec<Batch>,
    then: Then,
}

#[derive(Serialize, Deserialize)]
enum Then {
    End,
    More(Held<Rest>),
    Fails(Failure),
}

/// The rows that the node has yet to ask for.
struct Rest {
    rows: Mutex<Rows>,
    _open_answer: Arc<()>,
}

impl Piece {
    /// The start of `rows`. A short answer is whole in it.
    pub(crate) async fn first(rows: Rows, cx: &Context) -> Result<Piece> {
        let rows = rows.map_ok(|batch| stream::iter(slices(batch).map(Ok))).try_flatten();
        Piece::next(Rest { rows: Mutex::new(rows.boxed()), _open_answer: cx.open_answer() }).await
    }

    /// Waits for one batch, and adds those that are ready.
    async fn next(mut rest: Rest) -> Result<Piece> {
        let (rows, mut batches, mut bytes) = (rest.rows.get_mut(), Vec::new(), 0);
        let mut next = Some(rows.next().await);
        let then = loop {
            match next {
                None => break Then::More(Held::new(rest)),
                Some(None) => break Then::End,
                Some(Some(Err(error))) => break Then::Fails(Failure(error)),
                Some(Some(Ok(batch))) => {
                    bytes += bytes_of(&batch).max(LEAST_BATCH_BYTES);
                    batches.push(Batch(batch));
                }
            }
            let ready = || tokio::task::unconstrained(rows.next()).now_or_never();
            next = (bytes < PIECE_BYTES / 2).then(ready).flatten();
        };
        Ok(Piece { batches, then })
    }

    /// In the node: these rows and all that follow. Dropping them cancels the query.
    pub(crate) fn into_rows(mut self, client: Client) -> Rows {
        let rows = async_stream::try_stream! {
            loop {
                for Batch(batch) in self.batches {
                    yield batch;
                }
                self = match self.then {
                    Then::End => return,
                    Then::More(rest) => client.call(Next(rest)).await?,
                    Then::Fails(Failure(error)) => Err(error)?,
                };
            }
        };
        rows.fuse().boxed()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Next(Held<Rest>);

impl Call for Next {
    type Reply = Piece;

    async fn run(self, _: Context) -> Result<Piece> {
        Piece::next(self.0.take()?).await
    }
}

fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| weigh(column)).sum()
}

fn slices(batch: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    let step = rows.div_ceil(bytes_of(&batch).div_ceil(PIECE_BYTES).max(1)).max(1);
    (0..rows.max(1)).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}
