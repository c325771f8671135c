//! Which files of a scan are read from their copies.
//!
//! A copy and its file are cut into different [pieces](crate::scan::Piece), so every task of a job must choose
//! alike. The choice therefore depends only on the ledger and the query, and not on what a node has cached.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_table::series_copy::{SeriesCopy, series_hashes};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};

use crate::scan::hands::Hands;
use crate::scan::{ScanExec, ScanFile, Selection, Share, Stretches, series_order, skipping};

/// A row takes about this many times as many bytes in Parquet.
const SAVING: f64 = 2.5;
/// A link that a whole site shares is about this many times slower than a card.
pub const SLOWNESS_WITHOUT_A_DISK: u8 = 16;
/// A few tasks fetch this many rows of Parquet sooner than all the holders of their tiles could be asked.
const MOST_FETCHED_ROWS: u64 = 8_000_000;
/// With no more values of the first series column than this, Parquet has their rows in a few pages of each slice.
const FEW_VALUES: usize = 8;
/// With slices this short, that holds for only one value. The copy has those of two in half the requests, and fewer bytes.
const SHORT_SLICE_MICROS: i64 = 60_000_000;
/// So large a share of the values of the first series column fills whole pages of Parquet, which then skips as much as a copy.
const LEAST_SKIPPED_ALIKE: f64 = 1.0 / 8.0;

/// Opening a file costs about as much more than opening its copy as reading so many rows does.
const ROWS_OF_A_TAIL: u64 = 32 << 10;

/// For each series column that a filter confines to a list of values, their hashes in order.
#[derive(Default)]
pub(in crate::scan) struct NamedSeries(BTreeMap<String, Vec<u32>>);

/// A series column whose values a filter gives times of their own, and the hashes of those in order, with their times.
pub(in crate::scan) struct TimedSeries(String, Vec<(u32, Stretches)>);

impl TimedSeries {
    pub(in crate::scan) fn of(selection: &Selection) -> Option<TimedSeries> {
        let table = selection.snapshot.as_ref()?.definition();
        let (test, column) = skipping::times_by_series(table, selection.filter.as_ref())?;
        let data_type = selection.table_schema.field_with_name(column).ok()?.data_type();
        let keys = test.keys().filter(|it| it.data_type() == data_type)?;
        let mut all =
            Vec::from_iter(series_hashes(&keys).into_iter().zip(test.times_of_keys().cloned()));
        all.sort_by_key(|(hash, _)| *hash);
        Some(TimedSeries(column.to_owned(), all))
    }

    pub(super) fn is_of(&self, copy: &SeriesCopy) -> bool {
        self.0 == copy.column
    }

    /// Those hashes that are wanted of `file`, if its `copy` is in order of them.
    pub(super) fn hashes(&self, file: &ScanFile, copy: &SeriesCopy) -> Option<Vec<u32>> {
        let span = file.entry.span().filter(|_| self.is_of(copy))?;
        Some(self.1.iter().filter(|(_, times)| times.touches(&span)).map(|it| it.0).collect())
    }
}

impl NamedSeries {
    pub(in crate::scan) fn of(selection: &Selection) -> NamedSeries {
        let Some(snapshot) = &selection.snapshot else { return NamedSeries::default() };
        let lists = selection.predicate.iter().flat_map(LiteralGuarantee::analyze);
        let lists = lists.filter(|list| list.guarantee == Guarantee::In).filter_map(|list| {
            snapshot.definition().options.series.contains(&list.column.name).then_some(())?;
            let values = ScalarValue::iter_to_array(list.literals).ok()?;
            let column = selection.table_schema.field_with_name(&list.column.name).ok()?;
            (values.data_type() == column.data_type()).then_some(())?;
            let mut hashes = series_hashes(&values);
            hashes.sort_unstable();
            Some((list.column.name, hashes))
        });
        NamedSeries(lists.collect())
    }

    pub(in crate::scan) fn hashes(&self, column: &str) -> Option<&[u32]> {
        self.0.get(column).map(Vec::as_slice)
    }

    /// About how much of `copy` has the values that are named.
    pub(in crate::scan) fn fraction_of(&self, copy: &SeriesCopy) -> f64 {
        let fraction = |hashes: &[u32]| hashes.len() as f64 / f64::from(copy.values);
        self.hashes(&copy.column).map_or(1.0, fraction).min(1.0)
    }
}

