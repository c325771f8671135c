//! Cuts a file of any size into bodies that a node takes. Where a body ends depends on nothing that
//! comes after it, which is what lets a load be resumed.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{RecordBatch, RecordBatchReader};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::{FileReader, StreamReader};
use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;
use indicatif::ProgressBar;

use super::load_snapshot::Snapshot;
use crate::formats::decode::child::open_parquet;
use crate::formats::decode::{
    self, CsvOptions, Decoder, Evidence, Flaw, Format, HEADER_SEARCH_BYTES, Header, Limits,
    MAX_BODY_BYTES, Syntax,
};
use crate::formats::decode::{check_pandas_index, with_pandas_notes};
use crate::formats::encode::{self, Encoder};

/// Rows are added to an Arrow body this many at a time.
const SLICE_ROWS: usize = 1024;
/// Most records that straddle the end of a part end within this.
const LOOKAHEAD_BYTES: usize = 4 << 10;

/// A file, or standard input if its path is `-`, and how to read it.
#[derive(Clone)]
pub(super) struct Input {
    pub(super) path: PathBuf,
    pub(super) format: Format,
    pub(super) csv: CsvOptions,
    /// What is read in place of whatever is at its path.
    pub(super) snapshot: Option<Snapshot>,
}

impl Input {
    /// The same text, without whatever is written from now on.
    pub(super) fn as_it_is_now(&self) -> Result<Input> {
        if self.is_pipe() || !matches!(self.format, Format::Csv | Format::Ndjson) {
            return Ok(self.clone());
        }
        let mut snapshot = Snapshot::of(&self.path)?;
        let shows_its_lines = !matches!(self.extension(), Some("gz" | "zst"))
            && self.csv.encoding()?.is_none_or(|it| it.is_ascii_compatible());
        if shows_its_lines {
            snapshot.leave_growing_line()?;
        }
        Ok(Input { snapshot: Some(snapshot), ..self.clone() })
    }

    /// Whether it lacks a last line that was being written.
    pub(super) fn has_left_a_line(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|it| it.has_left_a_line)
    }

    fn extension(&self) -> Option<&str> {
        self.path.extension()?.to_str()
    }

    /// Whether it can be read only once.
    pub(super) fn is_pipe(&self) -> bool {
        self.snapshot.is_none() && (self.path == Path::new("-") || !self.path.is_file())
    }

    /// Its contents, decompressed and in UTF-8. `bar` is advanced by the bytes read.
    pub(super) fn open(&self, bar: &ProgressBar) -> Result<Box<dyn Read>> {
        let bytes = open(self, bar)?;
        Ok(match self.csv.encoding()? {
            None => bytes,
            encoding => Box::new(
                DecodeReaderBytesBuilder::new().encoding(encoding).bom_override(true).build(bytes),
            ),
        })
    }
}

/// Some rows of a file, as a body.
#[derive(Clone)]
pub(super) struct Part {
    pub(super) format: Format,
    pub(super) body: Bytes,
    /// How it is to be read, which the rest of its file has helped to settle.
    pub(super) csv: CsvOptions,
    /// What to add to a line or row of the body to get that of the file.
    pub(super) skipped: u64,
    /// The body begins with so many bytes of the file's header, which an earlier part had too.
    pub(super) repeated_bytes: usize,
    /// How many of its lines stand above the header.
    pub(super) title_lines: u64,
    /// Whether it or an earlier part has numbers like 1.234, which for want of a decimal mark are read with a point.
    pub(super) has_used_point: bool,
}

impl Part {
    /// One that is not of CSV.
    pub(super) fn new(format: Format, body: Bytes, skipped: u64) -> Part {
        Part {
            format,
            body,
            csv: CsvOptions::default(),
            skipped,
            repeated_bytes: 0,
            title_lines: 0,
            has_used_point: false,
        }
    }

    /// The body, without what an earlier part had too.
    pub(super) fn own_bytes(&self) -> &[u8] {
        &self.body[self.repeated_bytes..]
    }

    /// The same, with its body cut at `end`.
    pub(super) fn up_to(&self, end: usize) -> Part {
        Part { body: self.body.slice(..end), ..self.clone() }
    }

    /// Starts to decode it as a node will.
    pub(super) fn decoder(&self, table: &SchemaRef) -> Result<Decoder, decode::Error> {
        let unlimited = Limits { working_bytes: usize::MAX, total_bytes: usize::MAX };
        Decoder::with_options(self.format, &self.csv, self.body.clone(), table.clone(), unlimited)
    }
}

