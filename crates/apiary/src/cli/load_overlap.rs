//! How much of a file its table has already, where no record tells.
//!
//! A record knows a file by its bytes, and is written after its rows. So it misses a file that has been saved anew,
//! rolled over or sent by another door, and a batch that was committed as its load died. The table's own rows miss
//! none of those. But two files may also have equal rows by chance, and those must both count. So rows are left
//! out only where a record vouches for them too, and a file that is in doubt is refused.

use anyhow::Result;
use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::DataType;

use super::load_stored::{Found, Seen, Stored};
use super::split::Part;

/// Rows are looked for in groups of about this size.
const GROUP_BYTES: usize = 4 << 20;
/// Unless the table has one of so many rows of the first group, no more are looked for.
const PROBED_ROWS: u64 = 16;
/// A table that has all of so many different rows has had their file.
const BEYOND_CHANCE_ROWS: u64 = 1000;

/// Which rows of a file the table has.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Overlap {
    /// How many were looked for.
    pub(super) rows: u64,
    pub(super) stored: u64,
    /// How many of the first are stored, and of the last.
    pub(super) leading: u64,
    trailing: u64,
    /// How many of those that are stored are not [common](Found::Common).
    telling: u64,
    has_timestamps: bool,
    has_dates: bool,
    /// Whether the file was read to its end.
    pub(super) is_whole: bool,
}

/// What the records say of a file that they do not account for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Suspicion {
    None,
    /// The table has had so many rows of a file of this name, which this one does not begin with.
    Namesake(u64),
    /// It goes on from rows that a record counts.
    Grown,
    /// It was loaded, and the table has since lost some of its rows or all.
    Undone,
    /// The key of its next batch has been used for another.
    Refused,
}

/// Whether the keys of a file's next batches may have committed more than has been noted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keys {
    Unused,
    /// They come from `--id`, which may have been given before.
    Chosen,
    /// They are those of a load that did not end.
    BrokenOff,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    AllNew,
    /// The [leading](Overlap::leading) rows are not to be sent.
    GoesOn,
    InDoubt,
}

impl Overlap {
    /// That of the rows of `parts`, as far as they can be read. The first `sent` of them are not counted, but
    /// account for their own copies in the table.
    pub(super) fn of(
        parts: impl Iterator<Item = Result<Part>>,
        mut sent: usize,
        table: &mut Stored,
    ) -> Result<Overlap> {
        let schema = table.schema.clone();
        let decoders = parts.map(|part| part.ok()?.decoder(&schema).ok());
        let mut batches = decoders.flat_map(|decoder| {
            let failure = decoder.is_none().then_some(None);
            decoder.into_iter().flatten().map(Result::ok).chain(failure)
        });
        let (mut overlap, mut seen, mut is_flawed) = (Overlap::default(), Seen::new(), false);
        let mut needs_probe = sent == 0;
        loop {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while bytes < GROUP_BYTES
                && !is_flawed
                && let Some(batch) = batches.next()
            {
                is_flawed = batch.is_none();
                bytes += batch.as_ref().map_or(0, RecordBatch::get_array_memory_size);
                group.extend(batch);
            }
            let rows = concat_batches(&schema, &group)?;
            if group.is_empty() {
                return Ok(Overlap { is_whole: !is_flawed, ..overlap });
            } else if std::mem::take(&mut needs_probe) && !has_any(&rows, table)? {
                return Ok(overlap);
            }
            let filled = || rows.columns().iter().filter(|it| it.null_count() < it.len());
            overlap.has_timestamps |=
                filled().any(|it| matches!(it.data_type(), DataType::Timestamp(..)));
            overlap.has_dates |= filled().any(|it| it.data_type().is_temporal());
            table.find(&rows, &mut seen)?.into_iter().skip(sent).for_each(|it| overlap.add(it));
            sent = sent.saturating_sub(rows.num_rows());
        }
    }

    fn add(&mut self, found: Found) {
        let is_stored = found != Found::No;
        self.leading += u64::from(is_stored && self.leading == self.rows);
        self.trailing = if is_stored { self.trailing + 1 } else { 0 };
        self.stored += u64::from(is_stored);
        self.telling += u64::from(found == Found::Yes);
        self.rows += 1;
    }

    pub(super) fn verdict(&self, suspicion: Suspicion, keys: Keys) -> Verdict {
        let &Overlap { rows, stored, leading, trailing, telling, .. } = self;
        let is_namesake = matches!(suspicion, Suspicion::Namesake(_));
        // Rows that agree in their time and in all else are likely to be one reading.
        let is_timed = self.has_timestamps || self.has_dates && is_namesake;
        let (is_run, is_all) = (leading == stored, self.is_whole && stored == rows);
        let (goes_on, is_in_doubt) = match suspicion {
            _ if stored == 0 => (false, false),
            _ if keys == Keys::Chosen && is_all && telling >= BEYOND_CHANCE_ROWS => (true, false),
            _ if keys == Keys::BrokenOff
                && is_run
                && stored > 1
                && (is_timed || telling == stored) =>
            {
                (true, false)
            }
            Suspicion::Refused => (leading > 0 && (is_timed || telling == stored), true),
            Suspicion::Undone if self.has_dates => (is_run, stored > 1),
            Suspicion::Undone => (is_run && telling >= 2, false),
            Suspicion::Namesake(earlier) if is_timed => (is_run && leading == earlier, true),
            Suspicion::Namesake(earlier) => (
                leading == earlier && 2 * telling > stored,
                telling >= 3 && (is_run || 2 * telling >= rows),
            ),
            Suspicion::Grown => (false, false),
            Suspicion::None if is_timed && (stored > 1 || is_all) => {
                (false, is_run || trailing == stored || 2 * stored > rows)
            }
            Suspicion::None => {
                (false, is_all && telling >= 2 || is_run && self.is_whole && telling >= 8)
            }
        };
        match (goes_on, is_in_doubt) {
            (true, _) => Verdict::GoesOn,
            // A run may be the next batch itself, which its key will show.
            (false, true) if keys == Keys::Unused || !is_run => Verdict::InDoubt,
            (false, _) => Verdict::AllNew,
        }
    }
}

/// Whether the table has any of a few of `rows`, the first and the last among them.
fn has_any(rows: &RecordBatch, table: &mut Stored) -> Result<bool> {
    let last = rows.num_rows() as u64 - 1;
    let few = UInt64Array::from_iter_values((0..=PROBED_ROWS).map(|nth| last * nth / PROBED_ROWS));
    let found = table.find(&take_record_batch(rows, &few)?, &mut Seen::new())?;
    Ok(found.iter().any(|it| *it != Found::No))
}
