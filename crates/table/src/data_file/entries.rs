//! The `add` actions of many files, held by column.
//!
//! An action takes kilobytes as a struct, and a query reads a few bytes of it. Here each field, each tag and
//! each statistic is a compressed column, which is decompressed when it is first read.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, Field, TimeUnit};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{DataFile, Entry};
use crate::delta::actions::Add;
use crate::delta::stats;
use crate::{Bound, ColumnStats, Outline, TableName};

const ZSTD_LEVEL: i32 = 3;
const CHECKED: &str = "entries that match their checksum are as they were written";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Entries {
    paths: Column,
    sizes: Column,
    rows: Column,
    uploaded_ms: Column,
    data_change: Column,
    digests: Column,
    /// Without its tags, each action that the other columns do not give back exactly.
    irregular: Column,
    tags: BTreeMap<String, Column>,
    stats: BTreeMap<String, StatsColumns>,
    #[serde(skip)]
    stats_of_absent: OnceLock<Box<[ColumnStats]>>,
}

/// The statistics of one of the table's columns.
#[derive(Debug, Serialize, Deserialize)]
struct StatsColumns {
    /// The three parts of a [`StatsText`](stats::StatsText).
    texts: [Column; 3],
    #[serde(skip)]
    of_each: OnceLock<Box<[ColumnStats]>>,
    #[serde(skip)]
    of_all: OnceLock<ColumnStats>,
}

/// A text, or none, for each file.
#[derive(Debug, Serialize, Deserialize)]
struct Column {
    compressed: Bytes,
    #[serde(skip)]
    texts: OnceLock<Texts>,
}

#[derive(Debug, Default)]
struct Texts {
    joined: String,
    /// Where each text ends, and whether there is one. Files beyond these have none.
    ends: Vec<(u32, bool)>,
}

impl Texts {
    fn set(&mut self, index: usize, text: &str) {
        self.ends.resize(index, (self.joined.len() as u32, false));
        self.joined.push_str(text);
        self.ends.push((self.joined.len() as u32, true));
    }

    fn get(&self, index: usize) -> Option<&str> {
        let &(end, is_present) = self.ends.get(index)?;
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before].0);
        is_present.then(|| &self.joined[start as usize..end as usize])
    }

    fn parse<T: FromStr>(&self, index: usize) -> T {
        self.get(index).and_then(|text| text.parse().ok()).expect(CHECKED)
    }

    fn compress(self) -> Column {
        let lengths = Vec::from_iter((0..self.ends.len()).map(|it| self.get(it).map(str::len)));
        let plain = postcard::to_stdvec(&(lengths, self.joined)).expect("it is plain data");
        let compressed = zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("anything compresses");
        Column { compressed: Bytes::copy_from_slice(&compressed), texts: OnceLock::new() }
    }
}

impl Column {
    fn decompress(&self) -> Texts {
        let plain = zstd::decode_all(&self.compressed[..]).expect(CHECKED);
        let (lengths, joined): (Vec<Option<u32>>, _) = postcard::from_bytes(&plain).expect(CHECKED);
        let mut end = 0;
        let ends = lengths.into_iter().map(|length| {
            end += length.unwrap_or(0);
            (end, length.is_some())
        });
        Texts { joined, ends: ends.collect() }
    }

    fn texts(&self) -> &Texts {
        self.texts.get_or_init(|| self.decompress())
    }
}

impl Entries {
    pub(crate) fn of(files: &[Arc<DataFile>]) -> Entries {
        let mut fields: [Texts; 6] = Default::default();
        let (mut irregular, mut tags) = (Texts::default(), BTreeMap::<_, Texts>::new());
        let mut all_stats = BTreeMap::<_, [Texts; 3]>::new();
        for (index, file) in files.iter().enumerate() {
            let mut add = file.add();
            let values: [&dyn ToString; 6] = [
                &add.path,
                &add.size,
                &file.rows,
                &add.modification_time,
                &add.data_change,
                &file.digest(),
            ];
            for (texts, value) in fields.iter_mut().zip(values) {
                texts.set(index, &value.to_string());
            }
            for (name, value) in std::mem::take(&mut add.tags) {
                tags.entry(name).or_default().set(index, &value);
            }
            let columns = stats::split(&add.stats);
            let joined = stats::join(file.rows, columns.iter().map(|(name, it)| (&**name, *it)));
            if joined.as_ref() != Some(&add.stats) || !add.partition_values.is_empty() {
                irregular.set(index, &serde_json::to_string(&add).expect("it is plain data"));
            }
            for (name, parts) in columns {
                for (texts, part) in all_stats.entry(name).or_default().iter_mut().zip(parts) {
                    part.inspect(|part| texts.set(index, part));
                }
            }
        }
        let [paths, sizes, rows, uploaded_ms, data_change, digests] = fields.map(Texts::compress);
        let compress = |texts: [Texts; 3]| StatsColumns {
            texts: texts.map(Texts::compress),
            of_each: OnceLock::new(),
            of_all: OnceLock::new(),
        };
        Entries {
            paths,
            sizes,
            rows,
            uploaded_ms,
            data_change,
            digests,
            irregular: irregular.compress(),
            tags: tags.into_iter().map(|(name, texts)| (name, texts.compress())).collect(),
            stats: all_stats.into_iter().map(|(name, texts)| (name, compress(texts))).collect(),
            stats_of_absent: OnceLock::new(),
        }
    }