pub(super) type Parts = Box<dyn Iterator<Item = Result<Part>>>;

/// The format that a file's name suggests, looking past `.gz` and `.zst`.
pub(super) fn format_of(path: &Path) -> Option<Format> {
    let name = path.file_name()?.to_str()?.to_ascii_lowercase();
    match name.trim_end_matches(".gz").trim_end_matches(".zst").rsplit_once('.')?.1 {
        "csv" | "tsv" | "dat" => Some(Format::Csv),
        "ndjson" | "jsonl" | "json" => Some(Format::Ndjson),
        "parquet" => Some(Format::Parquet),
        "arrow" | "arrows" | "feather" | "ipc" => Some(Format::Arrow),
        _ => None,
    }
}

/// The parts of a `file` for `table`, each of about `part_bytes`. `bar` is advanced by the bytes read.
pub(super) fn parts(
    file: &Input,
    table: &SchemaRef,
    part_bytes: usize,
    bar: &ProgressBar,
) -> Result<Parts> {
    parts_cut_at(0, file, table, part_bytes, bar)
}

/// As [`parts`], but text is also cut after the record in which its first `cut_bytes` end.
pub(super) fn parts_cut_at(
    cut_bytes: u64,
    file: &Input,
    table: &SchemaRef,
    part_bytes: usize,
    bar: &ProgressBar,
) -> Result<Parts> {
    let (path, format) = (&file.path, file.format);
    if format == Format::Parquet {
        return parquet_parts(File::open(path)?, table, part_bytes, bar.clone());
    }
    let mut input = BufReader::new(file.open(bar)?);
    if format != Format::Arrow {
        let mut text = Text { cut_bytes, ..Text::new(input, file, table, part_bytes)? };
        return Ok(Box::new(std::iter::from_fn(move || text.next_part().transpose())));
    }
    if input.fill_buf()?.starts_with(b"ARROW1") {
        let reader = FileReader::try_new_buffered(bar.wrap_read(File::open(path)?), None)?;
        check_pandas_index(&reader.schema(), table)?;
        return Ok(arrow_parts(reader.schema(), reader, part_bytes));
    }
    let mut reader = StreamReader::try_new(MustGoOn(input), None)?;
    let schema = reader.schema();
    check_pandas_index(&schema, table)?;
    let batches = std::iter::from_fn(move || {
        reader.next().or_else(|| match reader.get_mut().0.fill_buf() {
            Ok([]) => None,
            Ok(_) => Some(Err(ArrowError::IpcError("the stream goes on after its end".into()))),
            Err(error) => Some(Err(error.into())),
        })
    });
    Ok(arrow_parts(schema, batches, part_bytes))
}

/// `file` with the options that its rows show, so that all its parts are read alike.
/// Of a pipe that is learnt only as it is sent. It fails if the rows show a comma, and an earlier load `has_used_point`.
pub(super) fn settled(file: &Input, table: &SchemaRef, has_used_point: bool) -> Result<Input> {
    if file.format != Format::Csv || file.is_pipe() {
        return Ok(file.clone());
    }
    let mut text = Text::new(file.open(&ProgressBar::hidden())?, file, table, HEADER_SEARCH_BYTES)?;
    let (header, mut evidence) = (text.header.clone(), text.evidence.take().expect("it is CSV"));
    let first_line = 1 + text.syntax.expect("it is CSV").lines_in(&header);
    while evidence.is_open()
        && let Some(part) = text.next_part()?
    {
        evidence.gather(&part.body[header.len()..], first_line + part.skipped)?;
    }
    let csv = evidence.options();
    ensure!(
        !has_used_point || csv.has_decimal_comma() == file.csv.has_decimal_comma(),
        "it now shows a decimal comma, but its earlier numbers like 1.234 were stored with a decimal point. \
         Mend those if they are wrong, and give --decimal"
    );
    Ok(Input { csv, ..file.clone() })
}

