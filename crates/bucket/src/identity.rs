//! Telling the bucket that a node joined from an empty or a different one in its place.
//!
//! A store whose disk is not mounted, or an endpoint that now leads elsewhere, says "no such key" in
//! good faith. So a node remembers one object that its bucket always has. Whoever finds something
//! gone that should be there looks for that object too. If it is there, the loss is damage. If not,
//! the bucket is away, and every later request through this handle fails. They go on failing when the
//! bucket is back, because by then the node may have learnt things from the wrong one. It must start
//! again.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Chain, Error, Result, Slot, Watched, checksum};

/// How often a bucket that is away is looked for.
const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Identity {
    key: String,
    /// If this is there, `key` was lost by itself.
    companion: String,
    bucket_id: Option<String>,
    /// Why the bucket is taken to be away, once it is.
    away: Watched<Option<Error>>,
}

/// The object by which a bucket is recognised.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Landmark {
    key: String,
    companion: String,
    bucket_id: Option<String>,
}

/// The id in the identifying object. Older buckets have none, and a damaged one says nothing.
fn bucket_id(key: &str, object: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Identified {
        bucket_id: Option<String>,
    }
    checksum::decode::<Identified>(key, object).ok()?.bucket_id
}

impl<T: Serialize + DeserializeOwned> Chain<T> {
    /// From now on, recognises the bucket by this chain, which is never deleted, and by the
    /// `bucket_id` in its first entry. Only the first call that finds that entry counts.
    pub async fn identify_bucket(&self) -> Result<()> {
        let (key, companion) = (self.key(Slot::FIRST), self.hint_key());
        if let Some(object) = self.bucket.get(&key).await? {
            let bucket_id = bucket_id(&key, &object.bytes);
            self.bucket.identify_by(Landmark { key, companion, bucket_id });
        }
        Ok(())
    }
}

impl Bucket {
    pub(crate) fn identify_by(&self, Landmark { key, companion, bucket_id }: Landmark) {
        self.identity().get_or_init(|| Identity {
            key,
            companion,
            bucket_id,
            away: Watched::default(),
        });
    }

    pub(crate) fn landmark(&self) -> Option<Landmark> {
        let Identity { key, companion, bucket_id, .. } = self.identity().get()?;
        Some(Landmark {
            key: key.clone(),
            companion: companion.clone(),
            bucket_id: bucket_id.clone(),
        })
    }

    /// Whether the bucket has been [identified](Chain::identify_bucket).
    pub fn is_identified(&self) -> bool {
        self.identity().get().is_some()
    }

    /// The id of the bucket that was [identified](Chain::identify_bucket), if it has one.
    pub fn id(&self) -> Option<String> {
        self.identity().get()?.bucket_id.clone()
    }

    /// Fails unless this is still the bucket that was identified. For whoever is about to believe
    /// that something never existed.
    pub async fn check_identity(&self) -> Result<()> {
        let Some(identity) = self.identity().get() else { return Ok(()) };
        match self.look_for(identity).await? {
            Sighting::Ours => Ok(()),
            // That one object may be all that is lost.
            Sighting::Nothing => Err(identity.error("is missing")),
            Sighting::Another => Err(identity.give_up("is that of another bucket")),
        }
    }

    /// The same, for whoever has found an object gone that was there. That makes two losses if it
    /// fails, which is enough to take the bucket to be away.
    pub async fn check_identity_after_loss(&self) -> Result<()> {
        let Some(identity) = self.identity().get() else { return Ok(()) };
        match self.look_for(identity).await? {
            Sighting::Ours => Ok(()),
            Sighting::Nothing => Err(identity.give_up("is missing")),
            Sighting::Another => Err(identity.give_up("is that of another bucket")),
        }
    }

    /// Resolves once the bucket has been away and is back. Until it is away this makes no request.
    pub async fn until_away_and_back(&self) {
        let Some(identity) = self.identity().get() else { return std::future::pending().await };
        identity.away.until(Clone::clone).await;
        while !matches!(self.look_for(identity).await, Ok(Sighting::Ours)) {
            self.env().sleep(self.env().jitter(LOOK_EVERY)).await;
        }
    }

    pub(crate) fn unless_away(&self) -> Result<()> {
        let away = self.identity().get().and_then(|identity| identity.away.read(Clone::clone));
        away.map_or(Ok(()), Err)
    }

    async fn look_for(&self, identity: &Identity) -> Result<Sighting> {
        let Identity { key, companion, bucket_id: ours, .. } = identity;
        Ok(match self.download(key, None).await?.map(|object| bucket_id(key, &object.bytes)) {
            None if self.download(companion, None).await?.is_none() => Sighting::Nothing,
            Some(Some(theirs)) if Some(&theirs) != ours.as_ref() => Sighting::Another,
            _ => Sighting::Ours,
        })
    }
}

enum Sighting {
    Ours,
    Nothing,
    Another,
}

impl Identity {
    fn error(&self, sign: &str) -> Error {
        Error::Unavailable(format!(
            "the bucket has been emptied or replaced since this node started ({} {sign}); \
             bring it back, or restart the node to use what is there now",
            self.key
        ))
    }

    fn give_up(&self, sign: &str) -> Error {
        self.away.change(|away| away.get_or_insert_with(|| self.error(sign)).clone())
    }
}
