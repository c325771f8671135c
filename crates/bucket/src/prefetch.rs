//! Fetching small objects that are likely to be read in a moment.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Bucket, Object, Result, Task};

/// What has not been read by then is dropped.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// After this many announcements in a row of which nothing was read, they are only noted, until something is.
const MOST_IN_VAIN: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct Prefetched {
    /// The keys that were announced lately, each with its request if there is one that nobody has taken.
    announced: BTreeMap<String, Option<Task<Result<Option<Object>>>>>,
    in_vain: u32,
}

impl Bucket {
    /// Starts to fetch the objects at `keys`, which never change but need not exist. The next read of a range of
    /// each is answered from that.
    pub fn prefetch(&self, mut keys: Vec<String>) {
        let mut prefetched = self.prefetched().lock();
        keys.retain(|key| !prefetched.announced.contains_key(key));
        if keys.is_empty() {
            return;
        }
        for key in &keys {
            let (bucket, own_key) = (self.clone(), key.clone());
            let fetch = async move {
                let object = bucket.download(&own_key, None).await;
                if !matches!(object, Ok(Some(_))) {
                    // It may be there by the next announcement.
                    let own = bucket.prefetched().lock().announced.remove(&own_key);
                    own.into_iter().flatten().for_each(Task::detach);
                }
                object
            };
            let request = (prefetched.in_vain < MOST_IN_VAIN).then(|| self.spawn(fetch));
            prefetched.announced.insert(key.clone(), request);
        }
        prefetched.in_vain = prefetched.in_vain.saturating_add(1);
        let bucket = self.clone();
        let expire = async move {
            bucket.env().sleep(KEPT_FOR).await;
            bucket.prefetched().lock().announced.retain(|key, _| !keys.contains(key));
        };
        self.spawn(expire).detach();
    }

    /// The whole object at `key`, if it has been prefetched. It is given once, since whoever asks again may
    /// have found it garbled.
    pub(crate) async fn take_prefetched(&self, key: &str) -> Option<Object> {
        let request = {
            let mut prefetched = self.prefetched().lock();
            let request = prefetched.announced.get_mut(key)?.take();
            prefetched.in_vain = 0;
            request?
        };
        request.await.ok()?
    }
}