impl Selection {
    /// The share of the values of `column` that it is kept to.
    pub(in crate::scan) fn share_of(&self, column: &str) -> Share {
        let shares = self.shares.iter().filter(|(field, _)| field.name() == column);
        shares.fold(Share::ALL, |all, (_, share)| all.shared_with(*share))
    }

    /// Whether `copy` has every column of its file that is needed.
    pub(super) fn can_read(&self, copy: &SeriesCopy) -> bool {
        let fields = self.output_schema.fields().iter().chain(self.shares.iter().map(|it| &it.0));
        fields.into_iter().all(|field| !copy.left_out.contains(field.name()))
    }

    /// About how many rows are read of the copy of `file`, if that is in order of [`TimedSeries`].
    pub(in crate::scan) fn timed_rows_of_copy(&self, file: &ScanFile) -> Option<u64> {
        let table = self.snapshot.as_ref()?.definition();
        let (test, column) = skipping::times_by_series(table, self.filter.as_ref())?;
        file.entry.rows_of_copy(file.rows, column, test.times_of_keys_in(file.entry.span()))
    }

    /// For each of `files`, whether its copy is the cheaper to read.
    fn prefers_copies(&self, files: &[ScanFile]) -> Vec<bool> {
        let mut choices = vec![false; files.len()];
        let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.may_read_copies) else {
            return choices;
        };
        let copied = files.iter().enumerate().filter_map(|(number, file)| {
            Some((file, (number, file.entry.copy.as_deref().filter(|copy| self.can_read(copy))?)))
        });
        let (copied, copies): (Vec<_>, Vec<_>) = copied.unzip();
        if copied.is_empty() {
            return choices;
        }
        let (table, named) = (snapshot.definition(), NamedSeries::of(self));
        let (filter, portions) = (self.filter.as_ref(), self.portions.as_deref());
        let in_time = skipping::rows_in_time(table, &self.table_schema, &copied, filter, portions);
        // A copy has a series for all of the file's time together, and Parquet for each slice.
        let by_series = skipping::times_by_series(table, filter);
        let in_time = Vec::from_iter(copied.iter().zip(in_time).map(|(file, rows)| {
            let most = by_series.map(|(it, _)| {
                file.entry.rows_by_series(file.rows, it.times_of_keys_in(file.entry.span()))
            });
            rows.min(most.unwrap_or(rows))
        }));
        let first_named = table.options.series.first().and_then(|it| named.hashes(it));
        let are_together =
            !self.is_for_tasks && first_named.is_some_and(|it| it.len() <= FEW_VALUES);
        let is_plain = !self.is_for_tasks && self.series_order.is_none() && self.shares.is_empty();
        let (mut wanted_rows, mut copied_rows) = (0, 0.0);
        let saving = |((number, copy), rows_in_time): (&(usize, &SeriesCopy), u64)| {
            let fraction = named.fraction_of(copy) * self.share_of(&copy.column).fraction();
            wanted_rows += rows_in_time;
            copied_rows += files[*number].rows as f64 * fraction;
            let has_short_slices =
                files[*number].entry.slice_micros.is_some_and(|it| it <= SHORT_SLICE_MICROS);
            let is_of_first = table.options.series.first() == Some(&copy.column);
            let skips_alike = is_of_first && is_plain && fraction >= LEAST_SKIPPED_ALIKE;
            let are_scattered = has_short_slices && first_named.is_some_and(|it| it.len() > 1);
            match are_together && fraction == 1.0 && !are_scattered {
                true => -1.0,
                false if skips_alike => {
                    (rows_in_time as f64 * SAVING - files[*number].rows as f64) * fraction
                }
                false => rows_in_time as f64 * SAVING - files[*number].rows as f64 * fraction,
            }
        };
        let savings = Vec::from_iter(copies.iter().zip(in_time.iter().copied()).map(saving));
        // In series order, Parquet is read once for each pass, so the ends of a range are best left to the copies too.
        let takes_all = self.series_order.is_some() && savings.iter().sum::<f64>() >= 0.0;
        let link_rows = wanted_rows as f64 * SAVING * f64::from(SLOWNESS_WITHOUT_A_DISK);
        let takes_all = takes_all
            || self.is_on_cards && wanted_rows > MOST_FETCHED_ROWS && link_rows >= copied_rows;
        for (((number, _), saving), rows_in_time) in copies.into_iter().zip(savings).zip(in_time) {
            let in_parquet = ROWS_OF_A_TAIL + if are_together { 0 } else { rows_in_time };
            let has_few = by_series
                .and_then(|_| self.timed_rows_of_copy(&files[number]))
                .is_some_and(|it| it <= in_parquet);
            choices[number] = takes_all || saving >= 0.0 || has_few;
        }
        choices
    }
}

