//! Finding a transaction's deleted rows again, after their files have been replaced.
//!
//! The deleted rows are those that a file has and its copy lacks. The ledger says which files have
//! [inherited](super::descent) them. Rows have no ids, so within those files each is struck off against one
//! equal row, and the files are then copied without them. It does not matter which of two equal rows that is,
//! as long as both are there. So the transaction fails if another writer has taken any equal row on the way.
//!
//! Many rows are sought a part at a time, in their stored order. Neighbours are usually close in time, so
//! each part is compared with few of the live rows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::{AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int64Type};
use arrow::row::{RowConverter, SortField};
use twox_hash::XxHash64;

use super::Transaction;
use super::descent::{Cut, Descent};
use super::held::{Held, Replaced};
use crate::ledger::State;
use crate::rewrite::Deletion;
use crate::upsert::write::Marked;
use crate::{Bound, Contents, DataFile, Definition, Error, Result, TableName};

/// About so many different rows are sought at a time, which takes 25 MiB.
const MOST_SOUGHT_ROWS: usize = 800_000;
const SOUGHT_BYTES: usize = 25 << 20;
const ANY_TIME: Times = i64::MIN..=i64::MAX;

/// Long enough that no two rows share one by chance.
type RowHash = [u64; 2];
/// A range of the values of [`time_column`]. NULL counts as any of them.
type Times = RangeInclusive<i64>;
/// For each batch of a file, the rows that were deleted from it and the times of the batch.
type Deleted = Box<dyn Iterator<Item = Result<(Vec<RowHash>, Times)>> + Send>;

/// Deleted rows that have not been found yet.
#[derive(Default)]
struct Sought {
    /// How many copies of each.
    counts: foldhash::HashMap<RowHash, u64>,
    times: Option<Times>,
}

struct Search<'a> {
    name: &'a TableName,
    bucket: &'a Bucket,
    deletion: &'a Deletion,
    table: &'a Arc<Definition>,
    /// The live files that have inherited the rows.
    files: Vec<Arc<DataFile>>,
    /// Where other writers have taken rows from the files in between.
    cuts: Vec<Cut>,
    /// By key, the rows of each that have been struck off.
    found: BTreeMap<String, (Arc<DataFile>, BooleanBufferBuilder)>,
    /// The next part is likely to be in the same file.
    last_read: Option<Contents>,
}

impl Transaction {
    /// Makes `held` replace only files that are live in `latest`.
    pub(super) async fn relocate(&self, held: &mut Held, latest: &State) -> Result<()> {
        let is_live = |path: &String| latest.files.contains_key(path.as_str());
        let lost = held.replaced.iter().filter(|(path, _)| !is_live(path));
        let lost = Vec::from_iter(lost.map(|(_, it)| it.clone()));
        let Some(table) = held.definition.clone().filter(|_| !lost.is_empty()) else {
            return Ok(());
        };
        let (tables, name) = (&self.0.tables, held.name.clone());
        let (bucket, env) = (tables.member().bucket(), tables.member().bucket().env());
        let deletion = Deletion::new(tables, &name, usize::MAX).await?;
        let _claim = tables.memory().claim(SOUGHT_BYTES);
        let originals = lost.iter().map(|it| it.original.clone()).collect();
        let ledger = &tables.table(&name).ledger;
        let descent = Descent::trace(ledger, originals, held.first_unseen, latest).await?;
        let (found, last_read) = Default::default();
        let mut search = Search {
            name: &name,
            bucket,
            deletion: &deletion,
            table: &table,
            files: descent.heirs(),
            cuts: descent.cuts(),
            found,
            last_read,
        };

        let (mut sought, mut deleted_count, mut found_rows) = (Sought::default(), 0, 0);
        for Replaced { original, copy } in lost {
            held.replaced.remove(original.path());
            let copy = copy.map(|copy| DataFile::new(&name, copy).map(Arc::new)).transpose()?;
            deleted_count += original.rows - copy.as_ref().map_or(0, |it| it.rows);
            let mut deleted = Some(search.rows_taken((original, copy)).await?);
            while let Some(rows) = deleted {
                (sought, deleted) = env.compute_at_low_priority(|| sought.fill(rows)).await?;
                if deleted.is_some() {
                    search.find(std::mem::take(&mut sought)).await?;
                }
            }
        }
        search.find(sought).await?;

        search.last_read = None;
        let marked =
            |(file, mut rows): (_, BooleanBufferBuilder)| (file, Marked::condition(rows.finish()));
        let files = search.found.into_values().map(marked).collect();
        for (file, copy) in deletion.copies(&table, files).await? {
            let copy = copy.and_then(|copy| self.own(held, copy));
            found_rows += held.replace(&file, copy)?;
        }
        if found_rows != deleted_count {
            return Err(Error::Internal(format!(
                "{found_rows} rows were found for {deleted_count}"
            )));
        }
        Ok(())
    }
}

