//! A snapshot's files by column, for whoever goes through thousands of them.
//!
//! Asking a [`DataFile`] for a statistic or a tag is a search by name. A manifest has each of those for all of its
//! files in one array, and keeps it for as long as any version has that manifest.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Schema;

use super::Snapshot;
use crate::{ColumnStats, DataFile, Definition, Manifest};

/// What planning asks of every file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outline {
    /// How many rows it has.
    pub rows: u64,
    /// All the times in it, if the ledger knows them.
    pub span: Option<Range<i64>>,
    /// How many of its rows have no time, if the ledger knows.
    pub rows_without_time: Option<u64>,
    /// Whether it has [summaries](DataFile::summaries).
    pub is_summarised: bool,
}

impl Outline {
    pub(crate) fn new(rows: u64, times: &ColumnStats, is_summarised: bool) -> Outline {
        Outline { rows, span: times.span(), rows_without_time: times.null_count, is_summarised }
    }
}

/// The files of one manifest, or some that are in none. Each is known by its place.
#[derive(Debug)]
pub struct Section {
    definition: Arc<Definition>,
    source: Source,
    outlines: OnceLock<Arc<[Outline]>>,
}

#[derive(Debug)]
enum Source {
    /// With the paths of those of its files that have been removed.
    Manifest(Arc<Manifest>, Vec<Arc<str>>),
    Files(Vec<Arc<DataFile>>),
}

impl Snapshot {
    /// Its files: each manifest's, in order of key, and last those that are in none. A manifest must have been
    /// [fetched](Snapshot::block_until_fetched) before anything is asked of the files in its section.
    pub fn sections(&self) -> Vec<Section> {
        let files = &self.state.files;
        let listed = files.manifests().iter().map(|manifest| {
            let removed = files.removed().filter(|path| manifest.spans(path));
            self.section(Source::Manifest(Arc::clone(manifest), removed.cloned().collect()))
        });
        listed.chain([self.section_of(files.added().cloned().collect())]).collect()
    }

    /// A section that has these of its `files`.
    pub fn section_of(&self, files: Vec<Arc<DataFile>>) -> Section {
        self.section(Source::Files(files))
    }

    fn section(&self, source: Source) -> Section {
        Section { definition: Arc::clone(&self.definition), source, outlines: OnceLock::new() }
    }

    /// Whether it is known at a glance that every row has a value in `column`.
    pub fn is_plainly_complete(&self, column: &str) -> bool {
        let (schema, files) = (&self.definition.schema, &self.state.files);
        schema.index_of(column).is_ok_and(|index| {
            let listed = files.manifests().iter().map(|it| it.column_stats(schema, index));
            let added = files.added().map(|it| it.column_stats(schema, index));
            listed.chain(added).all(|stats| stats.null_count == Some(0))
        })
    }
}

impl Section {
    /// The manifest whose files these are.
    pub fn manifest(&self) -> Option<&Arc<Manifest>> {
        match &self.source {
            Source::Manifest(manifest, _) => Some(manifest),
            Source::Files(_) => None,
        }
    }

    /// Not all of them need be [live](Section::live).
    pub fn files(&self) -> &[Arc<DataFile>] {
        match &self.source {
            Source::Manifest(manifest, _) => manifest.files(),
            Source::Files(files) => files,
        }
    }

    /// Which of them are in the snapshot.
    pub fn live(&self) -> BooleanBuffer {
        let mut live = BooleanBufferBuilder::new(self.files().len());
        live.append_n(self.files().len(), true);
        if let Source::Manifest(manifest, removed) = &self.source {
            let places = removed.iter().filter_map(|path| manifest.place_of(path));
            places.for_each(|place| live.set_bit(place, false));
        }
        live.finish()
    }

    /// Gives what is known of the table's column at `index` in the file at any place.
    pub fn column_stats<'a>(&'a self, index: usize) -> impl Fn(usize) -> &'a ColumnStats {
        let (schema, files): (&Schema, _) = (&self.definition.schema, self.files());
        let listed = self.manifest().map(|it| it.stats_of_each(schema.field(index)));
        move |place| match listed {
            Some(each) => each.get(place).unwrap_or(ColumnStats::UNKNOWN),
            None => files[place].column_stats(schema, index),
        }
    }

    /// That of each file.
    pub fn outlines(&self) -> &[Outline] {
        self.outlines.get_or_init(|| {
            let Definition { schema, options, .. } = &*self.definition;
            let time = options.time_column.as_ref().and_then(|it| schema.column_with_name(it));
            let of_file = |file: &Arc<DataFile>| {
                let times = time.map_or(ColumnStats::UNKNOWN, |it| file.column_stats(schema, it.0));
                Outline::new(file.rows, times, file.summaries().is_some())
            };
            match &self.source {
                Source::Manifest(manifest, _) => manifest.outlines(time.map(|it| it.1)),
                Source::Files(files) => files.iter().map(of_file).collect(),
            }
        })
    }
}
