//! Making the copy of a file, a column at a time.
//!
//! Beside the file and the copy, this holds the values of as many shares as take about the file's size.
//! A column of a file that compresses very well is therefore read more than once.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::{DataType, FieldRef, Schema};
use bytes::Bytes;
use twox_hash::XxHash64;

use super::index::{Column, Stored, checksum, share_of};
use super::order::Order;
use super::packing::append;
use super::pages::Encoder;
use super::values::{Strings, bits_of_f32, rank};
use super::{SHARES, SeriesCopy};
use crate::{Contents, Definition, Error, Result};

/// A share is encoded at once and fetched at once, so a file that has a larger one gets no copy. It has only
/// a handful of series, and so has long runs as it is.
const MOST_SHARE_ROWS: usize = 3 << 20;
const MOST_SHARE_BYTES: u64 = 16 << 20;
const LEAST_ROWS_HELD: usize = 1 << 20;

pub(super) fn build(
    contents: &Contents,
    table: &Definition,
) -> Result<Option<(SeriesCopy, Bytes)>> {
    let (Some(footer), Some(order)) = (contents.footer(), Order::of(contents, table)?) else {
        return Ok(None);
    };
    let (file, mut share_rows) = (&contents.file, [0; SHARES]);
    for (page, _) in &order.pages {
        share_rows[share_of(page.first_hash)] += page.rows as usize;
    }
    let is_too_large = |&rows: &usize| {
        rows > MOST_SHARE_ROWS || rows as u64 * file.size_bytes > MOST_SHARE_BYTES * file.rows
    };
    if share_rows.iter().any(is_too_large) {
        return Ok(None);
    }
    let mut builder = Builder {
        index: Stored {
            seed: XxHash64::oneshot(0, contents.bytes()),
            pages: order.pages.iter().map(|(page, _)| *page).collect(),
            columns: Vec::new(),
            block_bytes: Vec::new(),
        },
        // Room that is never written costs nothing, but growing would copy it.
        copy: Vec::with_capacity(file.size_bytes as usize),
        order: &order,
        contents,
        share_rows,
        room: Default::default(),
    };
    // Columns that were added since are passed over, so that a lost copy can be made again.
    let stored = footer.file_metadata().schema_descr().columns().iter();
    let fields = stored.filter_map(|column| table.stored_schema().fields().find(column.name()));
    let mut left_out = Vec::new();
    for (_, field) in fields {
        let is_long = file.long_values().any(|(name, _)| name == field.name());
        if is_long || !builder.add_column(field)? {
            left_out.push(field.name().clone());
        }
        // Values that repeat in long patterns compress far better in Parquet.
        if builder.copy.len() as u64 > file.size_bytes + file.rows {
            return Ok(None);
        }
    }
    let Builder { index, mut copy, .. } = builder;
    let index_start = copy.len();
    append(&index, &mut copy);
    let (column, values) = order.column;
    let description = SeriesCopy {
        size_bytes: copy.len() as u64,
        index: (index_start as u64, checksum(0, &copy[index_start..])),
        checksum: checksum(0, &copy),
        most_rows: order.most_rows,
        column,
        values,
        left_out,
    };
    let has_its_column = !description.left_out.contains(&description.column);
    Ok(has_its_column.then(|| (description, copy.into())))
}

struct Builder<'a> {
    contents: &'a Contents,
    order: &'a Order,
    share_rows: [usize; SHARES],
    index: Stored,
    copy: Vec<u8>,
    /// For the numbers of the column in hand, and which are valid. Fresh pages for each column would cost more than filling them.
    room: (Vec<i64>, Vec<bool>),
}

