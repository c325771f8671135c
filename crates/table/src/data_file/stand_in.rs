//! An entry that stands for a group of files in a [folded](crate::Fold) snapshot.

use std::collections::BTreeMap;

use super::{DataFile, long_values, summaries};
use crate::delta::actions::Add;
use crate::delta::stats;
use crate::{ColumnStats, Definition, TableName};

/// It comes after `data/`, so no manifest spans the path of a stand-in.
const FOLDER: &str = "groups/";
/// Marks a stand-in whose statistics count the NULLs of every column that the table had.
const COUNTS_ALL_NULLS: &str = "apiary.countsAllNulls";

impl DataFile {
    /// The stand-in called `name` for some `files`. All that its statistics say is true of their rows together.
    pub(crate) fn standing_for(
        table: &TableName,
        definition: &Definition,
        name: &str,
        files: &[&DataFile],
    ) -> DataFile {
        let (schema, rows) = (&definition.schema, files.iter().map(|file| file.rows).sum());
        let total = |index| {
            ColumnStats::total(
                files.iter().map(|it| (it.column_stats(schema, index).clone(), it.rows)),
            )
        };
        let totals = Vec::from_iter((0..schema.fields().len()).map(total));
        let counts_all_nulls = totals.iter().all(|it| it.null_count.is_some());
        let mark = counts_all_nulls.then(|| (COUNTS_ALL_NULLS.to_owned(), String::new()));
        // Its pack has summaries of its rows, so rewrites that weigh raw rows should not count them. No manifest reads so.
        let summarised = (summaries::TAG.to_owned(), "{in its pack".to_owned());
        let add = Add {
            path: format!("{FOLDER}{name}"),
            partition_values: BTreeMap::new(),
            size: files.iter().map(|file| file.size_bytes).sum(),
            modification_time: files.iter().map(|file| file.uploaded_ms()).max().unwrap_or(0),
            data_change: false,
            stats: stats::to_json(rows, schema, totals.into_iter()),
            tags: long_values::largest_among(files)
                .into_iter()
                .chain([summarised])
                .chain(mark)
                .collect(),
        };
        DataFile::new(table, add).expect("its statistics have just been written")
    }

    /// What is known of a column that its statistics do not name. A stand-in may have left out what it did not know.
    pub(super) fn stats_of_absent(&self) -> ColumnStats {
        match DataFile::is_key_of_a_stand_in(&self.key)
            && self.tags().get(COUNTS_ALL_NULLS).is_none()
        {
            true => ColumnStats::default(),
            false => ColumnStats::of_nulls(self.rows),
        }
    }

    /// Whether the entry with this `key` only stands for a group of files, and cannot be read.
    pub fn is_key_of_a_stand_in(key: &str) -> bool {
        TableName::file_path(key).starts_with(FOLDER)
    }
}
