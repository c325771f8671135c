//! Where in a file the rows begin that are still to be sent.

use std::iter::Fuse;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::util::display::array_value_to_string;
use indicatif::ProgressBar;

use super::split::{self, Input, Part, Parts};
use crate::formats::decode::{Format, Header};
use crate::load_record::stored::in_groups;
use crate::load_record::{LoadRecord, Values};

/// A file that is only looked at is read in parts of this size.
const LOOKING_BYTES: usize = 1 << 20;
const GROUP_BYTES: usize = 4 << 20;
const OPENING: &str = "the opening of a file";

/// A file, and the columns that it is read for.
#[derive(Clone)]
pub(super) struct File {
    pub(super) input: Input,
    pub(super) schema: SchemaRef,
}

/// The row that was made of half a line, and that of the whole line.
pub(super) struct HalfLine {
    pub(super) half: RecordBatch,
    pub(super) whole: RecordBatch,
}

/// The parts of a file that are still to be sent.
pub(super) struct Unsent {
    parts: Fuse<Parts>,
    passed: blake3::Hasher,
}

impl Unsent {
    /// `None` unless `file` begins with the very bytes that `record` counts as sent. `pass` is shown their parts.
    pub(super) fn after(
        record: &LoadRecord,
        file: &File,
        bar: &ProgressBar,
        mut pass: impl FnMut(Part),
    ) -> Result<Option<Unsent>> {
        let LoadRecord { sent_bytes, sent_hash, .. } = record;
        let (mut parts, mut passed) = (file.cut_after(record, bar)?.fuse(), blake3::Hasher::new());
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
            pass(part);
        }
        // Of some rows only the number is known.
        Ok((*sent_bytes > 0 || record.rows == 0).then_some(Unsent { parts, passed }))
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

impl File {
    pub(super) fn name(&self) -> String {
        self.input.path.file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// See [`LoadRecord::found_at`].
    pub(super) fn place(&self) -> Option<String> {
        let path = self.input.path.canonicalize().ok().filter(|_| !self.input.is_pipe())?;
        let mut place = blake3::Hasher::new();
        place.update(hostname::get().ok()?.as_encoded_bytes()).update(&[0]);
        Some(place.update(path.as_os_str().as_encoded_bytes()).finalize().to_string())
    }

    pub(super) fn is_text(&self) -> bool {
        matches!(self.input.format, Format::Csv | Format::Ndjson)
    }

    /// Does `work` on a thread that may block.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&File) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let file = self.clone();
        tokio::task::spawn_blocking(move || work(&file)).await?
    }

    /// See [`split::settled`].
    pub(super) fn settled(&self, has_used_point: bool) -> Result<File> {
        let input = split::settled(&self.input, &self.schema, has_used_point)?;
        Ok(File { input, schema: self.schema.clone() })
    }

    /// What cannot be read is left for the load to report.
    pub(super) fn parts(&self) -> impl Iterator<Item = Result<Part>> + use<> {
        let parts = split::parts(&self.input, &self.schema, LOOKING_BYTES, &ProgressBar::hidden());
        parts.into_iter().flatten()
    }

    fn cut_after(&self, record: &LoadRecord, bar: &ProgressBar) -> Result<Parts> {
        split::parts_cut_at(record.sent_bytes, &self.input, &self.schema, record.batch_bytes, bar)
    }

    /// The hash of its bytes up to the end of the first row, and that of the values of that row. If it has no row or
    /// cannot be read, they are hashes of nothing.
    pub(super) fn openings(&self) -> [String; 2] {
        let (opening, mut bytes) = (self.opening(), blake3::Hasher::new_derive_key(OPENING));
        match opening {
            // Even the smallest part of a columnar file has many rows.
            Some(Part { format: Format::Arrow, body, .. }) => {
                for rows in
                    StreamReader::try_new(&body[..], None).into_iter().flatten().take(1).flatten()
                {
                    for (field, column) in rows.schema().fields().iter().zip(rows.columns()) {
                        let value = array_value_to_string(column, 0).unwrap_or_default();
                        bytes.update(format!("{:?}", (field.name(), value)).as_bytes());
                    }
                }
            }
            Some(text) => drop(bytes.update(text.body.trim_ascii_end())),
            None => {}
        }
        let values = readable_rows(self.parts(), &self.schema).next();
        let values = values.map_or_else(|| Values::default().hash(), |it| Values::of_row(&it, 0));
        [bytes.finalize().to_string(), values]
    }