    /// The files, which look here for all but their keys and sizes.
    pub(crate) fn files(self: &Arc<Self>, table: &TableName) -> Vec<Arc<DataFile>> {
        let [paths, sizes, rows] = [&self.paths, &self.sizes, &self.rows].map(Column::decompress);
        let file = |index| DataFile {
            key: table.file_key(paths.get(index).expect(CHECKED)).as_str().into(),
            size_bytes: sizes.parse(index),
            rows: rows.parse(index),
            entry: Entry::Shared(self.clone(), index),
            parsed_tags: OnceLock::new(),
        };
        (0..paths.ends.len()).map(file).map(Arc::new).collect()
    }

    pub(super) fn tag(&self, index: usize, name: &str) -> Option<&str> {
        self.tags.get(name)?.texts().get(index)
    }

    pub(crate) fn has_long_values(&self) -> bool {
        self.tags.contains_key(super::long_values::TAG)
    }

    pub(super) fn uploaded_ms(&self, index: usize) -> i64 {
        self.uploaded_ms.texts().parse(index)
    }

    pub(super) fn digest(&self, index: usize) -> u32 {
        self.digests.texts().parse(index)
    }

    /// What is known of `field` in each file.
    pub(crate) fn stats_of_each(&self, field: &Field) -> &[ColumnStats] {
        match self.stats.get(field.name()) {
            Some(columns) => columns.of_each.get_or_init(|| self.parse(columns, field)),
            None => self.stats_of_absent(),
        }
    }

    fn parse(&self, columns: &StatsColumns, field: &Field) -> Box<[ColumnStats]> {
        let texts = columns.texts.each_ref().map(Column::decompress);
        let of_file = |index| match texts.each_ref().map(|texts| texts.get(index)) {
            [None, None, None] => self.stats_of_absent()[index].clone(),
            text => ColumnStats::parse(text, field.data_type()),
        };
        (0..self.rows.texts().ends.len()).map(of_file).collect()
    }

    /// For each file, what is known of a column that its statistics [do not name](stats).
    fn stats_of_absent(&self) -> &[ColumnStats] {
        self.stats_of_absent.get_or_init(|| {
            let rows = self.rows.texts();
            let mut each = vec![ColumnStats::default(); rows.ends.len()];
            for StatsColumns { texts: [.., null_counts], .. } in self.stats.values() {
                let counts = null_counts.decompress();
                for index in (0..each.len()).filter(|&it| counts.get(it).is_some()) {
                    each[index] = ColumnStats::of_nulls(rows.parse(index));
                }
                if each.iter().all(|it| it.null_count.is_some()) {
                    break;
                }
            }
            each.into()
        })
    }

    fn total(&self, columns: &StatsColumns, field: &Field) -> ColumnStats {
        let rows = (0..).map(|index| self.rows.texts().parse(index));
        ColumnStats::total(self.parse(columns, field).into_iter().zip(rows))
    }

    /// The outline of each file, in a table whose time column is `time`.
    pub(crate) fn outlines(&self, time: Option<&Field>) -> Arc<[Outline]> {
        let times = time.map_or(&[][..], |time| self.stats_of_each(time));
        // Few of the descriptions will be read, and they are most of an entry.
        let summaries = self.tags.get(super::summaries::TAG).map(Column::decompress);
        let (rows, summaries) = (self.rows.decompress(), summaries.unwrap_or_default());
        let outline = |index| {
            let times = times.get(index).unwrap_or(ColumnStats::UNKNOWN);
            Outline::new(rows.parse(index), times, summaries.get(index).is_some())
        };
        (0..rows.ends.len()).map(outline).collect()
    }

    /// What is known of `field` in all the files together.
    pub(crate) fn total_stats(&self, field: &Field) -> Option<&ColumnStats> {
        let columns = self.stats.get(field.name())?;
        Some(columns.of_all.get_or_init(|| self.total(columns, field)))
    }

    /// The first and the last time in all the files together, for each column whose bounds read as times.
    pub(crate) fn time_bounds(&self) -> BTreeMap<String, (i64, i64)> {
        let bounds = self.stats.iter().filter_map(|(name, columns)| {
            columns.texts[0].decompress().joined.ends_with("Z\"").then_some(())?;
            let field = Field::new(name, DataType::Timestamp(TimeUnit::Microsecond, None), true);
            match self.total(columns, &field) {
                ColumnStats {
                    min: Some(Bound::Int(first)), max: Some(Bound::Int(last)), ..
                } => Some((name.clone(), (first, last))),
                _ => None,
            }
        });
        bounds.collect()
    }

    /// The action of `file`, which is at `index`.
    pub(super) fn add(&self, index: usize, file: &DataFile) -> Add {
        let tag = |name: &String| Some((name.clone(), self.tag(index, name)?.to_owned()));
        let tags = self.tags.keys().filter_map(tag).collect();
        if let Some(whole) = self.irregular.texts().get(index) {
            return Add { tags, ..serde_json::from_str(whole).expect(CHECKED) };
        }
        let columns = self.stats.iter().map(|(name, columns)| {
            (&**name, columns.texts.each_ref().map(|column| column.texts().get(index)))
        });
        Add {
            path: file.path().to_owned(),
            partition_values: BTreeMap::new(),
            size: file.size_bytes,
            modification_time: self.uploaded_ms(index),
            data_change: self.data_change.texts().parse(index),
            stats: stats::join(file.rows, columns).expect(CHECKED),
            tags,
        }
    }
}
