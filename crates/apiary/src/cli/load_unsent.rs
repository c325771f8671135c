//! Where in a file the rows begin that are still to be sent.

use std::iter::Fuse;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use indicatif::ProgressBar;

use super::split::{self, Input, Part, Parts};
use crate::formats::decode::{Format, Header};
use crate::load_record::LoadRecord;

/// The parts of a file that are still to be sent.
pub(super) struct Unsent {
    parts: Fuse<Parts>,
    passed: blake3::Hasher,
}

impl Unsent {
    /// `None` unless `file` begins with the very rows that `record` counts as sent.
    pub(super) fn after(
        record: &LoadRecord,
        file: &Input,
        table: &SchemaRef,
        bar: &ProgressBar,
    ) -> Result<Option<Unsent>> {
        let LoadRecord { sent_bytes, sent_hash, batch_bytes, .. } = record;
        let mut parts = split::parts_cut_at(*sent_bytes, file, table, *batch_bytes, bar)?.fuse();
        let mut passed = blake3::Hasher::new();
        while passed.count() < *sent_bytes {
            let Some(part) = parts.next().transpose()? else { return Ok(None) };
            let (bytes, missing) = (part.own_bytes(), sent_bytes - passed.count());
            let (sent, more) = bytes.split_at((bytes.len() as u64).min(missing) as usize);
            let is_last = passed.update(sent).count() == *sent_bytes;
            // The last row that was sent may have lacked the end of its line, but nothing else.
            let is_same = passed.finalize().to_string() == *sent_hash
                && more.iter().all(|it| b"\r\n".contains(it));
            if is_last && !is_same {
                return Ok(None);
            }
            passed.update(more);
        }
        Ok(Some(Unsent { parts, passed }))
    }

    pub(super) fn next(&mut self) -> Result<Option<Part>> {
        let part = self.parts.next().transpose()?;
        self.passed.update(part.as_ref().map_or(&[], Part::own_bytes));
        Ok(part)
    }

    /// The size and the hash of the file, up to the end of the last part.
    pub(super) fn passed(&self) -> (u64, String) {
        (self.passed.count(), self.passed.finalize().to_string())
    }
}

/// The size and the hash of `file` up to the end of so many `rows` after those of `record`. `None` if it cannot be cut there.
pub(super) fn end_of_rows(
    mut rows: u64,
    record: &LoadRecord,
    file: &Input,
    table: &SchemaRef,
) -> Result<Option<(u64, String)>> {
    let Some(mut parts) = Unsent::after(record, file, table, &ProgressBar::hidden())? else {
        return Ok(None);
    };
    loop {
        let mut passed = parts.passed.clone();
        let Some(part) = parts.next()? else { return Ok(None) };
        let rows_before = |end: usize| {
            let batches = part.up_to(end).decoder(table).into_iter().flatten();
            batches
                .map(|it| Some(it.ok()?.num_rows() as u64))
                .sum::<Option<u64>>()
                .unwrap_or(u64::MAX)
        };
        match rows.checked_sub(rows_before(part.body.len())) {
            Some(0) => return Ok(Some(parts.passed())),
            Some(more) => rows = more,
            None => {
                let ends = record_ends(&part, table)?;
                let end = ends.get(ends.partition_point(|end| rows_before(*end) < rows));
                let Some(&end) = end else { return Ok(None) };
                passed.update(part.up_to(end).own_bytes());
                return Ok(Some((passed.count(), passed.finalize().to_string())));
            }
        }
    }
}

/// Where in its body `part` can be cut.
fn record_ends(part: &Part, table: &SchemaRef) -> Result<Vec<usize>> {
    Ok(match part.format {
        Format::Csv => {
            let Header { syntax, mut end, .. } = Header::find(&part.body, table, &part.csv)?;
            let ends = syntax.records(&part.body[end..]).map(|record| {
                end += record.len();
                end
            });
            ends.collect()
        }
        Format::Ndjson => memchr::memchr_iter(b'\n', &part.body).map(|at| at + 1).collect(),
        Format::Arrow | Format::Parquet => Vec::new(),
    })
}

/// The row that was made of half a line, if `file` begins with what `record` has sent, and that ends within one.
pub(super) fn half_row(
    record: &LoadRecord,
    file: &Input,
    table: &SchemaRef,
) -> Option<RecordBatch> {
    let LoadRecord { sent_bytes, sent_hash, batch_bytes, .. } = record;
    let mut passed = blake3::Hasher::new();
    for part in
        split::parts_cut_at(*sent_bytes, file, table, *batch_bytes, &ProgressBar::hidden()).ok()?
    {
        let part = part.ok().filter(|it| it.format == Format::Csv)?;
        let end = part.repeated_bytes + (sent_bytes - passed.count()) as usize;
        let sent = part.up_to(end.min(part.body.len()));
        if passed.update(sent.own_bytes()).count() == *sent_bytes {
            let is_within =
                !b"\r\n".contains(part.body.get(end)?) && !b"\r\n".contains(sent.body.last()?);
            let rows = sent.decoder(table).ok()?.last()?.ok()?;
            return (is_within && passed.finalize().to_string() == *sent_hash)
                .then(|| rows.slice(rows.num_rows() - 1, 1));
        }
    }
    None
}
