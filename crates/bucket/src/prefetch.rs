//! Fetching small objects that are likely to be read in a moment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use crate::{Bucket, Object};

/// What has not been read by then is dropped.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// After this many announcements in a row of which nothing was read, they are only noted, until something is.
const MOST_IN_VAIN: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct Prefetched {
    /// By the keys that were announced lately.
    announced: BTreeMap<String, Announced>,
    in_vain: u32,
}

#[derive(Debug)]
struct Announced {
    request: Option<Shared<BoxFuture<'static, Option<Object>>>>,
    ranges_read: Vec<Range<u64>>,
}

impl Announced {
    /// An object that was missing may be there by the next announcement.
    fn has_failed(&self) -> bool {
        matches!(self.request.clone().and_then(FutureExt::now_or_never), Some(None))
    }
}

impl Bucket {
    /// Starts to fetch the objects at `keys`, which never change but need not exist. Reads of their ranges
    /// are answered from that for a few seconds.
    pub fn prefetch(&self, mut keys: Vec<String>) {
        let mut prefetched = self.prefetched().lock();
        keys.retain(|key| prefetched.announced.get(key).is_none_or(Announced::has_failed));
        if keys.is_empty() {
            return;
        }
        for key in &keys {
            let (bucket, own_key) = (self.clone(), key.clone());
            let fetch = async move { bucket.download(&own_key, None).await.ok()? };
            let request =
                (prefetched.in_vain < MOST_IN_VAIN).then(|| self.spawn(fetch).boxed().shared());
            prefetched
                .announced
                .insert(key.clone(), Announced { request, ranges_read: Vec::new() });
        }
        prefetched.in_vain = prefetched.in_vain.saturating_add(1);
        let bucket = self.clone();
        let expire = async move {
            bucket.env().sleep(KEPT_FOR).await;
            bucket.prefetched().lock().announced.retain(|key, _| !keys.contains(key));
        };
        self.spawn(expire).detach();
    }

    /// The whole object at `key`, if it has been prefetched. It is given once for each `range`, since whoever asks
    /// again may have found it garbled.
    pub(crate) async fn prefetched_for(&self, key: &str, range: &Range<u64>) -> Option<Object> {
        let request = {
            let Prefetched { announced, in_vain } = &mut *self.prefetched().lock();
            let Announced { request, ranges_read } = announced.get_mut(key)?;
            *in_vain = 0;
            request.take_if(|_| ranges_read.contains(range));
            ranges_read.push(range.clone());
            request.clone()?
        };
        request.await
    }
}