/// The hash of a file's contents once decompressed, or `None` for a pipe, which can be read only once.
pub(super) fn content_hash(file: &Input) -> Result<Option<String>> {
    if file.is_pipe() {
        return Ok(None);
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(open(file, &ProgressBar::hidden())?)?;
    Ok(Some(hasher.finalize().to_string()))
}

fn open(input: &Input, bar: &ProgressBar) -> Result<Box<dyn Read>> {
    let file = bar.wrap_read::<Box<dyn Read>>(match &input.snapshot {
        Some(snapshot) => Box::new(snapshot.clone()),
        None if input.path == Path::new("-") => Box::new(io::stdin()),
        None => Box::new(File::open(&input.path)?),
    });
    Ok(match input.extension() {
        Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
        Some("zst") => Box::new(zstd::Decoder::new(file)?),
        _ => Box::new(file),
    })
}

/// Arrow's reader stops at a stream's end marker, but also takes the end of a cut-off file for one.
pub(super) struct MustGoOn<R>(pub(super) R);

impl<R: Read> Read for MustGoOn<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            0 if !buffer.is_empty() => Err(io::Error::other("the stream is cut short")),
            len => Ok(len),
        }
    }
}

/// Text is cut between records and sent as it is, so that the node alone says what it means.
struct Text<R> {
    input: R,
    /// `None` for NDJSON.
    syntax: Option<Syntax>,
    evidence: Option<Evidence>,
    /// How many lines stand above the header.
    title_lines: u64,
    encoding: Option<&'static encoding_rs::Encoding>,
    part_bytes: usize,
    /// A part is to end so many bytes on, unless this is 0.
    cut_bytes: u64,
    /// Read, but not yet in a part.
    rest: Vec<u8>,
    /// What every part after the first begins with.
    header: Vec<u8>,
    is_first: bool,
    /// In the parts so far, not counting the header.
    lines: u64,
}

impl<R: Read> Text<R> {
    fn new(mut input: R, file: &Input, table: &SchemaRef, part_bytes: usize) -> Result<Text<R>> {
        let (mut rest, mut header, mut syntax) = (Vec::new(), Vec::new(), None);
        let (mut evidence, mut title_lines) = (None, 0);
        if file.format == Format::Csv {
            input.by_ref().take(HEADER_SEARCH_BYTES as u64).read_to_end(&mut rest)?;
            let found = Header::find(&rest, table, &file.csv)?;
            (header, syntax) = (rest[..found.end].to_vec(), Some(found.syntax));
            title_lines = found.title_lines(&rest);
            // This is as far as a pipe can be read ahead. Its last record may be cut.
            let mut rows = &rest[found.end..];
            if rest.len() == HEADER_SEARCH_BYTES {
                rows =
                    &rows[..rows.len() - found.syntax.records(rows).last().map_or(0, <[u8]>::len)];
            }
            let evidence = evidence.insert(Evidence::new(&rest, found, table, &file.csv)?);
            evidence.gather(rows, 1 + found.syntax.lines_in(&header))?;
        }
        let encoding = file.csv.encoding()?;
        let (cut_bytes, is_first, lines) = (0, true, 0);
        Ok(Text {
            input,
            syntax,
            evidence,
            title_lines,
            encoding,
            part_bytes,
            cut_bytes,
            rest,
            header,
            is_first,
            lines,
        })
    }

    fn next_part(&mut self) -> Result<Option<Part>> {
        let mut wanted_bytes = self.part_bytes + LOOKAHEAD_BYTES;
        let len = loop {
            let missing_bytes = wanted_bytes.saturating_sub(self.rest.len());
            self.input.by_ref().take(missing_bytes as u64).read_to_end(&mut self.rest)?;
            if let Some(len) = self.full_part_len() {
                break len;
            } else if self.rest.len() < wanted_bytes {
                break self.rest.len();
            }
            ensure!(wanted_bytes < MAX_BODY_BYTES, "a row is too long, or a quote is never closed");
            wanted_bytes *= 2;
        };
        if len == 0 {
            return Ok(None);
        }

        let mut body =
            if std::mem::take(&mut self.is_first) { Vec::new() } else { self.header.clone() };
        let repeated_bytes = body.len();
        body.extend(self.rest.drain(..len));
        self.cut_bytes = self.cut_bytes.saturating_sub(len as u64);
        // The decoder puts this character for whatever it cannot read.
        if let Some(encoding) = self.encoding {
            ensure!(
                memchr::memmem::find(&body, "\u{fffd}".as_bytes()).is_none(),
                Flaw::not_in(encoding)
            );
        }
        let ((header, rows), skipped) = (body.split_at(self.header.len()), self.lines);
        let Some(syntax) = self.syntax else {
            self.lines += memchr::memchr_iter(b'\n', rows).count() as u64;
            return Ok(Some(Part::new(Format::Ndjson, body.into(), skipped)));
        };
        self.lines += syntax.lines_in(rows);
        let line = 1 + syntax.lines_in(header) + skipped;
        let csv = self.evidence.as_mut().map(|it| it.options_for(rows, line)).transpose()?;
        let (csv, title_lines) = (csv.unwrap_or_default(), self.title_lines);
        Ok(Some(Part {
            format: Format::Csv,
            body: body.into(),
            csv,
            skipped,
            repeated_bytes,
            title_lines,
            has_used_point: self.evidence.as_ref().is_some_and(|it| it.has_used_point),
        }))
    }

