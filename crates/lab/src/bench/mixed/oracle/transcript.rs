//! What the clients of a run were told, as a file that can be checked on another machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write as _;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Answer;
use crate::bench::engine::Exchange;
use crate::bench::farm::Millis;
use crate::bench::mixed::twin::reads;
use crate::bench::oracle::Acknowledged;
use crate::bench::questions::{Class, Query};
use crate::bench::testbed::Versions;
use crate::bench::writers::Write;

/// A file of entries, each a line of JSON. An answer's line is followed by its compressed rows.
pub(in crate::bench::mixed) struct Transcript {
    file: Mutex<File>,
    /// The bytes of rows that each spelling's answers have taken.
    spent: Mutex<BTreeMap<String, usize>>,
    most_bytes_per_spelling: usize,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Flush(Flush),
    Answer(Answered, usize),
}

/// An acknowledged write. Its rows can be generated again from this.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Flush {
    pub(super) board: usize,
    pub(super) boards: usize,
    pub(super) window: Range<Millis>,
    pub(super) version: u64,
}

/// A query and its answer.
#[derive(Serialize, Deserialize)]
pub(super) struct Answered {
    pub(super) spelling: String,
    pub(super) class: Class,
    pub(super) sql: String,
    for_duckdb: Option<String>,
    /// What had been acknowledged when it was sent.
    pub(super) acknowledged: Versions,
    pub(super) versions: Versions,
    /// Those that it may have read instead, if it named none.
    #[serde(default)]
    later_versions: BTreeMap<String, BTreeSet<u64>>,
    #[serde(skip)]
    rows: Bytes,
}

impl Transcript {
    /// Once the answers of one spelling take `most_bytes_per_spelling`, later ones are kept without their rows.
    pub(in crate::bench::mixed) fn create(
        path: &Path,
        most_bytes_per_spelling: usize,
    ) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(Transcript { file: file.into(), spent: Mutex::default(), most_bytes_per_spelling })
    }

    /// Records those `writes` of so many `boards` that were acknowledged.
    pub(in crate::bench::mixed) fn writes(&self, boards: usize, writes: &[Write]) -> Result<()> {
        for Write { board, since, sent, outcome, .. } in writes {
            if let Ok(Acknowledged { version, .. }) = *outcome {
                let flush = Flush { board: *board, boards, window: *since..*sent, version };
                self.append(&Entry::Flush(flush), &[])?;
            }
        }
        Ok(())
    }

    /// Records the answer of `exchange`, if it had one. `class` is that of its question in the corpus.
    pub(in crate::bench::mixed) fn answer(
        &self,
        spelling: &str,
        class: Class,
        exchange: &Exchange,
    ) -> Result<()> {
        let Ok(answer) = &exchange.answer else { return Ok(()) };
        let mut rows = Vec::new();
        if self.spent.lock().get(spelling).is_none_or(|it| *it < self.most_bytes_per_spelling) {
            if let Some(first) = answer.batches.first() {
                let mut writer = StreamWriter::try_new(&mut rows, first.schema_ref())?;
                answer.batches.iter().try_for_each(|batch| writer.write(batch))?;
                writer.finish()?;
            }
            rows = zstd::encode_all(&rows[..], 1)?;
            *self.spent.lock().entry(spelling.to_owned()).or_default() += rows.len();
        }
        let answered = Answered {
            spelling: spelling.to_owned(),
            class,
            sql: exchange.query.sql.clone(),
            for_duckdb: exchange.query.for_duckdb.clone(),
            acknowledged: exchange.acknowledged.clone(),
            versions: answer.versions.clone(),
            later_versions: answer.later_versions.clone(),
            rows: Bytes::new(),
        };
        self.append(&Entry::Answer(answered, rows.len()), &rows)
    }

    fn append(&self, entry: &Entry, rows: &[u8]) -> Result<()> {
        let bytes = [&serde_json::to_vec(entry)?[..], b"\n", rows].concat();
        Ok(self.file.lock().write_all(&bytes)?)
    }
}

/// The entries of all these transcripts.
pub(super) fn read(paths: &[PathBuf]) -> Result<(Vec<Flush>, Vec<Answered>)> {
    let (mut flushes, mut answers) = (Vec::new(), Vec::new());
    let mut read = |path| {
        let mut rest = Bytes::from(std::fs::read(path)?);
        while !rest.is_empty() {
            let end = rest.iter().position(|&byte| byte == b'\n').context("it is cut short")?;
            match serde_json::from_slice(&rest.split_to(end + 1))? {
                Entry::Flush(flush) => flushes.push(flush),
                Entry::Answer(answered, bytes) => {
                    anyhow::ensure!(bytes <= rest.len(), "it is cut short");
                    answers.push(Answered { rows: rest.split_to(bytes), ..answered });
                }
            }
        }
        Ok(())
    };
    for path in paths {
        read(path).with_context(|| format!("reading {}", path.display()))?;
    }
    Ok((flushes, answers))
}

impl Answered {
    pub(super) fn query(&self) -> Query {
        Query { for_duckdb: self.for_duckdb.clone(), ..Query::plain(self.sql.clone()) }
    }

    /// Each set of versions that it may have read, the likeliest first.
    pub(super) fn candidates(&self) -> Vec<Versions> {
        let mut candidates = vec![self.versions.clone()];
        for (table, later) in self.later_versions.iter().filter(|(it, _)| reads(&self.sql, it)) {
            for mut versions in candidates.clone() {
                candidates.extend(later.iter().map(|&version| {
                    versions.insert(table.clone(), version);
                    versions.clone()
                }));
            }
        }
        candidates
    }

    pub(super) fn has_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    /// The answer, which is empty unless it [has its rows](Self::has_rows).
    pub(super) fn answer(&self) -> Result<Answer> {
        let stream = if self.has_rows() { zstd::decode_all(&self.rows[..])? } else { Vec::new() };
        let batches = match stream.is_empty() {
            true => Vec::new(),
            false => StreamReader::try_new(&stream[..], None)?.collect::<Result<_, _>>()?,
        };
        Ok(Answer { versions: self.versions.clone(), batches, ..Answer::default() })
    }
}