impl Search<'_> {
    /// The rows that a file has and its copy lacks. The transaction's pin keeps both.
    async fn rows_taken(&self, (original, copy): Cut) -> Result<Deleted> {
        let fetch = async |file| {
            let contents = Contents::fetch(self.bucket, file).await?;
            contents.ok_or_else(|| Error::Condemned(self.name.clone()))
        };
        let copy = match copy {
            Some(copy) => Some(fetch(copy).await?),
            None => None,
        };
        deleted_rows(fetch(original).await?, copy, self.table)
    }

    /// Fails with [`Error::RowsChanged`] if another writer has taken a row that equals one of `sought`.
    async fn check_untouched(&mut self, mut sought: Sought) -> Result<Sought> {
        for cut in &self.cuts {
            if !sought.may_be_in(&times_of_file(&cut.0, self.table)) {
                continue;
            }
            self.last_read = None;
            let (taken, name) = (self.rows_taken(cut.clone()).await?, self.name.clone());
            let compare = move || {
                for rows in taken {
                    if rows?.0.iter().any(|row| sought.counts.contains_key(row)) {
                        return Err(Error::RowsChanged(name));
                    }
                }
                Ok(sought)
            };
            sought = self.bucket.env().compute_at_low_priority(compare).await?;
        }
        Ok(sought)
    }

    /// Fails with [`Error::RowsChanged`] unless all of `sought` are found, and nobody else has changed them.
    async fn find(&mut self, sought: Sought) -> Result<()> {
        let mut sought = self.check_untouched(sought).await?;
        let is_near = |file: &&Arc<DataFile>| sought.may_be_in(&times_of_file(file, self.table));
        let mut near = Vec::from_iter(self.files.iter().filter(is_near).cloned());
        near.sort_by_key(|file| self.last_read.as_ref().is_none_or(|it| it.file.key != file.key));
        for file in near {
            if sought.counts.is_empty() {
                break;
            }
            let contents = match self.last_read.take().filter(|it| it.file.key == file.key) {
                Some(contents) => contents,
                None => self.deletion.fetch(&file).await?,
            };
            self.last_read = Some(contents.clone());
            let (marks, table) = (self.found.remove(&file.key).map(|it| it.1), self.table.clone());
            let strike = move || sought.strike(contents, &table, marks);
            let (rest, marks) = self.bucket.env().compute_at_low_priority(strike).await?;
            self.found.extend(marks.map(|marks| (file.key.clone(), (file, marks))));
            sought = rest;
        }
        match sought.counts.is_empty() {
            true => Ok(()),
            false => Err(Error::RowsChanged(self.name.clone())),
        }
    }
}

impl Sought {
    /// Takes from `deleted` until it is full, and then returns the rest.
    fn fill(mut self, mut deleted: Deleted) -> Result<(Sought, Option<Deleted>)> {
        while self.counts.len() < MOST_SOUGHT_ROWS {
            let Some((rows, times)) = deleted.next().transpose()? else { return Ok((self, None)) };
            if !rows.is_empty() {
                let earlier = self.times.take().unwrap_or(times.clone());
                self.times =
                    Some(*earlier.start().min(times.start())..=*earlier.end().max(times.end()));
            }
            rows.into_iter().for_each(|row| *self.counts.entry(row).or_default() += 1);
        }
        Ok((self, Some(deleted)))
    }

    fn may_be_in(&self, times: &Times) -> bool {
        self.times.as_ref().is_some_and(|it| it.start() <= times.end() && times.start() <= it.end())
    }

