//! The objects in which [loads](crate::Loads) are remembered, each as its text.

use std::collections::BTreeMap;

use apiary_bucket::Bucket;
use serde::Deserialize;
use uuid::Uuid;

use super::previous::Previous;
use super::take::DATES_WITHIN;
use crate::recovery::bulk::map_within_memory;
use crate::{LOADS, Result, TableName, Version};

type Texts = BTreeMap<String, String>;

/// What such an object says of rows.
#[derive(Deserialize)]
struct Claim {
    /// The version that has them.
    version: Version,
    /// If it has one, it is believed only as far as the ledger agrees.
    first_batch: Option<u64>,
}

/// All but the `known`.
pub(super) async fn read(bucket: &Bucket, previous: &Previous, known: &Texts) -> Result<Texts> {
    let read = async |(key, is_old): (String, bool)| {
        let text = match previous.manifest.statements.get(&key).filter(|_| is_old) {
            Some(text) => Some(text.clone()),
            None => {
                bucket.get(&key).await?.map(|it| String::from_utf8_lossy(&it.bytes).into_owned())
            }
        };
        Ok(text.map(|text| (key, text)))
    };
    let is_wanted = |key: &str| {
        key.rsplit('/').next().is_some_and(|it| apiary_bucket::is_hex(it, 64))
            && !known.contains_key(key)
    };
    let listed = bucket.list(LOADS).await?.into_iter().filter(|it| is_wanted(&it.key));
    let listed =
        listed.map(|line| (line.key, line.last_modified < previous.began_at - DATES_WITHIN));
    Ok(map_within_memory(listed, |_| 0, read).await?.into_iter().flatten().collect())
}

/// Those that were written while the `tables` were copied, unless they tell of rows which the copies lack.
/// Each table has the first version that its copy lacks.
pub(super) async fn read_late(
    bucket: &Bucket,
    previous: &Previous,
    known: &Texts,
    tables: &BTreeMap<TableName, (Uuid, Version)>,
) -> Result<Texts> {
    let is_true = |key: &str, text: &str| {
        let (_, lacked) = tables.get(&TableName::parse(key.split('/').nth(1)?).ok()?)?;
        let claim: Claim = serde_json::from_str(text).ok()?;
        Some(claim.version < *lacked || claim.first_batch.is_some())
    };
    let mut late = read(bucket, previous, known).await?;
    late.retain(|key, text| is_true(key, text) == Some(true));
    Ok(late)
}