impl Builder<'_> {
    /// Adds a column, and says whether its values allowed that.
    fn add_column(&mut self, field: &FieldRef) -> Result<bool> {
        let (data_type, mut strings) = (field.data_type(), Strings::default());
        let inexact = || Error::internal(format!("{} does not decode to its values", field.name()));
        let most_rows = LEAST_ROWS_HELD.max(self.contents.file.size_bytes as usize / 9);
        let most_rows = self.share_rows.into_iter().fold(most_rows, usize::max);
        let (mut ranks, mut nulls) = ([i64::MAX, i64::MIN], 0);
        let ((mut numbers, mut is_valid), mut held, mut start) =
            (std::mem::take(&mut self.room), 0..0, 0);
        for (share, rows) in self.share_rows.into_iter().enumerate() {
            if start + rows > held.end {
                let totals = self.share_rows[share..].iter().scan(0, |total, rows| {
                    *total += rows;
                    Some(*total)
                });
                held = start..start + totals.take_while(|&it| it <= most_rows).last().unwrap_or(0);
                numbers.resize(held.len(), 0);
                is_valid.resize(held.len(), false);
                // This sees all of the column, so it refuses the first time or never.
                if !self.read(field, &mut strings, &held, (&mut numbers, &mut is_valid))? {
                    self.index.block_bytes.truncate(self.index.block_bytes.len() - share);
                    return Ok(false);
                }
            }
            if rows == 0 {
                self.index.add_block(&[], &mut self.copy);
                continue;
            }
            let own = start - held.start..start - held.start + rows;
            let (numbers, is_valid) = (&mut numbers[own.clone()], &is_valid[own]);
            for (&number, &is_valid) in numbers.iter().zip(is_valid) {
                let rank = rank(number, data_type.is_floating());
                ranks = if is_valid { [ranks[0].min(rank), ranks[1].max(rank)] } else { ranks };
                nulls += u64::from(!is_valid);
            }
            let (mut encoder, dictionary) =
                Encoder::new((numbers, is_valid), data_type, &strings).ok_or_else(inexact)?;
            self.index.add_block(&dictionary, &mut self.copy);
            for (_, ends) in self.order.pages.iter().filter(|it| share_of(it.0.first_hash) == share)
            {
                self.index.add_block(&encoder.next_page(ends).ok_or_else(inexact)?, &mut self.copy);
            }
            start += rows;
        }
        self.room = (numbers, is_valid);
        let bounds = bounds(ranks, data_type);
        self.index.columns.push(Column { name: field.name().clone(), nulls, bounds });
        Ok(true)
    }

    /// Reads the values of `field` that go to the rows `held` of the copy, and says whether they can be copied.
    fn read(
        &self,
        field: &FieldRef,
        strings: &mut Strings,
        held: &Range<usize>,
        (numbers, is_valid): (&mut [i64], &mut [bool]),
    ) -> Result<bool> {
        let miscounted = || Error::damaged(&self.contents.file.key, "its columns differ in length");
        let (mut destinations, mut to) = (self.order.destinations(), 0..0);
        let mut validity = Vec::new();
        for batch in self.contents.clone().batches(Arc::new(Schema::new([Arc::clone(field)])))? {
            let Some(values) = strings.number(batch?.column(0)) else { return Ok(false) };
            validity.clear();
            validity.resize(values.len(), true);
            if let Some(nulls) = values.nulls() {
                (!nulls.inner()).set_indices().for_each(|row| validity[row] = false);
            }
            let mut row = 0;
            while row < values.len() {
                if to.is_empty() {
                    to = destinations.next().ok_or_else(miscounted)?;
                }
                let rows = to.len().min(values.len() - row);
                if held.contains(&to.start) {
                    let place = to.start - held.start;
                    numbers[place..][..rows].copy_from_slice(&values.values()[row..][..rows]);
                    is_valid[place..][..rows].copy_from_slice(&validity[row..][..rows]);
                }
                (row, to.start) = (row + rows, to.start + rows);
            }
        }
        (to.is_empty() && destinations.next().is_none()).then_some(true).ok_or_else(miscounted)
    }
}

/// The numbers with the least and the greatest of `ranks`. As in Parquet, a zero stands for both zeros.
fn bounds(ranks: [i64; 2], data_type: &DataType) -> Option<[i64; 2]> {
    (data_type.is_primitive() && ranks[0] <= ranks[1]).then_some(())?;
    let [least, greatest] = ranks.map(|it| rank(it, data_type.is_floating()));
    let minus_zero = match data_type {
        DataType::Float64 => (-0.0_f64).to_bits() as i64,
        DataType::Float32 => bits_of_f32(-0.0),
        _ => 0,
    };
    let least = if least == 0 { minus_zero } else { least };
    Some([least, if greatest == minus_zero { 0 } else { greatest }])
}
