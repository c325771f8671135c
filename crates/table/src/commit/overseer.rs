//! Letting a statement be stopped with the certainty that it has applied nothing.

use std::sync::Arc;

use crate::DataFile;

tokio::task_local! {
    static OVERSEER: Arc<dyn Overseer>;
}

/// Whoever may stop a statement, by dropping it while none of its commit requests can be applied.
pub trait Overseer: Send + Sync {
    /// The name of the token that sent the statement.
    fn token(&self) -> Option<String>;

    /// Whether a commit request may be sent. If so, it counts from now on as one that can be applied.
    fn allows_commit(&self) -> bool;

    /// One of those is known not to be applied.
    fn note_turned_down(&self);

    /// The statement is about to read files of so many `bytes` here, to rewrite them.
    fn note_to_rewrite(&self, bytes: u64);

    /// It has read one.
    fn note_read(&self, bytes: u64);
}

/// Runs `statement`, which asks the `overseer` before each commit request.
pub async fn overseen<F: Future>(overseer: Arc<dyn Overseer>, statement: F) -> F::Output {
    OVERSEER.scope(overseer, statement).await
}

/// Never returns if the statement is to be stopped.
pub(crate) async fn leave_to_commit() {
    if OVERSEER.try_with(|it| it.allows_commit()) == Ok(false) {
        std::future::pending().await
    }
}

/// The name of the token that sent this task's statement.
pub(crate) fn token() -> Option<String> {
    OVERSEER.try_with(|it| it.token()).ok()?
}

/// Tells the overseer that the statement is about to read these `files`.
pub(crate) fn expect_to_read<'a>(files: impl IntoIterator<Item = &'a Arc<DataFile>>) {
    tell(|it| it.note_to_rewrite(files.into_iter().map(|file| file.size_bytes).sum()));
}

/// Tells the overseer of this task's statement something, if it has one.
pub(crate) fn tell(news: impl FnOnce(&dyn Overseer)) {
    OVERSEER.try_with(|it| news(&**it)).ok();
}