    /// The first of those hashes, as it was if this CSV has since been saved with the other line ends.
    pub(super) fn other_opening(&self) -> Option<String> {
        let part = self.opening().filter(|it| it.format == Format::Csv)?;
        let text = str::from_utf8(&part.body).ok()?.trim_start_matches('\u{feff}').trim_ascii_end();
        let (theirs, other) = if text.contains("\r\n") { ("\r\n", "\n") } else { ("\n", "\r\n") };
        let mut bytes = blake3::Hasher::new_derive_key(OPENING);
        Some(bytes.update(text.replace(theirs, other).as_bytes()).finalize().to_string())
    }

    fn opening(&self) -> Option<Part> {
        let mut parts = split::parts(&self.input, &self.schema, 1, &ProgressBar::hidden()).ok()?;
        // The first part of a CSV is then its header, which the second repeats.
        parts.nth(usize::from(self.input.format == Format::Csv))?.ok()
    }

    /// Whether it begins with the very bytes that `record` counts as sent.
    pub(super) async fn begins_with(&self, record: &LoadRecord) -> Result<bool> {
        let record = record.clone();
        let unsent = move |file: &File| Unsent::after(&record, file, &ProgressBar::hidden(), drop);
        self.run(move |file| Ok(matches!(unsent(file), Ok(Some(_))))).await
    }

    /// `record`, as it would be after so many of the first `rows`. `None` if the file cannot be cut there.
    pub(super) async fn first_rows(
        &self,
        rows: u64,
        record: &LoadRecord,
    ) -> Result<Option<LoadRecord>> {
        let record = LoadRecord { rows, sent_bytes: 0, ..record.clone() };
        self.run(move |file| Ok(file.measure(record))).await
    }

    fn measure(&self, record: LoadRecord) -> Option<LoadRecord> {
        let mut parts = self.cut_after(&record, &ProgressBar::hidden()).ok()?;
        let (mut passed, mut values) = (blake3::Hasher::new(), Values::default());
        while values.rows < record.rows {
            let (mut part, wanted) = (parts.next()?.ok()?, record.rows - values.rows);
            let rows_before = |end: usize| {
                let batches = part.up_to(end).decoder(&self.schema).into_iter().flatten();
                let counts = batches.map(|it| Some(it.ok()?.num_rows() as u64));
                counts.sum::<Option<u64>>().unwrap_or(u64::MAX)
            };
            if rows_before(part.body.len()) > wanted {
                let ends = record_ends(&part, &self.schema).ok()?;
                part =
                    part.up_to(*ends.get(ends.partition_point(|end| rows_before(*end) < wanted))?);
            }
            passed.update(part.own_bytes());
            for rows in part.decoder(&self.schema).ok()? {
                values.add(&rows.ok()?);
            }
        }
        let (sent_bytes, sent_hash) = (passed.count(), passed.finalize().to_string());
        Some(values.noted_in(LoadRecord {
            sent_bytes,
            sent_hash,
            found_at: self.place(),
            ..record
        }))
    }

    /// The last line of `record`, if the file begins with what that has sent, and that ends within the line.
    pub(super) fn half_line(&self, record: &LoadRecord) -> Option<HalfLine> {
        let LoadRecord { sent_bytes, sent_hash, .. } = record;
        let last_row = |part: &Part| {
            let rows = part.decoder(&self.schema).ok()?.last()?.ok()?;
            Some(rows.slice(rows.num_rows() - 1, 1))
        };
        let mut passed = blake3::Hasher::new();
        for part in self.cut_after(record, &ProgressBar::hidden()).ok()? {
            let part = part.ok().filter(|it| it.format == Format::Csv)?;
            let end = part.repeated_bytes + (sent_bytes - passed.count()) as usize;
            let sent = part.up_to(end.min(part.body.len()));
            if passed.update(sent.own_bytes()).count() == *sent_bytes {
                let is_within =
                    !b"\r\n".contains(part.body.get(end)?) && !b"\r\n".contains(sent.body.last()?);
                let line = HalfLine { half: last_row(&sent)?, whole: last_row(&part)? };
                return (is_within && passed.finalize().to_string() == *sent_hash).then_some(line);
            }
        }
        None
    }
}

/// The rows of `parts`, up to the first batch that cannot be read.
pub(super) fn readable_rows(
    parts: impl Iterator<Item = Result<Part>>,
    table: &SchemaRef,
) -> impl Iterator<Item = RecordBatch> {
    let batches = parts.flat_map(|part| {
        let decoder = part.ok().and_then(|part| part.decoder(table).ok());
        let failure = decoder.is_none().then_some(None);
        decoder.into_iter().flatten().map(Result::ok).chain(failure)
    });
    batches.map_while(|batch| batch)
}

/// The same rows, in groups of a size in which they can be looked for.
pub(super) fn groups_of(
    parts: impl Iterator<Item = Result<Part>>,
    table: &SchemaRef,
) -> impl Iterator<Item = Result<RecordBatch>> {
    in_groups(readable_rows(parts, table), GROUP_BYTES)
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
