//! Finding a transaction's deleted rows again, after their files have been replaced.
//!
//! Rows have no ids, but rows with equal values cannot be told apart, so a deleted row is found by its
//! values. The deleted rows are those that a file has and its copy lacks. Each is struck off against
//! one equal row of the live files, newest files first, and those files are then copied without them.
//! Rows that were written since are therefore kept, even if they match the statement's condition.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, RecordBatch};
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use twox_hash::XxHash64;

use super::Transaction;
use super::held::{Held, Replaced};
use crate::ledger::State;
use crate::rewrite::Deletion;
use crate::upsert::write::Marked;
use crate::{Bound, Contents, DataFile, Error, Result, Snapshot};

/// So many rows are sought at a time, which takes about 32 MiB. More are sought in several passes.
const MOST_SOUGHT_ROWS: u64 = 800_000;
const SOUGHT_ROW_BYTES: usize = 40;

/// Long enough that no two rows share one by chance.
type RowHash = [u64; 2];

/// The deleted rows of one pass that have not been found yet, each with its number of copies.
struct Sought {
    counts: HashMap<RowHash, u64>,
    pass: u64,
    passes: u64,
    schema: SchemaRef,
}

impl Transaction {
    /// Makes `held` replace only files that are live in `latest`.
    pub(super) async fn relocate(&self, held: &mut Held, latest: &Arc<State>) -> Result<()> {
        let is_live = |path: &String| latest.files.contains_key(path.as_str());
        let lost = held.replaced.iter().filter(|(path, _)| !is_live(path));
        let lost = Vec::from_iter(lost.map(|(_, it)| it.clone()));
        if lost.is_empty() {
            return Ok(());
        }
        for it in &lost {
            held.replaced.remove(&it.original.add.path);
        }
        let view = held.applied_to(latest)?;
        let deletion = Deletion::new(&self.0.tables, &held.name, usize::MAX).await?;
        let mut files = Vec::new();
        for (key, mut marks) in self.find(&lost, held, &view, latest, &deletion).await? {
            let file = view.file(&key).expect("only files of the view are searched").clone();
            files.push((file, Marked::condition(marks.finish())));
        }
        for (file, copy) in deletion.copies(view.definition(), files).await? {
            let copy = copy.and_then(|copy| self.own(held, copy));
            held.replace(&file, copy)?;
        }
        Ok(())
    }

    /// For each file of `view` that has rows that were deleted from the `lost` files, which rows.
    async fn find(
        &self,
        lost: &[Replaced],
        held: &Held,
        view: &Snapshot,
        latest: &State,
        deletion: &Deletion,
    ) -> Result<BTreeMap<String, BooleanBufferBuilder>> {
        let (tables, schema) = (&self.0.tables, view.definition().stored_schema());
        let (bucket, env) = (tables.member().bucket(), tables.member().bucket().env());
        let (mut pairs, mut rows) = (Vec::new(), 0);
        for Replaced { original, copy } in lost {
            let copy = copy.clone().map(|it| DataFile::new(&held.name, it)).transpose()?;
            rows += original.rows - copy.as_ref().map_or(0, |it| it.rows);
            pairs.push((original.clone(), copy.map(Arc::new)));
        }
        let mut candidates = Vec::from_iter(view.files().filter(|file| {
            latest.files.contains_key(file.add.path.as_str())
                && lost
                    .iter()
                    .any(|it| may_share_rows(&it.original, file, &view.definition().schema))
        }));
        // A file's name begins with the version at which it was written.
        candidates.reverse();

        let fetch_pinned = async |file: Arc<DataFile>| {
            let contents = Contents::fetch(bucket, file).await?;
            contents.ok_or_else(|| Error::Condemned(held.name.clone()))
        };
        let _claim = tables.memory().claim(rows.min(MOST_SOUGHT_ROWS) as usize * SOUGHT_ROW_BYTES);
        let (passes, mut found) = (rows.div_ceil(MOST_SOUGHT_ROWS), BTreeMap::new());
        for pass in 0..passes {
            let mut sought =
                Sought { counts: HashMap::new(), pass, passes, schema: schema.clone() };
            for (original, copy) in pairs.clone() {
                let original = fetch_pinned(original).await?;
                let copy = match copy {
                    Some(copy) => Some(fetch_pinned(copy).await?),
                    None => None,
                };
                sought = env.compute_meekly(move || sought.with_deleted(original, copy)).await?;
            }
            for &file in &candidates {
                if sought.counts.is_empty() {
                    break;
                }
                let (contents, marks) = (deletion.fetch(file).await?, found.remove(&file.key));
                let (rest, marks) = env.compute_meekly(|| sought.strike(contents, marks)).await?;
                found.extend(marks.map(|marks| (file.key.clone(), marks)));
                sought = rest;
            }
            if !sought.counts.is_empty() {
                return Err(Error::RowsChanged(held.name.clone()));
            }
        }
        Ok(found)
    }
}