    /// Up to the end of the record that fills a part, if that has been read.
    fn full_part_len(&self) -> Option<usize> {
        let mut len = if self.is_first { self.header.len() } else { 0 };
        while len < self.part_bytes && (self.cut_bytes == 0 || (len as u64) < self.cut_bytes) {
            len += match self.syntax {
                Some(syntax) => syntax.record_len(&self.rest[len..])?,
                None => memchr::memchr(b'\n', &self.rest[len..])? + 1,
            };
        }
        Some(len)
    }
}

fn parquet_parts(
    file: File,
    table: &SchemaRef,
    part_bytes: usize,
    bar: ProgressBar,
) -> Result<Parts> {
    let file_bytes = file.metadata()?.len();
    let builder = open_parquet(file)?;
    check_pandas_index(&with_pandas_notes(builder.schema(), builder.metadata()), table)?;
    let row_bytes = file_bytes as f64 / builder.metadata().file_metadata().num_rows() as f64;
    let reader = builder.with_batch_size(SLICE_ROWS).build()?;
    let schema = reader.schema();
    let batches = reader.inspect(move |batch| {
        bar.inc((batch.as_ref().map_or(0, RecordBatch::num_rows) as f64 * row_bytes) as u64);
    });
    Ok(arrow_parts(schema, batches, part_bytes))
}

/// Columnar files are sent as Arrow streams.
fn arrow_parts(
    schema: SchemaRef,
    batches: impl Iterator<Item = arrow::error::Result<RecordBatch>> + 'static,
    part_bytes: usize,
) -> Parts {
    let slices = batches.flat_map(|batch| match batch {
        Ok(batch) => (0..batch.num_rows())
            .step_by(SLICE_ROWS)
            .map(|first| Ok(batch.slice(first, SLICE_ROWS.min(batch.num_rows() - first))))
            .collect(),
        Err(error) => vec![Err(error)],
    });
    let (mut slices, mut rows) = (slices.fuse().peekable(), 0);
    let mut next_part = move || {
        if slices.peek().is_none() {
            return Ok(None);
        }
        let mut encoder = Encoder::new(encode::Format::Arrow, &schema)?;
        let (mut body, skipped) = (Vec::new(), rows);
        while body.len() < part_bytes
            && let Some(slice) = slices.next().transpose().context("the file is damaged")?
        {
            body.extend_from_slice(&encoder.encode(&slice)?);
            rows += slice.num_rows() as u64;
        }
        body.extend_from_slice(&encoder.finish()?);
        if body.len() > MAX_BODY_BYTES {
            bail!("the rows from row {} on are too long to send", skipped + 1);
        }
        Ok(Some(Part::new(Format::Arrow, body.into(), skipped)))
    };
    Box::new(std::iter::from_fn(move || next_part().transpose()))
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};

    use super::*;

    #[test]
    fn csv_is_cut_between_records_and_each_part_has_the_header() {
        let input = &b"a,b\n1,\"x\ny\"\n2,z\n3,a much longer value\n4,w"[..];
        let file = Input {
            path: "-".into(),
            format: Format::Csv,
            csv: CsvOptions::default(),
            snapshot: None,
        };
        let columns = ["a", "b"].map(|name| Field::new(name, DataType::Utf8, true));
        let mut text = Text::new(input, &file, &Schema::new(columns.to_vec()).into(), 6).unwrap();
        let parts: Vec<_> = std::iter::from_fn(|| text.next_part().unwrap())
            .map(|part| (String::from_utf8(part.body.into()).unwrap(), part.skipped))
            .collect();
        let expected =
            [("a,b\n1,\"x\ny\"\n", 0), ("a,b\n2,z\n3,a much longer value\n", 2), ("a,b\n4,w", 4)];
        assert_eq!(parts, expected.map(|(body, skipped)| (body.to_owned(), skipped)));
    }
}
