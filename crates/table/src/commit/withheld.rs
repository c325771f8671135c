//! Keeping a statement from committing while no client waits for it.

use std::sync::Arc;

use apiary_bucket::Watched;

tokio::task_local! {
    static IS_WITHHELD: Arc<Watched<bool>>;
}

/// Runs `statement`, which sends no commit request while it `is_withheld`. All its other work goes on.
pub async fn withholding<F: Future>(is_withheld: Arc<Watched<bool>>, statement: F) -> F::Output {
    IS_WITHHELD.scope(is_withheld, statement).await
}

pub(crate) async fn until_released() {
    if let Ok(is_withheld) = IS_WITHHELD.try_with(Arc::clone) {
        is_withheld.until(|&is_withheld| (!is_withheld).then_some(())).await;
    }
}
