//! What backups, checks and repairs have in common: reading very many objects, some of them damaged.

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::{Error, Result};

const CONCURRENT_OBJECTS: usize = 32;
/// The objects that are in memory at one time, unless a single one is larger.
const MEMORY_BYTES: u32 = 128 << 20;

/// Does `work` on each of `items`, as many at a time as fit in memory, and keeps their order.
pub(crate) async fn map_within_memory<I, T>(
    items: impl IntoIterator<Item = I>,
    size_bytes: impl Fn(&I) -> u64,
    work: impl AsyncFn(I) -> Result<T>,
) -> Result<Vec<T>> {
    let memory = Semaphore::new(MEMORY_BYTES as usize);
    let (memory, work, size_bytes) = (&memory, &work, &size_bytes);
    let one = |(index, item)| async move {
        let _memory = memory.acquire_many(size_bytes(&item).min(MEMORY_BYTES.into()) as u32).await;
        Ok::<_, Error>((index, work(item).await?))
    };
    let all = stream::iter(items).enumerate().map(one).buffer_unordered(CONCURRENT_OBJECTS);
    let mut done: Vec<_> = all.try_collect().await?;
    done.sort_by_key(|(index, _)| *index);
    Ok(done.into_iter().map(|(_, outcome)| outcome).collect())
}

/// Tells damage, which a caller may be able to work around, from a failure of the store.
pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_damage() => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Makes `read` a second time if it finds damage, since a reply may have been garbled on its way. This is
/// for binary objects. The bucket does it by itself for those that begin with a checksum.
pub(crate) async fn again_if_damaged<T, F: Future<Output = Result<T>>>(
    read: impl Fn() -> F,
) -> Result<T> {
    match unless_damaged(read().await)? {
        Some(value) => Ok(value),
        None => read().await,
    }
}
