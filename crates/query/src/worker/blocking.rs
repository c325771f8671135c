//! Calls from the threads on which `table` rewrites files, which block and know only that crate's errors.

use std::sync::{Arc, mpsc};

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Class;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Client, Permit};

/// Clones share everything.
#[derive(Debug, Clone)]
pub(crate) struct BlockingCalls {
    client: Client,
    /// Without one, each call waits for its own.
    permit: Option<Permit>,
    unwanted: CancellationToken,
    /// The first failure that was not the fault of the rows, such as the worker's death.
    failure: Arc<Mutex<Option<Error>>>,
}

impl Client {
    /// Blocks this thread until `calls` have been made. `None` if the node shuts down first.
    pub(crate) fn block_on<T: Send + 'static>(
        &self,
        calls: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (finished, outcome) = mpsc::channel();
        self.worker().shared.runtime.spawn(async move { finished.send(calls.await).ok() });
        outcome.recv().ok()
    }
}

impl BlockingCalls {
    pub(crate) fn new(permit: Permit) -> BlockingCalls {
        let calls = BlockingCalls::with_a_permit_each(permit.client().clone());
        BlockingCalls { permit: Some(permit), ..calls }
    }

    /// For work that spends long between its calls.
    pub(crate) fn with_a_permit_each(client: Client) -> BlockingCalls {
        let (permit, unwanted, failure) = Default::default();
        BlockingCalls { client, permit, unwanted, failure }
    }

    /// Waits for `work`, which makes these calls. Dropping the future cancels them. If the work fails
    /// because one has, the error is the call's own, so that the engine can tell whether to try again.
    pub(crate) async fn during<T, E: Into<Error>>(
        &self,
        work: impl Future<Output = std::result::Result<T, E>>,
    ) -> Result<T> {
        let _cancel = self.unwanted.clone().drop_guard();
        work.await.map_err(|error| match error.into() {
            error if error.kind() == ErrorKind::Invalid => {
                self.failure.lock().take().unwrap_or(error)
            }
            error => error,
        })
    }

    /// Blocks this thread until `calls` have been made.
    pub(crate) fn make<T, F>(
        &self,
        calls: impl FnOnce(Permit) -> F + Send + 'static,
    ) -> apiary_table::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (client, permit) = (self.client.clone(), self.permit.clone());
        let calls = self.unwanted.clone().run_until_cancelled_owned(async move {
            match permit {
                Some(permit) => calls(permit).await,
                None => calls(client.admit(Class::Light).await?).await,
            }
        });
        let cancelled = || Err(Error::new(ErrorKind::Unavailable, "the statement has ended"));
        self.client.block_on(calls).flatten().unwrap_or_else(cancelled).map_err(|error| {
            if error.kind() != ErrorKind::Invalid {
                self.failure.lock().get_or_insert_with(|| error.clone());
            }
            apiary_table::Error::InvalidRows(error.to_string())
        })
    }
}
