//! The committer's part in a [change of columns](crate::Tables::change_columns).
//!
//! The request for one has a converted copy of every file that its node knew of. Others have been committed
//! since. The committer converts those, in the state on which it builds the next version, and offers the
//! [draft](super::draft) the request with their copies added. The draft judges that like any other.
//!
//! If the files are too many, or anything goes wrong here, the request is turned down, and its node goes on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use super::commit_request::{CommitRequest, Operation, Request};
use super::draft::QueuedRequest;
use super::transact::{Redefinition, Transact};
use super::writer::Context;
use crate::definition::Conversion;
use crate::delta::actions::Add;
use crate::ledger::State;
use crate::name::Origin;
use crate::{Contents, DataFile, Error, Result};

/// All writers wait meanwhile, so the work is kept short.
const MOST_FILES: usize = 32;
const MOST_BYTES: u64 = 2 << 20;
const LONGEST: Duration = Duration::from_secs(3);
const LONGEST_IN_ROUND_TRIPS: u32 = 20;
const CONCURRENT_FILES: usize = 16;

/// Brings the first change of columns that is `waiting` up to `state`, and moves it as far forward as it may go.
pub(super) async fn complete(
    context: &Context,
    state: &State,
    waiting: &mut VecDeque<QueuedRequest>,
) {
    let Some((place, (conversion, copies))) =
        waiting.iter().enumerate().find_map(|(place, it)| Some((place, change_in(it, state)?)))
    else {
        return;
    };
    let (bucket, conversion) = (&context.ledger.bucket, Arc::new(conversion));
    let limit = LONGEST + bucket.round_trip() * LONGEST_IN_ROUND_TRIPS;
    let copies = Box::pin(copies_of_all(context, state, &conversion, copies));
    let Some(Ok(copies)) = bucket.env().timeout(limit, copies).await else { return };

    let mut found = waiting.remove(place).expect("it was found there");
    if let CommitRequest::Requests { requests, .. } = Arc::make_mut(&mut found.commit_request) {
        let (originals, copies) = copies.into_iter().unzip();
        let change = Transact::changing_columns(&conversion, originals, copies);
        requests[0].operation = Operation::Transact(change);
    }
    let earlier_of_its_node = waiting.iter().take(place).rposition(|it| it.node == found.node);
    waiting.insert(earlier_of_its_node.map_or(0, |earlier| earlier + 1), found);
}

/// By the path of the original.
type Copies = BTreeMap<String, Add>;

fn change_in(found: &QueuedRequest, state: &State) -> Option<(Conversion, Copies)> {
    let [Request { operation: Operation::Transact(change), .. }] = found.commit_request.requests()
    else {
        return None;
    };
    let Redefinition::ChangeColumns { before, after, originals } = &change.redefinition else {
        return None;
    };
    (state.definition.as_ref() == Some(before)).then(|| {
        let copies = originals.iter().cloned().zip(change.add.iter().cloned());
        (Conversion::new(before.clone(), after.clone()), copies.collect())
    })
}

/// Those of `copies` that are left out, or that no version comes to add, are collected as orphans.
async fn copies_of_all(
    Context { ledger, lease, common, .. }: &Context,
    state: &State,
    conversion: &Arc<Conversion>,
    mut copies: Copies,
) -> Result<Copies> {
    let gives_up = || Error::Conflicted(ledger.table.clone());
    copies.retain(|path, _| state.files.contains_key(path.as_str()));
    let new = state.files.values().filter(|file| !copies.contains_key(file.path()));
    let new = Vec::from_iter(new.cloned());
    if new.len() > MOST_FILES || new.iter().map(|it| it.weight_bytes()).sum::<u64>() > MOST_BYTES {
        return Err(gives_up());
    }
    let (bucket, origin) =
        (&ledger.bucket, Origin { node: lease.node(), base_version: state.next });
    let convert = |file: Arc<DataFile>| async move {
        let contents = Contents::fetch(bucket, file.clone()).await?.ok_or_else(gives_up)?;
        let room = common.key_ranges().room_to_match(&conversion.before).await;
        let conversion = conversion.clone();
        let copy = bucket.env().compute(move || conversion.copy(contents)?.finish()).await?;
        drop(room);
        let add = copy.name(bucket, origin);
        bucket.put(&ledger.table.file_key(&add.path), copy.bytes).await?;
        Result::Ok((file.path().to_owned(), add))
    };
    let new: Vec<_> =
        stream::iter(new).map(convert).buffer_unordered(CONCURRENT_FILES).try_collect().await?;
    copies.extend(new);
    Ok(copies)
}