impl Sought {
    /// Adds the rows that `original` has and `copy` lacks. The two have their rows in the same order.
    fn with_deleted(mut self, original: Contents, copy: Option<Contents>) -> Result<Sought> {
        let copy = copy.map(|copy| hashes(copy, &self.schema)).transpose()?;
        let mut remaining = copy.into_iter().flatten();
        let mut next_remaining = remaining.next().transpose()?;
        for hash in hashes(original, &self.schema)? {
            let hash = hash?;
            if next_remaining == Some(hash) {
                next_remaining = remaining.next().transpose()?;
            } else if hash[0] % self.passes == self.pass {
                *self.counts.entry(hash).or_default() += 1;
            }
        }
        match next_remaining {
            None => Ok(self),
            Some(_) => Err(Error::internal("the copy of a file has rows that the file lacks")),
        }
    }

    /// Strikes off the rows that `file` has, and adds them to its `marks` of earlier passes.
    fn strike(
        mut self,
        file: Contents,
        mut marks: Option<BooleanBufferBuilder>,
    ) -> Result<(Sought, Option<BooleanBufferBuilder>)> {
        let rows = file.file.rows as usize;
        let unmarked = || {
            let mut marks = BooleanBufferBuilder::new(rows);
            marks.append_n(rows, false);
            marks
        };
        for (row, hash) in hashes(file, &self.schema)?.take(rows).enumerate() {
            let hash = hash?;
            let Some(count) = self.counts.get_mut(&hash) else { continue };
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&hash);
            }
            marks.get_or_insert_with(unmarked).set_bit(row, true);
        }
        Ok((self, marks))
    }
}

/// The hash of each row of `file`, in order.
fn hashes(
    file: Contents,
    schema: &SchemaRef,
) -> Result<impl Iterator<Item = Result<RowHash>> + use<>> {
    let fields = schema.fields().iter().map(|it| SortField::new(it.data_type().clone()));
    let encoder = RowConverter::new(fields.collect()).map_err(Error::internal)?;
    let of_batch = move |batch: Result<RecordBatch>| -> Result<Vec<Result<RowHash>>> {
        let rows = encoder.convert_columns(batch?.columns()).map_err(Error::internal)?;
        Ok(rows.iter().map(|row| Ok([0, 1].map(|it| XxHash64::oneshot(it, row.data())))).collect())
    };
    let batches = file.batches(schema.clone())?;
    Ok(batches.flat_map(move |batch| of_batch(batch).unwrap_or_else(|error| vec![Err(error)])))
}

/// False if the bounds of some column of times or integers show that no row is in both files.
fn may_share_rows(one: &DataFile, other: &DataFile, schema: &SchemaRef) -> bool {
    (0..schema.fields().len()).all(|column| {
        let [one, other] = [one, other].map(|file| file.column_stats(schema, column));
        let is_below = |max: &Option<Bound>, min: &Option<Bound>| match (max, min) {
            (Some(Bound::Int(max)), Some(Bound::Int(min))) => max < min,
            _ => false,
        };
        one.null_count != Some(0)
            || !is_below(&one.max, &other.min) && !is_below(&other.max, &one.min)
    })
}
