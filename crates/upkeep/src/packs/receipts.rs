//! Receipts for work on packs that is finished and not yet listed, so that no restart or cancelled job loses it.
//!
//! Whoever has made a pack for a [backlog](super::backlog), or a piece of one, leaves its description at a key that names both the
//! task and the stem. A later backlog with the same task takes that. The sweep spares the parts meanwhile, and need not read it.

use std::collections::BTreeMap;

use apiary_bucket::{Bucket, Result, is_hex, name_in};
use apiary_table::TableName;

use super::stored::frame;
use super::{Manifest, Pack, folder};

/// A receipt that nobody has taken is deleted after so many graces, and its parts with it.
pub(super) const GRACES_KEPT: u32 = 12;

fn folder_of_receipts(table: &TableName) -> String {
    format!("{}/made", folder(table))
}

/// The task of the receipt at `key`, and the stem of what it made. `None` if that is no receipt's key.
pub(super) fn task_and_stem<'a>(table: &TableName, key: &'a str) -> Option<(&'a str, String)> {
    let (task, name) = name_in(&folder_of_receipts(table), key)?.split_once('.')?;
    (is_hex(task, 32) && is_hex(name, 32)).then(|| (task, format!("{}/{name}", folder(table))))
}

/// Leaves a receipt for the `pack` that `task` has made, and returns its key.
pub(super) async fn leave<M: Manifest>(
    bucket: &Bucket,
    (table, task): (&TableName, &str),
    pack: &Pack<M>,
) -> Result<String> {
    let key = format!("{}/{task}.{}", folder_of_receipts(table), pack.name());
    bucket.put(&key, frame(&pack.with_members(Vec::new())).into()).await?;
    Ok(key)
}

/// The keys of the receipts of `table`, by task.
pub(super) async fn list(
    bucket: &Bucket,
    table: &TableName,
) -> Result<BTreeMap<String, Vec<String>>> {
    let mut by_task = BTreeMap::<_, Vec<_>>::new();
    for listed in bucket.list(&folder_of_receipts(table)).await? {
        if let Some((task, _)) = task_and_stem(table, &listed.key) {
            by_task.entry(task.to_owned()).or_default().push(listed.key);
        }
    }
    Ok(by_task)
}
