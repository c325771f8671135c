//! Which attempt's [`Transcript`] a resent transaction is given.
//!
//! The slot of an id has that of the first attempt to reach its commit, which may never land. A later attempt that
//! was told something else stores its own transcript under its hash, and its commit records that hash as a second
//! key beside the id's. So the ledger says whose replies came true.

use apiary_bucket::checksum;

use super::statement::slot_of;
use super::{Key, KeyName, digest};
use crate::table::Table;
use crate::transaction::Transcript;
use crate::{Error, Result};

fn name_beside(statement: Key) -> KeyName {
    digest(&[b"transcript", &statement.name])
}

fn place_of(key: Key) -> String {
    slot_of(digest(&[&key.name, &key.content]))
}

impl Table {
    /// Stores `ours`, unless it is the same as the `first` transcript of `statement`. Returns the key to record.
    pub(super) async fn keep_transcript(
        &self,
        statement: Key,
        first: &Transcript,
        ours: &Transcript,
    ) -> Result<Option<Key>> {
        let json = |it| serde_json::to_vec(it).map_err(Error::internal);
        let (first, text) = (json(first)?, json(ours)?);
        if first == text {
            return Ok(None);
        }
        let key = Key { name: name_beside(statement), content: digest(&[&text]) };
        let place = place_of(key);
        self.ledger.bucket.put(&place, checksum::encode(&place, ours)).await?;
        Ok(Some(key))
    }

    /// The transcript of the attempt that has committed `statement`, given the `first`.
    pub(crate) async fn committed_transcript(
        &self,
        statement: Key,
        first: Transcript,
    ) -> Result<Transcript> {
        let used = self.use_of(Key { name: name_beside(statement), ..statement }).await?;
        let Some(place) = used.map(|it| place_of(it.key)) else { return Ok(first) };
        match self.ledger.bucket.get(&place).await? {
            Some(object) => Ok(checksum::decode(&place, &object.bytes)?),
            // A backup finds it only by a listing.
            None => Ok(first.without_replies()),
        }
    }
}
