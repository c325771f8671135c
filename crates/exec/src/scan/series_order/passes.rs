//! Going through the series a share at a time.
//!
//! Each part of a copy has all of its file's time, so a sweep would hold all the files that overlap at one
//! instant. Instead it makes several *passes* through time, each for a share of the keys.

use apiary_table::series_copy::SeriesCopy;
use arrow::datatypes::Schema;

use super::most_bytes_at_one_instant;
use crate::scan::copy::{NamedSeries, shared_by};
use crate::scan::{ScanFile, Selection, Share, estimate, skipping};

/// About the most that one pass holds of the copies' rows, decoded.
const PASS_BYTES: u64 = 32 << 20;

/// The column and the share of each pass of a scan in series order, or no passes if one will do for all.
/// `None` if it is better not to read the copies of `files`.
pub(in crate::scan) fn passes<'a>(
    selection: &Selection,
    files: &'a [ScanFile],
) -> Option<Vec<(&'a str, Share)>> {
    let Some(column) = shared_by(files) else { return Some(Vec::new()) };
    let (snapshot, order) = (selection.snapshot.as_ref()?, selection.series_order.as_ref()?);
    let (named, schema) = (NamedSeries::of(selection), &selection.output_schema);
    let most_held = |columns: &Schema, rows: &dyn Fn(&ScanFile, &SeriesCopy) -> u64| {
        let row_bytes = estimate::row_bytes(columns) as u64;
        let held = files
            .iter()
            .filter_map(|file| Some((file, rows(file, file.copy.as_ref()?) * row_bytes)));
        most_bytes_at_one_instant(held)
    };
    let is_key = order.keys.iter().any(|&key| schema.field(key).name() == column);
    // Without the copies, every task would fetch all series from the store. With them, at worst a few tasks
    // hold too much, and those sort their own rows.
    let stays_on_cards = selection.is_on_cards && is_key;
    // However many passes there are, one of them has all the rows of the commonest value. Those are long
    // runs, so the columns that name a series take no room.
    let series = &snapshot.definition().options.series;
    let readings = schema.fields().iter().filter(|field| !series.contains(field.name()));
    let readings = Schema::new(Vec::from_iter(readings.cloned()));
    (stays_on_cards || most_held(&readings, &|_, copy| copy.most_rows.into()) <= 2 * PASS_BYTES)
        .then_some(())?;
    let is_timed =
        skipping::times_by_series(snapshot.definition(), selection.filter.as_ref()).is_some();
    let bytes = most_held(schema, &|file, copy| {
        let fraction = named.fraction_of(copy) * selection.share_of(&copy.column).fraction();
        let timed = is_timed.then(|| selection.timed_rows_of_copy(file)).flatten();
        ((file.rows as f64 * fraction) as u64).min(timed.unwrap_or(u64::MAX))
    });
    let passes = bytes.div_ceil(PASS_BYTES).next_power_of_two() as usize;
    // Each pass reads all of every other file.
    let is_shared = |file: &&ScanFile| file.copy.as_ref().is_some_and(|it| it.column == column);
    let shared: u64 = files.iter().filter(is_shared).map(|file| file.rows).sum();
    let others = files.iter().map(|file| file.rows).sum::<u64>() - shared;
    let paying = (1 + shared / others.max(1)).min(4 * Share::STORED as u64) as usize;
    // A task will make only the passes of its own tiles.
    let is_to_be_cut =
        selection.is_for_tasks && selection.shares.is_empty() && selection.portions.is_none();
    let most_passes = (1 << paying.ilog2()) * if is_to_be_cut { Share::STORED } else { 1 };
    (stays_on_cards || passes == 1 || is_key && passes <= most_passes).then_some(())?;
    let passes = passes.min(most_passes);
    let share = |pass| (column, selection.share_of(column).part(pass, passes));
    Some(if passes == 1 { Vec::new() } else { (0..passes).map(share).collect() })
}