    /// Strikes off the rows that `file` has, and adds them to its `marks`. No row is marked twice.
    fn strike(
        mut self,
        file: Contents,
        table: &Definition,
        mut marks: Option<BooleanBufferBuilder>,
    ) -> Result<(Sought, Option<BooleanBufferBuilder>)> {
        let (rows, mut first) = (file.file.rows as usize, 0);
        let unmarked = || {
            let mut marks = BooleanBufferBuilder::new(rows);
            marks.append_n(rows, false);
            marks
        };
        for batch in file.batches(table.stored_schema().clone())? {
            let batch = batch?;
            let positions = first..rows.min(first + batch.num_rows());
            first = positions.end;
            if self.counts.is_empty() {
                break;
            } else if !self.may_be_in(&times_of_rows(&batch, table)) {
                continue;
            }
            for (row, hash) in positions.zip(hashes(&batch)?) {
                let is_free = marks.as_ref().is_none_or(|marks| !marks.get_bit(row));
                let Some(count) = self.counts.get_mut(&hash).filter(|_| is_free) else { continue };
                *count -= 1;
                if *count == 0 {
                    self.counts.remove(&hash);
                }
                marks.get_or_insert_with(unmarked).set_bit(row, true);
            }
        }
        Ok((self, marks))
    }
}

/// The rows that `original` has and `copy` lacks. The two have their rows in the same order.
fn deleted_rows(
    original: Contents,
    copy: Option<Contents>,
    table: &Arc<Definition>,
) -> Result<Deleted> {
    let (table, schema) = (table.clone(), table.stored_schema());
    let mut copy = copy.map(|it| it.batches(schema.clone())).transpose()?.into_iter().flatten();
    let mut remaining = Vec::new().into_iter().peekable();
    let of_batch = move |batch: Result<RecordBatch>| {
        let (batch, mut deleted) = (batch?, Vec::new());
        for hash in hashes(&batch)? {
            if remaining.peek().is_none()
                && let Some(rows) = copy.next()
            {
                remaining = hashes(&rows?)?.into_iter().peekable();
            }
            if remaining.next_if_eq(&hash).is_none() {
                deleted.push(hash);
            }
        }
        Ok((deleted, times_of_rows(&batch, &table)))
    };
    Ok(Box::new(original.batches(schema.clone())?.map(of_batch)))
}

fn hashes(rows: &RecordBatch) -> Result<Vec<RowHash>> {
    let fields = rows.columns().iter().map(|it| SortField::new(it.data_type().clone()));
    let encoder = RowConverter::new(fields.collect()).map_err(Error::internal)?;
    let rows = encoder.convert_columns(rows.columns()).map_err(Error::internal)?;
    Ok(rows.iter().map(|row| [0, 1].map(|seed| XxHash64::oneshot(seed, row.data()))).collect())
}

/// The position of the time column, or else of the first that may serve as one.
fn time_column(table: &Definition) -> Option<usize> {
    let fields = table.schema.fields();
    let declared = table.options.time_column.as_ref().and_then(|name| Some(fields.find(name)?.0));
    let first = |is_fit: fn(&DataType) -> bool| fields.iter().position(|it| is_fit(it.data_type()));
    declared.or_else(|| first(DataType::is_temporal)).or_else(|| first(DataType::is_integer))
}

fn times_of_file(file: &DataFile, table: &Definition) -> Times {
    let stats = time_column(table).map(|column| file.column_stats(&table.schema, column));
    match stats.map(|it| (&it.min, &it.max, it.null_count)) {
        Some((Some(Bound::Int(first)), Some(Bound::Int(last)), Some(0))) => *first..=*last,
        _ => ANY_TIME,
    }
}

fn times_of_rows(rows: &RecordBatch, table: &Definition) -> Times {
    let range = || {
        let column = Some(rows.column(time_column(table)?)).filter(|it| it.null_count() == 0)?;
        let values = cast(column, &DataType::Int64).ok()?;
        let values = values.as_primitive::<Int64Type>();
        Some(min(values)?..=max(values)?)
    };
    range().unwrap_or(ANY_TIME)
}