/// Has each of `files` read from its copy if that is its choice. The list stays shared unless that is a change.
fn set_copies(files: &mut Arc<Vec<ScanFile>>, choices: &[bool]) {
    if files.iter().zip(choices).any(|(file, &choice)| file.copy.is_some() != choice) {
        for (file, &choice) in Arc::make_mut(files).iter_mut().zip(choices) {
            file.copy = file.entry.copy.clone().filter(|_| choice);
        }
    }
}

/// The column by which the copies that have most of the rows of `files` are in order.
pub(in crate::scan) fn shared_by(files: &[ScanFile]) -> Option<&str> {
    let mut rows = BTreeMap::<&str, u64>::new();
    let mut copied =
        files.iter().filter_map(|it| Some((&it.copy.as_ref()?.column, it.rows))).peekable();
    while let Some((column, mut run_rows)) = copied.next() {
        while let Some((_, more)) = copied.next_if(|(other, _)| *other == column) {
            run_rows += more;
        }
        *rows.entry(column).or_default() += run_rows;
    }
    rows.into_iter().max_by_key(|&(_, rows)| rows).map(|(column, _)| column)
}

impl ScanExec {
    /// A scan of `files`, which reads the copy of each where that is cheaper.
    pub(in crate::scan) fn choosing_copies(
        selection: Selection,
        files: impl Into<Arc<Vec<ScanFile>>>,
        partitions: usize,
    ) -> ScanExec {
        let mut files = files.into();
        let mut choices = selection.prefers_copies(&files);
        set_copies(&mut files, &choices);
        if selection.series_order.is_some() && series_order::passes(&selection, &files).is_none() {
            choices.fill(false);
            set_copies(&mut files, &choices);
        }
        ScanExec::of(Arc::new(selection), files, partitions)
    }

    /// A scan of the same files after some `change`, with the copies chosen anew.
    pub(in crate::scan) fn changed(&self, change: impl FnOnce(&mut Selection)) -> ScanExec {
        let mut selection = Selection::clone(&self.selection);
        change(&mut selection);
        let scan = ScanExec::choosing_copies(selection, self.files.clone(), self.partitions.len());
        ScanExec { rows_skipped: self.rows_skipped, ..scan }
    }

    /// Gives up the copies of the files that no other task has a piece of, unless only some series are wanted.
    pub(in crate::scan) fn read_whole_files_as_parquet(&mut self) {
        let (named, selection) = (NamedSeries::of(&self.selection), &self.selection);
        let mut hands = self.hands().to_vec();
        for piece in hands.iter_mut().flatten().filter(|piece| piece.parts == 1) {
            piece.file.copy.take_if(|copy| {
                named.hashes(&copy.column).is_none() && selection.shares.is_empty()
            });
        }
        self.partitions = Hands::of(hands);
    }

    /// The series column of which a [share](Self::for_share) costs only its own bytes, if there is one.
    pub fn shared_by(&self) -> Option<&str> {
        shared_by(&self.files)
    }

    /// A scan of the same files, each whole, that yields just the rows whose value in `column` is in `share`.
    ///
    /// # Panics
    /// If the table has no such column.
    pub fn for_share(&self, column: &str, share: Share) -> ScanExec {
        let field = self.selection.table_schema.fields().find(column);
        let field = Arc::clone(field.expect("the column is the table's").1);
        self.changed(|selection| selection.shares.push((field, share)))
    }

    /// The same scan for tasks, which says whether it `is_on_cards` of their nodes.
    pub fn for_tasks(&self, is_on_cards: bool) -> ScanExec {
        self.changed(|it| (it.is_for_tasks, it.is_on_cards) = (true, is_on_cards))
    }

    /// The hashes of the values that its filter allows in the column that it is [shared by](Self::shared_by), in order.
    pub fn named_hashes(&self) -> Option<Vec<u32>> {
        NamedSeries::of(&self.selection).0.remove(self.shared_by()?)
    }

    /// A scan of the same files, each whole, in one partition.
    pub fn in_one_partition(self) -> ScanExec {
        ScanExec::of(self.selection, self.files, 1)
    }

    /// A scan of the same files, each whole, that reads only Parquet.
    pub fn without_copies(&self) -> ScanExec {
        self.changed(|selection| selection.may_read_copies = false)
    }
}
